package gavel.broadcaster;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Places;
import gavel.gateway.admission.RollCall;
import gavel.gateway.auth.Tokens;
import gavel.gateway.fanout.Fanout;
import gavel.gateway.fanout.LaneBalance;
import gavel.gateway.fanout.Upstream;
import gavel.gateway.metrics.FanoutMetrics;
import gavel.gateway.metrics.StreamMetrics;
import gavel.gateway.session.Sessions;
import gavel.routing.Router;
import gavel.transport.NettyLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Supplier;

/** What the broadcaster's one thread holds. Made and used only on that thread. */
final class Lane {
  final NettyLoop loop;
  final Router router;
  final Supplier<SslContext> certificates;
  final Limits limits;
  final ClientMemory memory;
  final Places places;
  final Buffers buffers = new Buffers();
  final Input input;
  final Fanout fanout;
  final Sessions sessions;
  final OpenStreams streams;
  final Listener listener;

  Lane(
      NettyLoop loop,
      Router router,
      Tokens tokens,
      Supplier<SslContext> certificates,
      Limits limits) {
    this.loop = loop;
    this.router = router;
    this.certificates = certificates;
    this.limits = limits;
    memory = new ClientMemory(limits.clientBytes());
    places = new Places(limits.connections());
    input = new Input(loop);
    var metrics = new PrometheusRegistry();
    fanout =
        new Fanout(
            loop,
            Upstream.of(router),
            buffers,
            input,
            new LaneBalance(1).of(0),
            memory,
            limits.watches(),
            new FanoutMetrics(metrics));
    sessions = new Sessions(loop, router, tokens, null, fanout, limits, new StreamMetrics(metrics));
    streams = new OpenStreams(this);
    listener = new Listener(this);
    places.onFull(
        new RollCall(loop, places, () -> streams.spread(RollCall.ASKING, Stream::callRoll))
            ::request);
  }

  IoRegistration register(EpollIoHandle handle, EpollIoOps events) {
    // On the loop's own thread, that is done at once.
    IoRegistration registration = ((IoEventLoop) loop.eventLoop()).register(handle).resultNow();
    registration.submit(events);
    return registration;
  }
}
