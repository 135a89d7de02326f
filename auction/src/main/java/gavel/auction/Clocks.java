package gavel.auction;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.store.ClockChange;
import gavel.protocol.auction.store.Outage;
import java.util.function.BiFunction;

/**
 * Gives lost time back without visiting the lots. An outage is one record in the shard. A sale
 * folds it in when next used, which may add a clock change to the sale; a lot folds those in when
 * next used. Nothing changes a sale or a lot before it has folded, so the result does not depend on
 * when, or how often, the folding is done. Folding never writes to the store.
 */
final class Clocks {
  private static final long MAX_GRACE_MS = 120_000;
  private static final int MAX_HOLDS = 3;

  private final Records records;
  private final Shard shard;
  private final BiFunction<Sale, String, Lot> lots;

  Clocks(Records records, Shard shard, BiFunction<Sale, String, Lot> lots) {
    this.records = records;
    this.shard = shard;
    this.lots = lots;
  }

  void fold(Sale sale) {
    var state = sale.state;
    while (state.getOutages() < shard.state.getOutages()) {
      long number = state.getOutages() + 1;
      // With no clock running, only a restore matters.
      boolean running = earliestEnd(sale) != Long.MAX_VALUE;
      if (sale.isPaused() || (!running && shard.state.getLastRestore() < number)) {
        state.setOutages(shard.state.getOutages());
      } else {
        Outage outage = shard.outage(number);
        if (running || outage.getRestore()) {
          fold(sale, outage);
        }
        state.setOutages(number);
      }
    }
  }

  void fold(Sale sale, Lot lot) {
    fold(sale, lot, sale.state.getClockChanges());
  }

  /** Folds in the clock changes up to this number. */
  void fold(Sale sale, Lot lot, long through) {
    while (!lot.isClosed() && lot.state.getClockChanges() < through) {
      long number = lot.state.getClockChanges() + 1;
      ClockChange change =
          sale.clockChanges.computeIfAbsent(
              number, _ -> records.get(Keys.clockChange(sale.id, number), ClockChange.parser()));
      if (apply(change, lot)) {
        lot.state.setRevision(lot.state.getRevision() + 1);
      }
      lot.state.setClockChanges(number);
    }
  }

  void pause(Sale sale, long at) {
    if (!sale.isPaused()) {
      sale.state.setPausedAt(at);
      sale.addClockChange(ClockChange.Kind.PAUSE, at, 0);
    }
  }

  /** Returns how far the lots move. */
  long resume(Sale sale) {
    long from = sale.state.getPausedAt();
    long lost = shard.now() - from;
    long grace = Math.min(lost, MAX_GRACE_MS);
    long amount = lost + grace - (firstEnd(sale, from, from + grace) - from);
    sale.state.clearPausedAt();
    shift(sale, ClockChange.Kind.RESUME, from, amount);
    return amount;
  }

  private void fold(Sale sale, Outage outage) {
    long from = outage.getFrom();
    long to = outage.getTo();
    long length = to - outage.getSince();
    if (outage.getRestore()) {
      pause(sale, to);
    } else if (length < Shard.LONG_GAP_MS) {
      long until = to + Shard.LONG_GAP_MS;
      if (earliestEnd(sale) < until) {
        var kind = outage.getUnlimited() ? ClockChange.Kind.UNLIMITED_HOLD : ClockChange.Kind.HOLD;
        sale.addClockChange(kind, from, until);
      }
    } else {
      long grace = Math.min(length, MAX_GRACE_MS);
      long first = firstEnd(sale, from, to + grace + 1);
      if (first <= to + grace) {
        shift(sale, ClockChange.Kind.SHIFT, from, to - from + Math.max(0, grace - (first - from)));
      }
    }
  }

  /** Moves every timer at once. Those of lots whose time was up must still fire at once. */
  private static void shift(Sale sale, ClockChange.Kind kind, long from, long amount) {
    var state = sale.state;
    long overdue = from - state.getShift();
    state.setOverdueThrough(
        state.hasOverdueThrough() ? Math.max(overdue, state.getOverdueThrough()) : overdue);
    state.setShift(state.getShift() + amount);
    sale.addClockChange(kind, from, amount);
  }

  /** The first end that is after {@code from}, or {@code ceiling} if that is sooner. */
  private long firstEnd(Sale sale, long from, long ceiling) {
    // Lots that an import has yet to file cannot be looked through, so assume the worst of them.
    long[] first = {Math.min(ceiling, Math.max(from + 1, sale.firstUnfiledEnd()))};
    records.scan(
        Keys.timers(sale.id),
        sale.state.getFirstTimer(),
        (key, value) -> {
          if (earliestEnd(sale, key) >= first[0]) {
            return false;
          }
          long end = lots.apply(sale, Records.id(value)).state.getEndsAt();
          if (end > from) {
            first[0] = Math.min(first[0], end);
          }
          return true;
        });
    return first[0];
  }

  private static long earliestEnd(Sale sale) {
    ByteString timer = sale.state.getFirstTimer();
    long filed = timer.isEmpty() ? Long.MAX_VALUE : earliestEnd(sale, timer.toByteArray());
    return Math.min(filed, sale.firstUnfiledEnd());
  }

  /** A timer's lot ends no sooner than this, unless its time was up before the last shift. */
  private static long earliestEnd(Sale sale, byte[] timer) {
    return Keys.timers(sale.id).numberIn(timer) + sale.state.getShift();
  }

  /** Returns whether watchers can see a difference. */
  private static boolean apply(ClockChange change, Lot lot) {
    var state = lot.state;
    boolean running = state.getEndsAt() > change.getFrom();
    return switch (change.getKind()) {
      case PAUSE -> {
        state.clearFairWarningEndsAt();
        yield true;
      }
      case RESUME, SHIFT -> {
        if (running) {
          state.setEndsAt(state.getEndsAt() + change.getAmount());
        }
        yield running || change.getKind() == ClockChange.Kind.RESUME;
      }
      case HOLD -> {
        boolean held =
            running && state.getEndsAt() < change.getAmount() && state.getHolds() < MAX_HOLDS;
        if (held) {
          state.setEndsAt(change.getAmount()).setHolds(state.getHolds() + 1);
        }
        yield held;
      }
      case UNLIMITED_HOLD -> {
        boolean held = running && state.getEndsAt() < change.getAmount();
        if (held) {
          state.setEndsAt(change.getAmount());
        }
        yield held;
      }
      case UNRECOGNIZED -> throw new IllegalStateException("unknown clock change " + change);
    };
  }
}
