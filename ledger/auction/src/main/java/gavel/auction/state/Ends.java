package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.store.Import;
import gavel.protocol.auction.store.ImportPart;
import java.util.Arrays;
import java.util.function.BiFunction;

/**
 * Finds when a sale's first running lot ends. A timer is only a lower bound, so lots must be read,
 * and a backlog of closes may stand before that one.
 */
public final class Ends {
  /** More than most sales have, and a few milliseconds of reading. */
  static final int MAX_LOTS_READ = 1_000;

  /** So that a storm in a soft close does not have its sale saved with every entry. */
  private static final long ROUNDING_MS = 1_000;

  /**
   * When the first lot ends, at the earliest.
   *
   * @param isSeen whether some lot is known to end in the span, and not just taken to
   */
  record First(long end, boolean isSeen) {}

  private final Shard shard;
  private final Records records;
  private final BiFunction<Sale, String, Lot> peekLot;

  Ends(Shard shard, Records records, BiFunction<Sale, String, Lot> peekLot) {
    this.shard = shard;
    this.records = records;
    this.peekLot = peekLot;
  }

  /** No running lot ends before this. It is {@code Long.MAX_VALUE} if the sale has no timers. */
  public static long earliest(Sale sale) {
    ByteString timer = sale.state.getFirstTimer();
    long filed = timer.isEmpty() ? Long.MAX_VALUE : earliest(sale, timer.toByteArray());
    return Math.min(filed, sale.firstUnfiledEnd());
  }

  /** Notes that a lot may run until this time although its timer is earlier. */
  static void extend(Sale sale, long end) {
    var state = sale.state;
    long saleTime = end - state.getShift();
    if (state.hasExtendedThrough() && saleTime > state.getExtendedThrough()) {
      state.setExtendedThrough(Math.ceilDiv(saleTime, ROUNDING_MS) * ROUNDING_MS);
    }
  }

  /** Notes those of the entry's lots whose timers could be taken for overdue while they run. */
  static void noteChangedLots(Shard shard, Sale sale) {
    var state = sale.state;
    for (Lot lot : sale.changedLots) {
      long timer = lot.state.getTimer();
      boolean extended = lot.state.getEndsAt() - state.getShift() > timer;
      boolean amongOverdue = state.hasOverdueThrough() && timer <= state.getOverdueThrough();
      if (sale.isTimed() && !lot.isClosed() && (extended || amongOverdue)) {
        if (shard.features().bracketsExtensions()) {
          lowerBracket(shard, sale, lot.state.getEndsAt() - state.getShift());
        }
        extend(sale, lot.state.getEndsAt());
      }
    }
  }

  /** The bracket starts afresh once every end in it is final. */
  private static void lowerBracket(Shard shard, Sale sale, long saleTime) {
    var state = sale.state;
    if (!state.hasExtendedThrough() && shard.features().bracketsOldSales()) {
      state.setExtendedThrough(0).setBracketedLate(true);
    }
    long finalThrough =
        sale.isPaused() && shard.features().movesAllOrNone()
            ? Math.min(state.getPausedAt(), shard.previousHeard(sale))
            : shard.previousHeard(sale);
    boolean isOver = state.getExtendedThrough() + state.getShift() <= finalThrough;
    if (state.hasExtendedThrough()
        && (isOver || (state.hasExtendedFrom() && saleTime < state.getExtendedFrom()))) {
      state.setExtendedFrom(saleTime);
    }
  }

  /** Whether lots have been extended to end between these times, or on both sides of them. */
  static boolean hasExtensionBetween(Sale sale, long after, long by) {
    var state = sale.state;
    return state.hasExtendedFrom()
        && state.getExtendedFrom() + state.getShift() <= by
        && state.getExtendedThrough() + state.getShift() > after;
  }

  /**
   * The first end that is after {@code from}, or {@code ceiling} if that is sooner. Lots that it
   * does not read are taken to end as early as they could, which gives more time back, never less.
   *
   * @param firstRules whether to read on for as long as it takes, as format 1 did
   */
  First first(Sale sale, long from, long ceiling, boolean firstRules) {
    noteChangedLots(shard, sale);
    long unfiled = sale.firstUnfiledEnd();
    var first =
        new First(
            Math.min(ceiling, Math.max(from + 1, unfiled)), from < unfiled && unfiled < ceiling);
    return read(sale, firstRunningTimer(sale, from), from, first, firstRules);
  }

