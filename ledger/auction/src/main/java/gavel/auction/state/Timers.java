package gavel.auction.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The index of deadlines, in two levels. Each sale files its lots by sale time, so a pause moves
 * them all without a write. The shard files each sale by the real time of its first timer. Both
 * times are lower bounds: extensions and gaps leave them alone, and a timer that fires early is
 * filed again. Each level remembers its first key, so that scans start past the deleted ones.
 */
public final class Timers {
  private final WorkingSet workingSet;
  private final Records records;
  private final Shard shard;

  public Timers(WorkingSet workingSet) {
    this.workingSet = workingSet;
    this.records = workingSet.records;
    this.shard = workingSet.shard;
  }

  public long nextDeadline() {
    ByteString first = shard.state.getFirstWake();
    return first.isEmpty() ? Long.MAX_VALUE : Keys.wakes().numberIn(first.toByteArray());
  }

  /** The first that is later than this time, or {@code Long.MAX_VALUE}. */
  public long nextDeadlineAfter(long time) {
    if (nextDeadline() > time) {
      return nextDeadline();
    }
    var next =
        records.first(Keys.wakes(), ByteString.copyFrom(Keys.wakes().number(time + 1).bytes()));
    return next == null ? Long.MAX_VALUE : Keys.wakes().numberIn(next.getKey());
  }

  /** Up to {@code max} of the sales whose first timer fires by their time. */
  public List<String> salesDueBy(SaleTimes times, int max) {
    Keys wakes = Keys.wakes();
    List<String> sales = new ArrayList<>();
    records.scan(
        wakes,
        shard.state.getFirstWake(),
        (key, id) -> {
          if (sales.size() >= max || wakes.numberIn(key) > times.shared()) {
            return false;
          }
          String sale = Records.id(id);
          return wakes.numberIn(key) > times.of(sale) || sales.add(sale);
        });
    return sales;
  }

  public boolean isAnyDueBy(SaleTimes times) {
    return nextDeadline() <= times.shared()
        && (times.behind().isEmpty()
            || nextDeadline() <= times.earliest()
            || !salesDueBy(times, 1).isEmpty());
  }

  /** Files a lot under its present end. {@link #reindex} must follow. */
  public void file(Sale sale, Lot lot) {
    lot.state.setTimer(saleTime(sale, lot));
    Keys key = key(sale, lot);
    records.putId(key, lot.id());
    sale.state.setFirstTimer(lower(sale.state.getFirstTimer(), key));
    sale.changed(lot);
  }

  public void unfile(Sale sale, Lot lot) {
    records.delete(key(sale, lot));
  }

  public void refile(Sale sale, Lot lot) {
    unfile(sale, lot);
    file(sale, lot);
  }

  /** Brings a sale's current lot and wake-up into line with its timers. */
  public void reindex(Sale sale) {
    reindex(sale, 0);
  }

  /** Has the owner log another entry for the sale at once. */
  public void wakeSoon(Sale sale) {
    wakeAt(sale, shard.previousHeard(sale));
  }

