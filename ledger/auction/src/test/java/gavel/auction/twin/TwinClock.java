package gavel.auction.twin;

import java.util.List;

/** The ends of a twin's lots. A pause or a gap rewrites every one. */
final class TwinClock {
  static final long TWO_MINUTES = 120_000;

  private final Twin sale;
  long pausedAt;
  private long outageShift;

  TwinClock(Twin sale) {
    this.sale = sale;
  }

  /** The time on the lots' clocks. */
  long time() {
    return pausedAt == 0 ? sale.now : pausedAt;
  }

  boolean isOver(TwinLot lot) {
    return lot.isClosed() || (sale.isTimed() && lot.end <= time());
  }

  boolean isDue(TwinLot lot, long cutoff) {
    return sale.isTimed()
        && !lot.isClosed()
        && (pausedAt == 0 || lot.end <= pausedAt)
        && lot.end <= cutoff;
  }

  /** Gives a lot and its closing group this much time at least. Returns whether it had less. */
  boolean leave(TwinLot lot, long time) {
    if (!sale.isTimed() || sale.now + time <= lot.end) {
      return false;
    }
    lot.end = sale.now + time;
    extendGroup(lot);
    return true;
  }

  void extendGroup(TwinLot lot) {
    for (TwinLot other : sale.lots.values()) {
      boolean linked = !lot.group.isEmpty() && other.group.equals(lot.group);
      if (linked && !sale.book.isPast(other) && other.end < lot.end) {
        other.end = lot.end;
        other.version++;
      }
    }
  }

  void pause() {
    if (pausedAt == 0) {
      pausedAt = sale.now;
      for (TwinLot lot : sale.unclosed()) {
        lot.version++;
        lot.fairWarningEnd = 0;
      }
    }
  }

  void resume() {
    if (pausedAt != 0) {
      shift(pausedAt, sale.now, Math.min(sale.now - pausedAt, TWO_MINUTES));
      sale.unclosed().forEach(lot -> lot.version++);
      pausedAt = 0;
    }
  }

  /** A gap in an outage that has lasted {@code length}, and that it begins unless it runs on. */
  void gap(long from, long to, long length, boolean runsOn) {
    outageShift = runsOn ? outageShift : 0;
    if (pausedAt != 0) {
      return;
    }
    long grace = Math.clamp(length, 2_000, TWO_MINUTES);
    long first = runningAt(from).stream().mapToLong(lot -> lot.end).min().orElse(Long.MAX_VALUE);
    long shift = to + grace - first;
    if (length >= 2_000 && first <= to + Math.min(grace + outageShift, TWO_MINUTES)) {
      shift = Math.max(shift, Math.max(to - from, grace - outageShift));
    }
    if (shift > 0) {
      outageShift += shift;
      for (TwinLot lot : runningAt(from)) {
        lot.end += shift;
        lot.version++;
      }
    }
  }

  private void shift(long from, long to, long grace) {
    long shift = to - from;
    for (TwinLot lot : runningAt(from)) {
      shift = Math.max(shift, to + grace - lot.end);
    }
    for (TwinLot lot : runningAt(from)) {
      lot.end += shift;
    }
  }

  private List<TwinLot> runningAt(long time) {
    return sale.unclosed().stream().filter(lot -> lot.end > time).toList();
  }
}
