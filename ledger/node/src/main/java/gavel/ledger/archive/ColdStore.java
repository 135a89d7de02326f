package gavel.ledger.archive;

/**
 * How a node keeps past sales in its archive's store. See journal/cold-store.md.
 *
 * @param edition stands for the secret that it encrypts with
 * @param place stands for that secret and the store's address. It is 0 unless the operator has said
 *     that the store outlives any one machine, and the node then keeps every pack on its disk
 */
public record ColdStore(String edition, long place) {
  /** For a node with no archive. */
  public static final ColdStore NONE = new ColdStore("", 0);

  boolean isTrusted() {
    return place != 0;
  }
}