  /**
   * Handles up to {@code max} timers, closing the lots whose time was up at the previous entry. No
   * gap that is recorded after that entry can give them their time back.
   *
   * @param installation takes a step of a sale's import if one is due, which fills the batch
   * @param longCommand likewise takes a step of a command that needs several entries
   */
  public void closeDue(
      int max,
      BiConsumer<Sale, Lot> close,
      Installation installation,
      Predicate<Sale> longCommand) {
    SaleTimes heard = shard.previousHeard();
    Keys wakes = Keys.wakes();
    List<String> sales = salesDueBy(heard, max);
    // A sale that is behind always wakes first, and its import would fill every batch.
    sales.sort(Comparator.comparing(heard.behind()::containsKey));
    int left = max;
    int gapsLeft = shard.features().boundsFolding() ? Work.ENTRY_GAPS : Integer.MAX_VALUE;
    for (int i = 0; i < sales.size() && left > 0 && gapsLeft > 0; i++) {
      Sale sale = workingSet.saleToChange(sales.get(i));
      gapsLeft -= sale.unsavedGaps;
      long cutoff = heard.of(sale.id);
      long closable = Math.min(cutoff, sale.firstFreedAt());
      if (sale.isInstalling()
          && !sale.isPaused()
          && !sale.isDraft()
          && shard.features().runsDuringImports()) {
        sweepDuringImport(sale, closable, left, close, installation);
      }
      if (sale.isStriking() && !sale.isPaused() && shard.features().closesDuringStrikes()) {
        sweepDuringStrike(sale, cutoff, left, close);
      }
      boolean held =
          Strikes.holdsOneMoreBatch(sale)
              || isStopped(sale)
              || sale.isInstalling()
              || sale.isStriking();
      long through =
          sale.isPaused()
              ? Math.min(cutoff, sale.state.getPausedAt())
              : Math.min(closable, cutoff - sale.importWaitedMs());
      left -= held ? 1 : Math.max(1, sweep(sale, through, left, close));
      if (installation.advance(sale) || longCommand.test(sale)) {
        left = 0;
      }
      // A sale with a backlog goes to the back of the queue, so that others close on time.
      reindex(sale, cutoff);
    }
    var first = records.first(wakes, shard.state.getFirstWake());
    shard.state.setFirstWake(
        first == null ? ByteString.EMPTY : ByteString.copyFrom(first.getKey()));
  }

  private int sweep(Sale sale, long cutoff, int max, BiConsumer<Sale, Lot> close) {
    var state = sale.state;
    long due = cutoff - state.getShift();
    long through = state.hasOverdueThrough() ? Math.max(due, state.getOverdueThrough()) : due;
    Keys timers = Keys.timers(sale.id);
    List<Lot> fired = new ArrayList<>();
    // Those that count toward the batch. In format 1, a lot that is left alone did not.
    List<byte[]> handled = new ArrayList<>();
    boolean resumes = state.hasOverdueThrough() && !state.getSweepFrom().isEmpty();
    records.scan(
        timers,
        resumes ? state.getSweepFrom() : state.getFirstTimer(),
        (key, id) -> {
          if (timers.numberIn(key) > through) {
            return false;
          }
          Lot lot = workingSet.peekLot(sale, Records.id(id));
          boolean fires =
              lot.state.getEndsAt() <= cutoff || lot.state.getTimer() != saleTime(sale, lot);
          if (fires) {
            fired.add(workingSet.keep(sale, lot));
          }
          if (fires || shard.features().boundsSweeps()) {
            handled.add(key);
          }
          return handled.size() < max;
        });
    for (Lot lot : fired) {
      if (!fire(sale, lot, cutoff, close)) {
        return handled.size();
      }
    }
    if (handled.size() < max) {
      state.clearOverdueThrough().clearSweepFrom();
    } else if (state.hasOverdueThrough() && shard.features().boundsSweeps()) {
      markSwept(sale, handled.getLast());
    }
    return handled.size();
  }

  /** A row can move its lot's timer, so the timers are listed before any is handled. */
  private void sweepDuringImport(
      Sale sale, long cutoff, int max, BiConsumer<Sale, Lot> close, Installation installation) {
    long bytes = 0;
    for (String id : firedBy(sale, cutoff, max)) {
      if (installation.isEnough(bytes)) {
        return;
      }
      bytes += installation.prepareForClose(sale, id);
      if (!fire(sale, workingSet.lot(sale, id), cutoff, close)) {
        return;
      }
    }
  }

  /** It stops at the first lot that must wait, so that lots close in order. */
  private void sweepDuringStrike(Sale sale, long cutoff, int max, BiConsumer<Sale, Lot> close) {
    for (String id : firedBy(sale, cutoff, max)) {
      Lot lot = workingSet.lot(sale, id);
      if (!Strikes.mayClose(workingSet, sale, lot) || !fire(sale, lot, cutoff, close)) {
        return;
      }
    }
  }

  /**
   * Closes a lot, or moves its timer to its end. Returns false if the batch must stop, since an
   * earlier lot has been passed and its leader's waiting bid may be in time for this one.
   */
  private boolean fire(Sale sale, Lot lot, long cutoff, BiConsumer<Sale, Lot> close) {
    long end = lot.state.getEndsAt();
    if (end > cutoff) {
      refile(sale, lot);
      return true;
    }
    if (end > sale.firstFreedAt()) {
      return false;
    }
    long before = sale.freeAsOf(lot.wouldSell() ? Long.MAX_VALUE : end);
    close.accept(sale, lot);
    sale.freeAsOf(before);
    return true;
  }

