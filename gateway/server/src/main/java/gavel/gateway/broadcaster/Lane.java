package gavel.gateway.broadcaster;

import gavel.gateway.admission.Limits;
import gavel.gateway.api.Api;
import gavel.gateway.fanout.Fanout;
import gavel.gateway.fanout.LaneBalance;
import gavel.gateway.fanout.Upstream;
import gavel.gateway.session.OpenStreams;
import gavel.gateway.session.Sessions;
import gavel.ports.Loop;
import gavel.routing.Router;
import gavel.transport.NettyLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** One thread's share of the clients. Made and used only on that thread. */
final class Lane {
  final Shared shared;
  final NettyLoop loop;
  final Router router;
  final Limits limits;
  final Buffers buffers = new Buffers();
  final Input input;
  final Fanout fanout;
  final Sessions sessions;
  final OpenStreams<Stream> streams;
  final Arrivals arrivals;
  final Routes routes;
  final Api.Lane api;
  final StreamReads reads;
  final Moves moves = new Moves(this);

  /** Its part of {@link Shared#sockets}. For any thread. */
  final AtomicInteger sockets = new AtomicInteger();

  private boolean stopping;

  Lane(Shared shared, NettyLoop loop, Loop forHellos, Api.Lane api, LaneBalance.Lane sweep) {
    this.shared = shared;
    this.loop = loop;
    this.api = api;
    router = api.router();
    limits = shared.limits;
    input = new Input(shared, loop, forHellos, api, this::isSweepBehind);
    fanout =
        new Fanout(
            loop,
            Upstream.of(router),
            buffers,
            input,
            sweep,
            shared.memory,
            limits.watches(),
            shared.metrics.fanout);
    reads = new StreamReads(api, shared);
    sessions =
        new Sessions(
            loop, router, shared.tokens, api.bids(), fanout, limits, shared.metrics.stream);
    streams = new OpenStreams<>(sessions);
    arrivals = new Arrivals(this);
    routes = new Routes(this);
  }

  /** How many watchers it can keep up to date. For any thread. */
  int capacity() {
    return fanout.capacity();
  }

  /** Counts a socket that has been dealt to it, or with -1 one that has closed. For any thread. */
  void count(int more) {
    sockets.addAndGet(more);
    shared.sockets.addAndGet(more);
  }

  private boolean isSweepBehind() {
    return fanout.isBehind();
  }

  boolean isStopping() {
    return stopping;
  }

  /** Sends every client away, a few at a time. */
  void shed(Duration over) {
    stopping = true;
    arrivals.closeAll();
    streams.spread(over, Stream::shed);
  }

  IoRegistration register(EpollIoHandle handle, EpollIoOps events) {
    // On the loop's own thread, that is done at once.
    IoRegistration registration = ((IoEventLoop) loop.eventLoop()).register(handle).resultNow();
    registration.submit(events);
    return registration;
  }
}
