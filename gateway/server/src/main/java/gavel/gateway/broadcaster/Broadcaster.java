package gavel.gateway.broadcaster;

import gavel.gateway.Access;
import gavel.gateway.CheckPort;
import gavel.gateway.ClusterFinder;
import gavel.gateway.TokenClock;
import gavel.gateway.admission.RollCall;
import gavel.gateway.config.GatewayConfig;
import gavel.gateway.fanout.LaneBalance;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.routing.Cell;
import gavel.routing.Router;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.OpenSsl;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A running broadcaster. Closes wait for it only in the sales in which it invites bids. */
public final class Broadcaster implements AutoCloseable {
  private static final long SHED_MILLIS_A_STREAM = 5;

  private final Shared shared;
  private final EventLoopGroup loops;
  private final EventLoopGroup helloLoops;
  private final List<Lane> lanes = new ArrayList<>();
  private final Listener listener;
  private final InetSocketAddress address;

  private Broadcaster(GatewayConfig config, Port port, Function<NettyLoop, Loop> forRequests)
      throws IOException {
    address = port.address();
    shared = new Shared(config, () -> lanes.stream().mapToInt(Lane::capacity).sum());
    loops = Sockets.loops("lane", config.lanes());
    helloLoops = Sockets.loops("hellos", config.lanes());
    try {
      startLanes(config, forRequests);
      Lane first = lanes.getFirst();
      Runnable ask = () -> onEach(lane -> lane.streams.spread(RollCall.ASKING, Stream::callRoll));
      shared.places.onFull(new RollCall(first.loop, shared.places, ask)::request);
      TokenClock.start(first.loop, shared.tokens, first.router, first.api.loop());
      listener = call(first.loop, () -> new Listener(shared, lanes, port));
      Access.read(shared.tokens, first.router, first.api.loop());
      shared.starting = false;
      serveChecks(config.balancer().checks());
      serveChecks(config.balancer().probes());
      Membership.start(shared, lanes);
    } catch (IOException e) {
      release();
      port.close();
      throw e;
    }
  }

  /** Returns once it is serving the port, which it does even if no ledger answers. */
  public static Broadcaster start(GatewayConfig config, Port port) throws IOException {
    return start(config, port, lane -> lane);
  }

  /** For tests, which give each lane's router a clock of their own. */
  public static Broadcaster start(
      GatewayConfig config, Port port, Function<NettyLoop, Loop> forRequests) throws IOException {
    if (!OpenSsl.isAvailable()) {
      port.close();
      throw Port.needsLinux();
    }
    return new Broadcaster(config, port, forRequests);
  }

  public InetSocketAddress address() {
    return address;
  }

  /** What its clients make it hold, in estimated bytes. */
  public long clientBytes() {
    return shared.memory.used();
  }

  /**
   * Fails {@code /readyz} until the balancer has had time to notice. Then it stops listening, sends
   * the clients away a few at a time, and returns when they have gone.
   */
  @Override
  public void close() {
    if (loops.isShuttingDown()) {
      return;
    }
    shared.draining = true;
    try {
      Thread.sleep(shared.config.balancer().draining());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    lanes.getFirst().loop.eventLoop().submit(listener::close).awaitUninterruptibly();
    long millis = Math.min(SHED_MILLIS_A_STREAM * shared.sockets.get(), Deadlines.LONGEST_SHED);
    onEach(lane -> lane.shed(Duration.ofMillis(millis)));
    long deadline = System.nanoTime() + (millis + Deadlines.SHED_GRACE) * 1_000_000;
    while (shared.sockets.get() > 0 && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(5_000_000);
    }
    // It waits, because a loop that is shutting down closes its links before it runs its queue.
    lanes.forEach(
        lane ->
            lane.loop
                .eventLoop()
                .submit(lane.router::stopping)
                .awaitUninterruptibly(1, TimeUnit.SECONDS));
    release();
  }

  private void startLanes(GatewayConfig config, Function<NettyLoop, Loop> forRequests)
      throws IOException {
    Identity self = config.identity();
    ClusterFinder.start(new NettyLoop(loops.next()), self, config.ledgers());
    long id = new SecureRandom().nextLong();
    var balance = new LaneBalance(config.lanes());
    for (EventExecutor executor : loops) {
      var loop = new NettyLoop((EventLoop) executor);
      LaneBalance.Lane sweep = balance.of(lanes.size());
      Callable<Lane> make =
          () -> {
            var network = new NettyNetwork(loop, self);
            Loop requests = forRequests.apply(loop);
            var router =
                new Router(
                    requests, network, config.ledgers(), id, Cell.ofBroadcaster(config.cell()));
            return new Lane(
                shared,
                loop,
                new NettyLoop(helloLoops.next()),
                shared.api.lane(router, requests),
                sweep);
          };
      lanes.add(call(loop, make));
    }
  }

  private void serveChecks(@Nullable InetSocketAddress at) throws IOException {
    if (at == null) {
      return;
    }
    Map<EventExecutor, CheckPort.Checks> checks = new HashMap<>();
    lanes.forEach(lane -> checks.put(lane.loop.eventLoop(), lane.routes));
    var bound = CheckPort.bootstrap(loops, checks, _ -> {}).bind(at).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw Port.cannotListen(at, bound.cause());
    }
  }

  private void onEach(Consumer<Lane> task) {
    lanes.forEach(lane -> lane.loop.execute(() -> task.accept(lane)));
  }

  private static <T> T call(NettyLoop loop, Callable<T> task) throws IOException {
    var done = loop.eventLoop().submit(task).awaitUninterruptibly();
    if (!done.isSuccess()) {
      throw new IOException(done.cause().getMessage(), done.cause());
    }
    return done.getNow();
  }

  private void release() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    helloLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    shared.api.close();
  }
}
