package gavel.ledger.closing;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.bidding.FlatBids;
import gavel.ledger.clocks.ShardClock;
import gavel.ledger.proposing.CommandQueue;
import gavel.ledger.proposing.Proposer;
import gavel.ports.Deadlines;
import gavel.protocol.auction.Receipt;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Gives time back when an accepted bid takes so long to commit that its lot could end before rivals
 * have seen it. Each price of a lot counts once, so a leader who only raises their maximum cannot
 * keep it open.
 */
public final class SlowNews {
  /** Sound disks and followers take a small part of this. A far quorum is allowed more. */
  public static final long SLOW_COMMIT_MILLIS = 500;

  /** A price is remembered for this long after the end that it was bid against. */
  private static final long MEMORY_MILLIS = 60_000;

  private record Lot(String sale, String id) {}

  /** The last slow receipt of each lot that was ending, oldest first. */
  private final SequencedMap<Lot, Receipt> lastSlow = new LinkedHashMap<>();

  private final Finality finality;
  private final Proposer proposer;
  private final ShardClock clock;

  public SlowNews(Finality finality, Proposer proposer, ShardClock clock) {
    this.proposer = proposer;
    this.finality = finality;
    this.clock = clock;
  }

  /**
   * Call for each of the owner's entries, before its commands are answered.
   *
   * @param now on the loop's clock, like {@code proposedAt}
   */
  public void applied(
      List<CommandQueue.Waiting> commands, List<ByteString> results, long proposedAt, long now) {
    long allowed = proposer.distanceToQuorum().lag();
    boolean slow = now - proposedAt >= SLOW_COMMIT_MILLIS + allowed;
    if (slow) {
      finality.strained();
    }
    for (int i = 0; i < results.size(); i++) {
      long age = now - commands.get(i).readAt();
      if (slow || (age >= Deadlines.SILENCE + allowed && !commands.get(i).sender().barred())) {
        Receipt receipt = FlatBids.result(commands.get(i).command(), results.get(i)).getReceipt();
        if (isFreshOnAnEndingLot(receipt, age) && hasANewPrice(receipt)) {
          finality.oweShortGap(receipt.getSale());
        }
      }
    }
  }

  /** A receipt from before its command was read is only a retry's. */
  private boolean isFreshOnAnEndingLot(Receipt receipt, long age) {
    long now = clock.now();
    return receipt.getEndsAt() > finality.through().of(receipt.getSale())
        && receipt.getEndsAt() < now + AuctionMachine.GAP_MILLIS
        && receipt.getAt() >= now - age - Deadlines.SLACK;
  }

  private boolean hasANewPrice(Receipt receipt) {
    Receipt last = lastSlow.putLast(new Lot(receipt.getSale(), receipt.getLot()), receipt);
    while (lastSlow.firstEntry().getValue().getEndsAt() < receipt.getEndsAt() - MEMORY_MILLIS) {
      lastSlow.pollFirstEntry();
    }
    return last == null || last.getPrice() != receipt.getPrice();
  }
}