  private List<String> firedBy(Sale sale, long cutoff, int max) {
    Keys timers = Keys.timers(sale.id);
    long due = cutoff - sale.state.getShift();
    List<String> ids = new ArrayList<>();
    records.scan(
        timers,
        sale.state.getFirstTimer(),
        (key, id) -> ids.size() < max && timers.numberIn(key) <= due && ids.add(Records.id(id)));
    return ids;
  }

  /** Lots that are not yet due may lie among the overdue, and must not be read in every batch. */
  private static void markSwept(Sale sale, byte[] timer) {
    var state = sale.state;
    if (Keys.timers(sale.id).numberIn(timer) > state.getOverdueThrough()) {
      state.clearOverdueThrough().clearSweepFrom();
    } else {
      state.setSweepFrom(ByteString.copyFrom(Arrays.copyOf(timer, timer.length + 1)));
    }
  }

  private void reindex(Sale sale, long notBefore) {
    if (sale.isStriking()) {
      wakeAt(sale, Math.max(shard.previousHeard(sale), notBefore));
      return;
    }
    long due = sale.isInstalling() ? Long.MAX_VALUE : findFirst(sale);
    due = Math.min(due, sale.isBeingEnded() ? shard.previousHeard(sale) : sale.importDue(shard));
    if (due == Long.MAX_VALUE) {
      cancelWake(sale);
    } else {
      wakeAt(sale, Math.max(due, notBefore));
    }
  }

  /** Notes the sale's first timer, and returns when it fires, or {@code Long.MAX_VALUE}. */
  private long findFirst(Sale sale) {
    var state = sale.state;
    Keys timers = Keys.timers(sale.id);
    var first = records.first(timers, state.getFirstTimer());
    if (first == null) {
      state.clearFirstTimer().clearOverdueThrough();
      return Long.MAX_VALUE;
    }
    state.setFirstTimer(ByteString.copyFrom(first.getKey()));
    sale.setCurrentLot(Records.id(first.getValue()));
    long time = timers.numberIn(first.getKey());
    if (time > state.getOverdueThrough()) {
      state.clearOverdueThrough();
    }
    long due = time + state.getShift();
    boolean afterPause = sale.isPaused() && due > state.getPausedAt() && !state.hasOverdueThrough();
    if (isStopped(sale) || afterPause) {
      return Long.MAX_VALUE;
    }
    return state.hasOverdueThrough() ? Math.min(due, shard.now()) : due;
  }

  /**
   * Whether even a lot whose time was up stays unclosed. A recovery may have lost its last bids.
   */
  private static boolean isStopped(Sale sale) {
    return sale.isDraft() || (sale.isPaused() && !sale.state.getPausedByStaff());
  }

  private void wakeAt(Sale sale, long time) {
    if (!sale.state.hasWakeAt() || sale.state.getWakeAt() != time) {
      cancelWake(sale);
      sale.state.setWakeAt(time);
      Keys key = wakeKey(sale);
      records.putId(key, sale.id);
      shard.state.setFirstWake(lower(shard.state.getFirstWake(), key));
    }
  }

  void cancelWake(Sale sale) {
    if (sale.state.hasWakeAt()) {
      records.delete(wakeKey(sale));
      sale.state.clearWakeAt();
    }
  }

  private static long saleTime(Sale sale, Lot lot) {
    return lot.state.getEndsAt() - sale.state.getShift();
  }

  private static Keys key(Sale sale, Lot lot) {
    return Keys.timers(sale.id).number(lot.state.getTimer()).lot(lot.id());
  }

  private static Keys wakeKey(Sale sale) {
    return Keys.wakes().number(sale.state.getWakeAt()).text(sale.id);
  }

  private static ByteString lower(ByteString floor, Keys key) {
    byte[] bytes = key.bytes();
    return floor.isEmpty() || Arrays.compareUnsigned(bytes, floor.toByteArray()) < 0
        ? ByteString.copyFrom(bytes)
        : floor;
  }
}
