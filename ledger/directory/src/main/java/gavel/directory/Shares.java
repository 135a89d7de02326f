package gavel.directory;

import gavel.protocol.directory.BroadcasterHealth;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Foretells each broadcaster's speed in the next storm. It believes a measured difference as far as
 * the pool's machines differ from each other by more than each does from itself. See
 * journal/sharing-by-speed.md.
 */
final class Shares {
  /** Until any has measured itself. */
  private static final double USUAL_SPEED = 10_000;

  /** The error of the mean of a few samples, as a part of their range. */
  private static final double ERROR_IN_RANGE = 0.3;

  private final double usual;

  /** From 0, if noise explains every difference, to 1. */
  private final double trust;

  Shares(List<BroadcasterHealth> pool) {
    List<BroadcasterHealth> all = pool.stream().filter(it -> it.getSpeed() > 0).toList();
    List<BroadcasterHealth> current = all.stream().filter(it -> !it.getOutgrown()).toList();
    List<BroadcasterHealth> measured = current.isEmpty() ? all : current;
    if (measured.isEmpty()) {
      usual = USUAL_SPEED;
      trust = 0;
      return;
    }
    double middle = median(measured, it -> Math.log(it.getSpeed()));
    // The median, since a machine that its host starves is erratic as well as slow.
    double range = median(measured, it -> Math.log((double) it.getFastest() / it.getSlowest()));
    double noise = measured.size() * Math.pow(ERROR_IN_RANGE * range, 2);
    double spread =
        measured.stream().mapToDouble(it -> Math.pow(Math.log(it.getSpeed()) - middle, 2)).sum();
    usual = Math.exp(middle);
    trust = spread > noise ? 1 - noise / spread : 0;
  }

  /** In watchers, like a speed. An outgrown one can only show that a machine is slow. */
  double capacity(BroadcasterHealth health) {
    double believed =
        health.getSpeed() == 0 ? usual : usual * Math.pow(health.getSpeed() / usual, trust);
    return health.getOutgrown() ? Math.min(believed, usual) : believed;
  }

  private static double median(
      List<BroadcasterHealth> measured, ToDoubleFunction<BroadcasterHealth> figure) {
    double[] sorted = measured.stream().mapToDouble(figure).sorted().toArray();
    return (sorted[sorted.length / 2] + sorted[(sorted.length - 1) / 2]) / 2;
  }
}
