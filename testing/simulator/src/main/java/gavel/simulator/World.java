package gavel.simulator;

import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Simulated time, the one queue of events, and the one source of chance. */
final class World {
  static final long MILLI = 1_000_000;

  /** The true time at which every run starts, in Unix milliseconds. */
  static final long EPOCH = 1_800_000_000_000L;

  /** Far more than any run needs: reaching it means that something is spinning. */
  private static final long MAX_EVENTS = 5_000_000;

  private static final long POLL_MILLIS = 50;

  private record Event(long at, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> queue = new PriorityQueue<>();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private long maxEvents = MAX_EVENTS;
  private long now;
  private long scheduled;
  private long fingerprint;

  World(long seed, @Nullable Consumer<String> trace) {
    this.random = new SplittableRandom(seed);
    this.trace = trace;
  }

  /** Raises the ceiling on events, for a run that is this many times the usual size. */
  void allow(int times) {
    maxEvents = MAX_EVENTS * times;
  }

  long nanos() {
    return now;
  }

  /** The true time, which no simulated machine can read. */
  long time() {
    return EPOCH + now / MILLI;
  }

  void afterNanos(long delay, Runnable task) {
    queue.add(new Event(later(delay), scheduled++, task));
  }

  void after(long millis, Runnable task) {
    afterNanos(millis * MILLI, task);
  }

  void run(long millis) {
    long until = later(millis * MILLI);
    while (!queue.isEmpty() && queue.element().at() <= until) {
      Event event = queue.remove();
      now = event.at();
      fingerprint = 31 * fingerprint + now + event.order();
      event.task().run();
      Check.PROGRESS.require(scheduled < maxEvents, () -> "something is spinning");
    }
    now = until;
  }

  private long later(long nanos) {
    if (nanos < 0) {
      throw new IllegalArgumentException("the world cannot go back by " + -nanos + " ns");
    }
    return now + nanos;
  }

  /** Runs until the goal holds or the time is up, and returns whether it holds. */
  boolean poll(BooleanSupplier goal, long limitMillis) {
    for (long waited = 0; waited < limitMillis && !goal.getAsBoolean(); waited += POLL_MILLIS) {
      run(POLL_MILLIS);
    }
    return goal.getAsBoolean();
  }

  /** Differs between two runs whose events differ in time or order. */
  long fingerprint() {
    return fingerprint;
  }

  SplittableRandom split() {
    return random.split();
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both bounds included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Between the bounds, with each order of magnitude equally likely. */
  long spread(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void note(Supplier<String> line) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%10.3f %s", (double) now / MILLI, line.get()));
    }
  }
}