  /**
   * Whether a lot that {@link #first} did not read may end between these times. It errs only by
   * saying yes.
   *
   * @param bracketedSince every extension from this time on is in its sale's bracket
   */
  boolean mayHideEndBetween(Sale sale, long after, long by, long bracketedSince) {
    return hasExtensionBetween(sale, after, by)
        || mayHaveUnbracketedEndAfter(sale, after, bracketedSince)
        || read(sale, pastOverdue(sale, after), after, new First(by + 1, false), false).end() <= by
        || hasUnlistedImport(sale)
        || hasImportedEndBetween(sale, after, by);
  }

  /** Formats 2 and 3 kept only the latest extended end, and a sale from format 1 not even that. */
  private static boolean mayHaveUnbracketedEndAfter(Sale sale, long after, long bracketedSince) {
    var state = sale.state;
    long saleTime = after - state.getShift();
    if (!state.hasExtendedFrom() && state.getExtendedThrough() > saleTime) {
      return true;
    }
    // The sale's soft close may have been longer than it is now.
    return sale.isFromFirstRules()
        && ((state.getHasBids() && bracketedSince + SizeLimits.MAX_SOFT_CLOSE_MS > saleTime)
            || (state.hasOverdueThrough() && state.getOverdueThrough() > saleTime)
            || sale.clockChanges.mayHaveHeldPast(after, MAX_LOTS_READ));
  }

  /** Parts are staged in order, so if the next lists its ends, so do the rest. */
  private boolean hasUnlistedImport(Sale sale) {
    Import open = sale.state.getImport();
    if (!sale.isInstalling() || !open.getOfLots() || open.getPartsDone() >= open.getParts()) {
      return false;
    }
    var next = records.get(Keys.importPart(sale.id, open.getPartsDone() + 1), ImportPart.parser());
    return next.getEndsCount() < next.getIdsCount();
  }

  /** Whether a lot that is not among the overdue is seen to end between these times. */
  boolean seesEndPastBacklog(Sale sale, long from, long ceiling) {
    return read(sale, pastOverdue(sale, from), from, new First(ceiling, false), false).isSeen();
  }

  /**
   * Whether a lot that an import has yet to put in place ends between these times. Only lots that
   * were listed to end then are read, and if there are too many, one is taken to.
   */
  boolean hasImportedEndBetween(Sale sale, long after, long by) {
    if (!sale.isInstalling()) {
      return false;
    }
    Import open = sale.state.getImport();
    long shift = sale.state.getShift() - open.getShift();
    int read = 0;
    for (int number = open.getPartsDone() + 1; number <= open.getParts(); number++) {
      ImportPart part = records.get(Keys.importPart(sale.id, number), ImportPart.parser());
      for (int i = 0; i < part.getEndsCount(); i++) {
        long listed = part.getEnds(i) + shift;
        if (after < listed && listed <= by) {
          Lot lot = peekLot.apply(sale, part.getIds(i));
          long end = lot.state.getEndsAt();
          if (++read == MAX_LOTS_READ || (!lot.isClosed() && after < end && end <= by)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private First read(Sale sale, ByteString floor, long from, First bound, boolean firstRules) {
    First[] first = {bound};
    int[] read = {0};
    records.scan(
        Keys.timers(sale.id),
        floor,
        (key, id) -> {
          long earliest = earliest(sale, key);
          if (earliest >= first[0].end()) {
            return false;
          }
          if (read[0]++ == MAX_LOTS_READ && !firstRules) {
            first[0] =
                new First(
                    Math.min(first[0].end(), Math.max(from + 1, earliest)), first[0].isSeen());
            return false;
          }
          long end = peekLot.apply(sale, Records.id(id)).state.getEndsAt();
          if (end > from && end < first[0].end()) {
            first[0] = new First(end, true);
          }
          return true;
        });
    return first[0];
  }

  /** Steps over the overdue timers, unless one of their lots may still have been running. */
  private static ByteString firstRunningTimer(Sale sale, long at) {
    var state = sale.state;
    boolean mayRun = sale.isFromFirstRules() || state.getExtendedThrough() > at - state.getShift();
    return mayRun || sale.isInstalling() ? state.getFirstTimer() : pastOverdue(sale, at);
  }

  private static ByteString pastOverdue(Sale sale, long at) {
    var state = sale.state;
    ByteString first = state.getFirstTimer();
    long overdue = at - state.getShift();
    if (state.hasOverdueThrough()) {
      overdue = Math.max(overdue, state.getOverdueThrough());
    }
    byte[] past = Keys.timers(sale.id).number(overdue).end();
    return !first.isEmpty() && Arrays.compareUnsigned(past, first.toByteArray()) > 0
        ? ByteString.copyFrom(past)
        : first;
  }

  /** A timer's lot ends no sooner than this, unless its time was up before the last shift. */
  private static long earliest(Sale sale, byte[] timer) {
    return Keys.timers(sale.id).numberIn(timer) + sale.state.getShift();
  }
}
