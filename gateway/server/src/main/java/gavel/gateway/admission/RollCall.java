package gavel.gateway.admission;

import gavel.ports.Loop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds the streams of a full gateway whose devices have gone, by pinging them all. TCP would take
 * minutes, and behind a balancer it would never find them.
 */
public final class RollCall {
  /** The pings are spread over this time. */
  public static final Duration ASKING = Duration.ofSeconds(1);

  /** From the first ping until a stream that has said nothing counts as absent. */
  public static final Duration LENGTH = ASKING.plusSeconds(2);

  /** Between roll calls. */
  static final Duration REST = Duration.ofSeconds(2);

  /**
   * After one that found nobody absent, so that a gateway which stays full spends little on them.
   */
  static final Duration LONG_REST = Duration.ofSeconds(15);

  private final Loop loop;
  private final Places places;
  private final Runnable ask;
  private final AtomicBoolean wanted = new AtomicBoolean();

  /** Whether one is under way or resting. Used only on the loop. */
  private boolean busy;

  /** {@code ask} has every lane ping its streams. */
  public RollCall(Loop loop, Places places, Runnable ask) {
    this.loop = loop;
    this.places = places;
    this.ask = ask;
  }

  /** Has one begin as soon as it may. Any thread may call it. */
  public void request() {
    if (!wanted.getAndSet(true)) {
      loop.execute(this::begin);
    }
  }

  private void begin() {
    if (busy || !wanted.getAndSet(false)) {
      return;
    }
    busy = true;
    places.beginRollCall();
    ask.run();
    loop.schedule(LENGTH.toNanos(), this::end);
  }

  private void end() {
    boolean wasInVain = !places.endRollCall() && places.isTrulyFull();
    loop.schedule((wasInVain ? LONG_REST : REST).toNanos(), this::rested);
  }

  private void rested() {
    busy = false;
    if (wanted.get()) {
      begin();
    } else {
      places.noLongerFull();
    }
  }
}
