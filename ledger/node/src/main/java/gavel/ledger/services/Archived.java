package gavel.ledger.services;

/**
 * How much of a shard a restore from the archive would have.
 *
 * @param settlements those up to this sequence, which may therefore be delivered
 */
public record Archived(long index, long settlements) {
  public static final Archived NOTHING = new Archived(0, 0);

  /** For a shard that has no archive to wait for. */
  public static final Archived NOT_NEEDED = new Archived(Long.MAX_VALUE, Long.MAX_VALUE);
}
