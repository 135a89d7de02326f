package gavel.ledger;

import gavel.auction.AuctionMachine;
import gavel.protocol.wire.Watermark;

/**
 * What a lane's watermark says of one shard. Times are the loop's.
 *
 * @param answered every bid that came before this has had an answer
 * @param turnedAwayAt when a bid was last turned away, or {@link #NEVER}
 * @param serves whether the lane takes new clients
 */
record LaneReport(long answered, long turnedAwayAt, boolean serves) {
  /** Far enough back to be added to. */
  static final long NEVER = Long.MIN_VALUE / 2;

  /** Reads a watermark. One that answers a beat from before {@code ownedAt} vouches for nothing. */
  static LaneReport of(Watermark mark, int shard, long ownedAt, AuctionMachine auction) {
    long answered = mark.getBeat() > ownedAt ? mark.getBeat() : NEVER;
    long turnedAwayAt = NEVER;
    if (mark.hasLocating()) {
      answered = Math.min(answered, mark.getLocating());
    }
    for (Watermark.Shard own : mark.getShardsList()) {
      if (own.getShard() == shard) {
        answered = own.hasOldest() ? Math.min(answered, own.getOldest()) : answered;
        turnedAwayAt = own.hasTurnedAwayAt() ? own.getTurnedAwayAt() : turnedAwayAt;
      }
    }
    for (Watermark.Sale sale : mark.getSalesList()) {
      if (auction.view(sale.getSale(), "") != null) {
        turnedAwayAt = Math.max(turnedAwayAt, sale.getTurnedAwayAt());
      }
    }
    return new LaneReport(answered, turnedAwayAt, serves(mark));
  }

  static boolean serves(Watermark mark) {
    return !mark.getLeaving() && !mark.getStopping();
  }
}
