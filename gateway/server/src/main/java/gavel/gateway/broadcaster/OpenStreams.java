package gavel.gateway.broadcaster;

import gavel.gateway.admission.Client;
import gavel.gateway.admission.Places;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** Keeps the streams, and checks a few at each tick, so that there is no timer for each. */
final class OpenStreams {
  static final int CHECKS_A_TIMEOUT = 12;

  private static final long TICK_MILLIS = 50;

  private final Lane lane;

  /** The one checked longest ago comes first. */
  private final SequencedSet<Stream> streams = new LinkedHashSet<>();

  private double checksOwed;
  private long revocationsTold;

  OpenStreams(Lane lane) {
    this.lane = lane;
    lane.loop.every(TICK_MILLIS, this::tick);
  }

  Stream open(ClientSocket socket, Places.Place place, Client network) {
    var stream = new Stream(lane, socket, place, network);
    streams.add(stream);
    lane.shared.metrics.stream.streams.inc();
    return stream;
  }

  void closed(Stream stream) {
    streams.remove(stream);
    lane.shared.metrics.stream.streams.dec();
  }

  /** Acts on all, a few at a time. */
  void spread(Duration over, Consumer<Stream> action) {
    List<Stream> all = List.copyOf(streams);
    for (int i = 0; i < all.size(); i++) {
      Stream stream = all.get(i);
      lane.loop.schedule(over.toNanos() / all.size() * i, () -> action.accept(stream));
    }
  }

  private void tick() {
    lane.fanout.evictIfOverdrawn(streams);
    long revocations = lane.sessions.revocationsVersion();
    if (revocations != revocationsTold) {
      revocationsTold = revocations;
      List.copyOf(streams).forEach(stream -> stream.session.tellIfRevoked());
    }
    long ticksATimeout = lane.limits.idleTimeout().toMillis() / TICK_MILLIS;
    checksOwed += (double) streams.size() * CHECKS_A_TIMEOUT / ticksATimeout;
    for (; checksOwed >= 1 && !streams.isEmpty(); checksOwed--) {
      Stream stream = streams.getFirst();
      streams.addLast(stream);
      stream.check();
    }
  }
}
