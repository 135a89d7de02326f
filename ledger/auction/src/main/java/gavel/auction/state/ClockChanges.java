package gavel.auction.state;

import gavel.protocol.auction.store.ClockChange;
import gavel.protocol.auction.store.SaleState;
import java.util.ArrayList;
import java.util.List;

/**
 * One sale's clock changes, numbered from 1. Each carries the totals of those before it, so a lot
 * takes any number of them in one step as long as its own end was far off.
 */
final class ClockChanges {
  private static final class Saved extends Cached {
    final ClockChange change;

    Saved(ClockChange change) {
      this.change = change;
    }
  }

  private final String sale;
  private final SaleState.Builder state;
  private final Records records;
  private final Cache.Shelf<Long, Saved> saved;

  /** The newest. A read can fold gaps into a sale without saving what comes of them. */
  private final List<ClockChange> unsaved = new ArrayList<>();

  ClockChanges(String sale, SaleState.Builder state, Records records, Cache cache) {
    this.sale = sale;
    this.state = state;
    this.records = records;
    saved = cache.newShelf();
  }

  ClockChange get(long number) {
    if (number > lastSaved()) {
      return unsaved.get((int) (number - lastSaved() - 1));
    }
    Saved kept = saved.get(number);
    if (kept == null) {
      kept = new Saved(records.get(Keys.clockChange(sale, number), ClockChange.parser()));
      saved.add(number, kept, Weights.CLOCK_CHANGE);
    }
    return kept.change;
  }

  void add(ClockChange.Kind kind, long from, long amount) {
    add(kind, from, amount, 0);
  }

  void add(ClockChange.Kind kind, long from, long amount, long until) {
    long last = state.getClockChanges();
    var before = last == 0 ? ClockChange.Totals.getDefaultInstance() : totalsThrough(get(last));
    unsaved.add(
        ClockChange.newBuilder()
            .setKind(kind)
            .setFrom(from)
            .setAmount(amount)
            .setUntil(until)
            .setBefore(before)
            .build());
    state.setClockChanges(last + 1);
  }

  int unsaved() {
    return unsaved.size();
  }

  void save(Shard shard) {
    long number = lastSaved();
    for (ClockChange change : unsaved) {
      records.put(
          Keys.clockChange(sale, ++number),
          !shard.features().tracksExtensions() ? change.toBuilder().clearBefore().build() : change);
    }
    unsaved.clear();
  }

  /**
   * Gives an open lot those of its next changes that came while its end was far off, leaving at
   * least the one numbered {@code through}.
   */
  void skipFar(Lot lot, long through) {
    var lotState = lot.state;
    long next = lotState.getClockChanges() + 1;
    if (next == through || !get(next).hasBefore()) {
      return;
    }
    ClockChange.Totals start = get(next).getBefore();
    boolean timed = lotState.getEndsAt() != 0;
    long end = timed ? lotState.getEndsAt() - start.getShift() : Long.MAX_VALUE;
    long stop = Search.first(next + 1, through, n -> get(n).getBefore().getReach() >= end) - 1;
    ClockChange.Totals totals = get(stop).getBefore();
    if (timed) {
      lotState.setEndsAt(end + totals.getShift());
    }
    if (totals.getPauses() > start.getPauses()) {
      lotState.clearFairWarningEndsAt();
    }
    lotState
        .setRevision(lotState.getRevision() + totals.getVersions() - start.getVersions())
        .setClockChanges(stop - 1);
  }

  /**
   * Whether a change that moved only some lots may have left one ending after this time. Those
   * before the newest {@code most} are taken to have.
   */
  boolean mayHaveHeldPast(long time, int most) {
    long last = state.getClockChanges();
    long shiftedSince = 0;
    long latest = Long.MIN_VALUE;
    for (long number = last; number > Math.max(0, last - most) && latest <= time; number--) {
      ClockChange change = get(number);
      switch (change.getKind()) {
        case HOLD, UNLIMITED_HOLD -> latest = change.getAmount() + shiftedSince;
        case SHIFT_DUE -> latest = change.getUntil() + change.getAmount() + shiftedSince;
        case PAUSE, RESUME, SHIFT, UNRECOGNIZED -> shiftedSince += change.getAmount();
      }
    }
    return latest > time || last > most;
  }

  /** The newest run of shifts, latest first, back to where none can have begun after this time. */
  List<ClockChange> lastShifts(long after) {
    List<ClockChange> shifts = new ArrayList<>();
    for (long number = state.getClockChanges(); number > 0; number--) {
      ClockChange change = get(number);
      ClockChange.Totals totals = totalsThrough(change);
      if (change.getKind() != ClockChange.Kind.SHIFT
          || totals.getReach() + change.getBefore().getShift() <= after) {
        break;
      }
      shifts.add(change);
    }
    return shifts;
  }

  private long lastSaved() {
    return state.getClockChanges() - unsaved.size();
  }

  private static ClockChange.Totals totalsThrough(ClockChange change) {
    ClockChange.Totals before = change.getBefore();
    if (!change.hasBefore()) {
      return before;
    }
    boolean hold =
        switch (change.getKind()) {
          case HOLD, UNLIMITED_HOLD, SHIFT_DUE -> true;
          case PAUSE, RESUME, SHIFT, UNRECOGNIZED -> false;
        };
    long reach = hold ? Math.max(change.getAmount(), change.getUntil()) : change.getFrom();
    return ClockChange.Totals.newBuilder()
        .setShift(before.getShift() + (hold ? 0 : change.getAmount()))
        .setVersions(before.getVersions() + (hold ? 0 : 1))
        .setPauses(before.getPauses() + (change.getKind() == ClockChange.Kind.PAUSE ? 1 : 0))
        .setReach(Math.max(before.getReach(), reach - before.getShift()))
        .build();
  }
}
