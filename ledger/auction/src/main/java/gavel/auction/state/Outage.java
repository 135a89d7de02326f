package gavel.auction.state;

/**
 * A time in which bidders were kept out of all a shard's sales, as far as that has been logged.
 *
 * @param ownerBackAt when the shard last had an owner again, after none had been working
 */
public record Outage(long since, long until, long ownerBackAt) {
  /** The same by a clock that is so far behind. */
  public Outage minus(long offset) {
    return new Outage(since - offset, until - offset, ownerBackAt - offset);
  }
}
