package gavel.auction.state;

import gavel.protocol.auction.store.ClockChange;
import gavel.protocol.auction.store.GapRecord;

/**
 * Gives gaps back without visiting the lots. A gap is one record in the shard. A sale folds it in
 * when next used, which may add a clock change to the sale; a lot folds those in when next used.
 * Nothing changes a sale or a lot before it has folded, so the result does not depend on when, or
 * how often, the folding is done. Folding never writes to the store.
 */
public final class Clocks {
  private static final long MAX_GRACE_MS = 120_000;
  private static final int MAX_HOLDS = 3;
  private static final long NONE = Long.MAX_VALUE;

  /** So many gaps cost less to read one by one than to seek past. */
  private static final int FEW_GAPS = 8;

  private final Shard shard;
  private final Ends ends;

  Clocks(Shard shard, Ends ends) {
    this.shard = shard;
    this.ends = ends;
  }

  /** A recovery does not pause a retired sale, and so need not visit each to resume it. */
  void fold(Sale sale) {
    var state = sale.state;
    long last = shard.state.getGaps();
    while (state.getGaps() < last) {
      long number =
          sale.isPaused() || sale.isDraft() || state.getRetired()
              ? NONE
              : Math.min(nextRestore(sale), nextNearGap(sale));
      if (number <= last) {
        fold(sale, number);
      }
      state.setGaps(Math.min(number, last));
    }
  }

  public void fold(Sale sale, Lot lot) {
    fold(sale, lot, sale.state.getClockChanges());
  }

  /** Folds in the clock changes up to this number. */
  void fold(Sale sale, Lot lot, long through) {
    while (!lot.isClosed() && lot.state.getClockChanges() < through) {
      long revision = lot.state.getRevision();
      sale.clockChanges.skipFar(lot, through);
      long number = lot.state.getClockChanges() + 1;
      ClockChange change = sale.clockChanges.get(number);
      if (apply(change, lot)) {
        lot.state.setRevision(lot.state.getRevision() + 1);
      }
      lot.state
          .setClockChanges(number)
          .setClockVersions(lot.state.getClockVersions() + lot.state.getRevision() - revision);
    }
  }

  public void pause(Sale sale, long at) {
    if (!sale.isPaused()) {
      sale.state.setPausedAt(at);
      sale.clockChanges.add(ClockChange.Kind.PAUSE, at, 0);
    }
  }

  /**
   * Call before staff's pause at this time. Gaps that began later passed over lots whose time
   * seemed up. The pause keeps those open, so they move as the others did.
   */
  public void catchUp(Sale sale, long at) {
    if (!shard.features().datesCorrections()) {
      return;
    }
    long moved = 0;
    for (ClockChange shift : sale.clockChanges.lastShifts(at)) {
      if (shift.getFrom() > at) {
        long until = shift.getFrom() + moved;
        Ends.extend(sale, until + shift.getAmount());
        sale.clockChanges.add(ClockChange.Kind.SHIFT_DUE, at, shift.getAmount(), until);
      }
      moved += shift.getAmount();
    }
  }

  /** Whether one of the sale's running lots ends after the first time, and by the second. */
  public boolean hasEndBetween(Sale sale, long after, long by) {
    return after < by && ends.first(sale, after, by + 1, false).end() <= by;
  }

  /** Returns how far the lots move. */
  public long resume(Sale sale) {
    long from = sale.state.getPausedAt();
    long lost = shard.now() - from;
    long grace = Math.min(lost, MAX_GRACE_MS);
    long first = ends.first(sale, from, from + grace, !shard.features().tracksExtensions()).end();
    long amount = lost + grace - (first - from);
    sale.state.clearPausedAt();
    shift(sale, ClockChange.Kind.RESUME, from, amount);
    return amount;
  }

  /** The sale has no restore to fold in before the gap with this number. */
  private long nextRestore(Sale sale) {
    long folded = sale.state.getGaps();
    long next = NONE;
    for (long number = shard.state.getLastRestore(); number > folded; ) {
      GapRecord restore = shard.gap(number);
      if (!restore.hasPreviousRestore()) {
        return folded + 1;
      }
      next = number;
      number = restore.getPreviousRestore();
    }
    return next;
  }

