package gavel.gateway.session;

import gavel.gateway.fanout.Fanout;
import gavel.ports.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** Keeps a lane's streams, and checks a few at each tick, so that there is no timer for each. */
public final class OpenStreams<S extends OpenStreams.Stream> {
  /** One client's WebSocket. */
  public interface Stream extends Fanout.Evictable {
    Session session();

    /** Called {@link Idleness#CHECKS_A_TIMEOUT} times in each idle timeout. */
    void check();
  }

  private static final long TICK_MILLIS = 50;

  private final Sessions lane;
  private final Loop loop;

  /** The one checked longest ago comes first. */
  private final SequencedSet<S> streams = new LinkedHashSet<>();

  private double checksOwed;
  private long revocationsTold;

  public OpenStreams(Sessions lane) {
    this.lane = lane;
    loop = lane.loop;
    loop.every(TICK_MILLIS, this::tick);
  }

  public void add(S stream) {
    streams.add(stream);
    lane.metrics.streams.inc();
  }

  public void remove(S stream) {
    streams.remove(stream);
    lane.metrics.streams.dec();
  }

  /** The action may close them. */
  public void forEachSession(Consumer<Session> action) {
    List.copyOf(streams).forEach(stream -> action.accept(stream.session()));
  }

  /** Acts on all, a few at a time. */
  public void spread(Duration over, Consumer<S> action) {
    List<S> all = List.copyOf(streams);
    for (int i = 0; i < all.size(); i++) {
      S stream = all.get(i);
      loop.schedule(over.toNanos() / all.size() * i, () -> action.accept(stream));
    }
  }

  private void tick() {
    lane.fanout.evictIfOverdrawn(streams);
    long revocations = lane.tokens.revocations().version();
    if (revocations != revocationsTold) {
      revocationsTold = revocations;
      forEachSession(Session::tellIfRevoked);
    }
    double timeouts = (double) TICK_MILLIS / lane.limits.idleTimeout().toMillis();
    checksOwed += streams.size() * Idleness.CHECKS_A_TIMEOUT * timeouts;
    for (; checksOwed >= 1 && !streams.isEmpty(); checksOwed--) {
      S stream = streams.getFirst();
      streams.addLast(stream);
      stream.check();
    }
  }
}
