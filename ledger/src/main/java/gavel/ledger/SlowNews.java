package gavel.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.protocol.auction.Result;
import java.util.List;

/**
 * Gives time back when an accepted bid takes so long to commit that its lot could end before rivals
 * have seen it. Only an accepted bid counts, so each extension raises someone's offer.
 */
final class SlowNews {
  /** Sound disks and followers take a small part of this. */
  private static final long SLOW_COMMIT_MILLIS = 500;

  private final Hearing hearing;
  private final ShardClock clock;

  SlowNews(Hearing hearing, ShardClock clock) {
    this.hearing = hearing;
    this.clock = clock;
  }

  /**
   * Call for each of the owner's entries, before its commands are answered.
   *
   * @param now on the loop's clock, like {@code proposedAt}
   */
  void applied(
      List<Backlog.Waiting> commands, List<ByteString> results, long proposedAt, long now) {
    boolean slow = now - proposedAt >= SLOW_COMMIT_MILLIS;
    if (slow) {
      hearing.strained();
    }
    for (int i = 0; i < results.size(); i++) {
      if ((slow || now - commands.get(i).readAt() >= Hearing.WAIT_MILLIS)
          && isNewsOfAnEndingLot(results.get(i), now - commands.get(i).readAt())) {
        hearing.oweShortGap();
        return;
      }
    }
  }

  /** A receipt from before its command was read is only a retry's. */
  private boolean isNewsOfAnEndingLot(ByteString bytes, long age) {
    try {
      Result result = Result.parseFrom(bytes);
      long now = clock.now();
      long end = result.getReceipt().getEndsAt();
      return end > hearing.through()
          && end < now + AuctionMachine.OUTAGE_MILLIS
          && result.getReceipt().getAt() >= now - age - Hearing.SLACK_MILLIS;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a result cannot be decoded", e);
    }
  }
}
