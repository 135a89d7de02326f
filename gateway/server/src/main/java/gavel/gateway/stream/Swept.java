package gavel.gateway.stream;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A screen's place in the sweep, and its list of watches that have news. It is a superclass because
 * an object of its own would cost each write another cache miss.
 */
abstract sealed class Swept permits Screen {
  boolean queuedFirst;
  boolean queuedInOrder;
  boolean queuedBesideCrowds;
  boolean queuedAsNewcomer;

  /** Counts the lane's screens in the order in which they came. */
  long number;

  /** Set on the few screens by which the sweep is paced. */
  Pacer.@Nullable Probe probe;

  // An emptied list keeps its last watch. Storing references in every screen on every lap would
  // make each young collection scan them all.
  private @Nullable Watch firstDue;
  private @Nullable Watch lastDue;
  private int dueCount;

  final int dueCount() {
    return dueCount;
  }

  final void addDue(Watch watch) {
    if (dueCount++ > 0) {
      Objects.requireNonNull(lastDue).nextDue = watch;
      lastDue = watch;
    } else if (!watch.equals(lastDue)) {
      firstDue = watch;
      lastDue = watch;
    }
  }

  final Watch nextDue() {
    Watch watch = Objects.requireNonNull(firstDue);
    if (--dueCount > 0) {
      firstDue = watch.nextDue;
      watch.nextDue = null;
    }
    return watch;
  }
}
