package gavel.ledger.settlement;

import gavel.protocol.house.Endpoint;

/**
 * An owner's deliveries to one receiver. Each has its own places, so one that hangs holds up no
 * other.
 *
 * @param house whose own receiver it is, or "" for the cluster's
 * @param address of a house's own
 * @param books shared by those with one URL
 */
record Destination(
    String house, Endpoint address, DeliveryWindow window, Troubles troubles, BooksWatch books) {
  boolean isClusters() {
    return house.isEmpty();
  }
}