  /** Gaps before the one with this number are other sales', or ended too early for its lots. */
  private long nextNearGap(Sale sale) {
    long earliest = Ends.earliest(sale);
    if (earliest == Long.MAX_VALUE) {
      return NONE;
    }
    long near = earliest - MAX_GRACE_MS;
    long next = sale.state.getGaps() + 1;
    long last = shard.state.getGaps();
    if (last - next >= FEW_GAPS && shard.features().boundsFolding()) {
      if (shard.gap(last).getTo() < near) {
        return NONE;
      }
      GapRecord gap = shard.gap(next);
      if (shard.gapIndex.has(next, gap)) {
        return shard.gapIndex.first(sale.id, Math.max(near, gap.getTo()), next);
      }
    }
    return Search.first(next, last, number -> shard.gap(number).getTo() >= near);
  }

  private void fold(Sale sale, long number) {
    GapRecord gap = shard.gap(number);
    long from = Shard.beganAt(gap, sale.id);
    long to = gap.getTo();
    long length = to - gap.getSince();
    boolean isShort = length < Shard.LONG_GAP_MS;
    if (!gap.getSale().isEmpty() && !gap.getSale().equals(sale.id)) {
      return;
    }
    sale.unsavedGaps++;
    if (gap.getRestore()) {
      pause(sale, Shard.pausesAt(gap, sale.id));
    } else if (isShort && !gap.getKeepsSpacing()) {
      long until = to + Shard.LONG_GAP_MS;
      if (Ends.earliest(sale) < until) {
        var kind = gap.getUnlimited() ? ClockChange.Kind.UNLIMITED_HOLD : ClockChange.Kind.HOLD;
        Ends.extend(sale, until);
        sale.clockChanges.add(kind, from, until);
      }
    } else {
      long grace = Math.clamp(length, Shard.LONG_GAP_MS, MAX_GRACE_MS);
      // A read may have folded it already, so the rules are those of when it was recorded.
      boolean firstRules =
          !shard.features().tracksExtensions() || number <= shard.state.getFirstRulesGaps();
      long until = to + grace;
      // A lot that the outage has already moved is due if it would have been without that.
      long moved = movedBy(gap, sale);
      long due = isShort ? until : Math.min(until + moved, to + MAX_GRACE_MS);
      Ends.First first = ends.first(sale, from, due + 1, firstRules);
      // The first lot gets its grace, and a long gap is given back whole.
      long amount = Math.max(until - first.end(), isShort ? 0 : lost(gap, from, moved));
      if (first.end() > due || (amount <= 0 && (isShort || gap.getSkipsEmptyShift()))) {
        return;
      }
      if (gap.hasAllOrNoneSince()) {
        if (first.isSeen() || ends.mayHideEndBetween(sale, from, due, gap.getAllOrNoneSince())) {
          shift(sale, ClockChange.Kind.SHIFT, from, amount);
          if (gap.getOutage() != 0) {
            sale.state.setOutage(gap.getOutage()).setOutageShift(moved + amount);
          }
        }
      } else if (!gap.getThirdRules()
          || first.isSeen()
          || Ends.hasExtensionBetween(sale, from, until)
          || ends.seesEndPastBacklog(sale, from, until + 1)
          || ends.hasImportedEndBetween(sale, from, until)) {
        shift(sale, ClockChange.Kind.SHIFT, from, amount);
      } else {
        // Only a lot that was not read can have been due, and each can tell that for itself.
        Ends.extend(sale, until + amount);
        sale.clockChanges.add(ClockChange.Kind.SHIFT_DUE, from, amount, until);
      }
    }
  }

  /** How far the earlier gaps of this one's outage have moved the sale. */
  private static long movedBy(GapRecord gap, Sale sale) {
    return gap.getOutage() == sale.state.getOutage() ? sale.state.getOutageShift() : 0;
  }

  /**
   * The gap's own time, and any that its outage has yet to give back. The latter is bounded, since
   * the sale may have been paused or a draft for most of a long outage.
   */
  private static long lost(GapRecord gap, long from, long moved) {
    long outage = gap.getOutage() == 0 ? 0 : Math.min(gap.getTo() - gap.getSince(), MAX_GRACE_MS);
    return Math.max(gap.getTo() - from, outage - moved);
  }

  /** Moves every timer at once. Those of lots whose time was up must still fire at once. */
  private static void shift(Sale sale, ClockChange.Kind kind, long from, long amount) {
    var state = sale.state;
    long overdue = from - state.getShift();
    state.setOverdueThrough(
        state.hasOverdueThrough() ? Math.max(overdue, state.getOverdueThrough()) : overdue);
    state.setShift(state.getShift() + amount).clearSweepFrom();
    sale.clockChanges.add(kind, from, amount);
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
      case SHIFT_DUE -> {
        boolean due = running && state.getEndsAt() <= change.getUntil();
        if (due) {
          state.setEndsAt(state.getEndsAt() + change.getAmount());
        }
        yield due;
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
