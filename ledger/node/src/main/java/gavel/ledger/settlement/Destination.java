package gavel.ledger.settlement;

/**
 * An owner's deliveries to one receiver. Each has its own places, so one that hangs holds up no
 * other.
 *
 * @param house whose own receiver it is, or "" for the cluster's
 */
record Destination(String house, DeliveryWindow window, Troubles troubles) {
  boolean isClusters() {
    return house.isEmpty();
  }
}
