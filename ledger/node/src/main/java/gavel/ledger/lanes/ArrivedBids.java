package gavel.ledger.lanes;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.protocol.wire.Watermark;
import java.util.TreeMap;

/**
 * What has become of the bids that one link has brought for one shard. The lane learns that a round
 * trip after this node does, and ends need not wait for it to.
 */
public final class ArrivedBids {
  /** How many of each date await their decision. */
  private final TreeMap<Long, Integer> undecided = new TreeMap<>();

  private long sentBackAt = NEVER;

  /** Takes the earliest time at which the lane can have read it. */
  public void came(long date) {
    undecided.merge(date, 1, Integer::sum);
  }

  public void answered(long date) {
    undecided.computeIfPresent(date, (_, count) -> count == 1 ? null : count - 1);
  }

  /** Call when any request is refused undecided. Its lane will repeat it, or turn it away. */
  public void sentBack(long now) {
    sentBackAt = now;
  }

  /**
   * Every bid that the lane had routed to the shard, and read before this time, has been decided.
   * Those that it calls sent came ahead of the watermark, and it knew of every refusal if that went
   * ahead of the heartbeat.
   */
  long decidedBefore(Watermark.Shard report, long heartbeat) {
    if (!report.hasOldestUnsent() || heartbeat <= sentBackAt) {
      return NEVER;
    }
    return Math.min(
        report.getOldestUnsent(), undecided.isEmpty() ? Long.MAX_VALUE : undecided.firstKey());
  }
}
