package gavel.gateway;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.transport.NettyLoop;
import gavel.transport.SocketTimes;
import gavel.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.time.InstantSource;

/** A gateway's clocks and timers. They are the system's, unless a test replaces them. */
interface Timing {
  Timing SYSTEM = new Timing() {};

  /** The lanes' threads, whose own timers serve links, TLS and HTTP connections. */
  default EventLoopGroup lanes(int count) {
    return Sockets.loops("lane", count);
  }

  /** A lane as its router and its HTTP routes see it. */
  default Loop forRequests(NettyLoop lane) {
    return lane;
  }

  /** A lane as its streams see it. */
  default Loop forStreams(NettyLoop lane) {
    return lane;
  }

  /** A lane as its scheduler sees it. */
  default Loop forInput(NettyLoop lane) {
    return lane;
  }

  /** A lane as the check on the tokens' clock sees it. */
  default Loop forTokenClock(NettyLoop lane) {
    return lane;
  }

  default SocketTimes ofSocket(Channel channel) {
    return SocketTimes.of(channel);
  }

  default long nanosForBidRates() {
    return System.nanoTime();
  }

  default InstantSource forTokens() {
    return InstantSource.system();
  }

  /**
   * A gateway listens after this long, even if some ledger node has neither answered nor refused.
   */
  default Duration longestLinking() {
    return Duration.ofSeconds(3);
  }

  /** Blocks while a stopping gateway goes on serving. */
  default void awaitDrain(Duration draining) {
    try {
      Thread.sleep(draining);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  default Duration shedGrace() {
    return Duration.ofMillis(Deadlines.SHED_GRACE);
  }
}
