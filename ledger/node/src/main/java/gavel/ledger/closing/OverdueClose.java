package gavel.ledger.closing;

import gavel.auction.AuctionMachine;
import gavel.ledger.clocks.ShardClock;
import gavel.ports.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Says what an owner's first close is waiting for, once that is late. */
public final class OverdueClose {
  private static final Logger LOG = LoggerFactory.getLogger(OverdueClose.class);
  private static final long OVERDUE_MILLIS = 5000;

  /** A close that is only this late is logged too, though as no alarm. */
  private static final long LATE_MILLIS = 1000;

  private static final long REVIEW_MILLIS = 500;

  private final int shard;
  private final AuctionMachine auction;
  private final Finality finality;
  private final ShardClock clock;
  private final Loop loop;
  private long reviewAt = Long.MIN_VALUE;
  private String logged = "";
  private boolean wasOverdue;

  public OverdueClose(
      int shard, AuctionMachine auction, Finality finality, ShardClock clock, Loop loop) {
    this.shard = shard;
    this.auction = auction;
    this.finality = finality;
    this.clock = clock;
    this.loop = loop;
  }

  /** Call on each turn. It logs each diagnosis once. */
  public void review(boolean established) {
    if (loop.millis() < reviewAt) {
      return;
    }
    reviewAt = loop.millis() + REVIEW_MILLIS;
    String diagnosis = diagnosis(established, LATE_MILLIS);
    long late = diagnosis.isEmpty() ? 0 : clock.now() - auction.nextDeadline();
    boolean isOverdue = late >= OVERDUE_MILLIS;
    if (!diagnosis.isEmpty() && (!diagnosis.equals(logged) || isOverdue != wasOverdue)) {
      LOG.atLevel(isOverdue ? Level.WARN : Level.INFO)
          .addKeyValue("shard", shard)
          .addKeyValue("overdue_ms", late)
          .addKeyValue("why", diagnosis)
          .log(isOverdue ? "a close is overdue" : "a close is late");
    }
    logged = diagnosis;
    wasOverdue = isOverdue;
  }

  /** The sale and what it awaits, or "" if no close is overdue. */
  public String diagnosis(boolean established) {
    return diagnosis(established, OVERDUE_MILLIS);
  }

  private String diagnosis(boolean established, long lateMillis) {
    long end = auction.nextDeadline();
    if (end > clock.now() - lateMillis) {
      return "";
    }
    return auction.salesDueBy(end).stream()
        .findFirst()
        .map(sale -> "sale %s awaits %s".formatted(sale, awaited(sale, end, established)))
        .orElse("its first timer names no sale");
  }

  /** The steps of a close, from the last to the first. */
  private String awaited(String sale, long end, boolean established) {
    if (!established) {
      return "the commit of its new owner's first entry";
    }
    if (auction.heard().of(sale) >= end) {
      return "the commit of its closes";
    }
    return finality.through().of(sale) >= end
        ? "the commit of an entry that makes its end final"
        : finality.awaited(sale, end);
  }
}
