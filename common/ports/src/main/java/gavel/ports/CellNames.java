package gavel.ports;

/** What ledger nodes, shards and gateways have to do with each other, by their cells. */
public final class CellNames {
  private CellNames() {}

  /** Whether a cell, or a region, may be so named. */
  public static boolean isValid(String name) {
    return name.matches("[A-Za-z0-9._-]{1,64}");
  }

  /** Whatever has no cell, and so the name "", is at home in every one. */
  public static boolean meet(String one, String other) {
    return one.isEmpty() || other.isEmpty() || one.equals(other);
  }
}
