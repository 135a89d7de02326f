package gavel.load.plan;

/**
 * How pages come: during a run, from a quarter of the way through it, or in a rush before it.
 *
 * @param newcomers further pages, which all join the first gateway and know no other
 * @param vanishing the share of the watchers whose phones go without a word, and then return
 * @param redials whether a gateway's watchers may all dial again at once, as when it dies
 */
public record Arrivals(int newcomers, double vanishing, boolean redials, Rush rush) {
  public static final Arrivals NONE = new Arrivals(0, 0, false, Rush.NONE);

  /** They are spread over this time. A phone that vanishes is also away for this long. */
  public static final long MICROS = 1_000_000;

  public boolean vanishes(int watcher) {
    return watcher * 0.7548776662466927 % 1 < vanishing;
  }
}
