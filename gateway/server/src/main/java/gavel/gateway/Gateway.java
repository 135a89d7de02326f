package gavel.gateway;

import gavel.gateway.admission.AcceptBatches;
import gavel.gateway.admission.BidRates;
import gavel.gateway.admission.BodyRoom;
import gavel.gateway.admission.Capacity;
import gavel.gateway.admission.Client;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Inlet;
import gavel.gateway.admission.InputScheduler;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Newcomer;
import gavel.gateway.admission.Places;
import gavel.gateway.admission.Pressure;
import gavel.gateway.admission.RollCall;
import gavel.gateway.admission.SocketLimit;
import gavel.gateway.api.Api;
import gavel.gateway.auth.Tokens;
import gavel.gateway.config.Balancer;
import gavel.gateway.config.GatewayConfig;
import gavel.gateway.fanout.Fanout;
import gavel.gateway.fanout.LaneBalance;
import gavel.gateway.fanout.Upstream;
import gavel.gateway.session.Sessions;
import gavel.gateway.wire.Batch;
import gavel.gateway.wire.Streams;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.routing.Cell;
import gavel.routing.Router;
import gavel.transport.HttpHeads;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A running gateway: a listening socket, and the lanes among which its clients are dealt. */
public final class Gateway implements AutoCloseable {
  /** Bounds what one client adds to a lane's turn. */
  private static final int READ_BYTES = 16 << 10;

  private static final Duration SHED_GAP = Duration.ofMillis(5);
  private static final Duration LONGEST_SHED = Duration.ofMillis(Deadlines.LONGEST_SHED);

  private final Limits limits;
  private final Balancer balancer;
  private final Duration shedGrace;
  private final Runnable awaitDrain;
  private final @Nullable Supplier<SslContext> tls;
  private final Api api;
  private final EventLoopGroup loops;
  private final Map<EventExecutor, Lane> lanes = new HashMap<>();
  private final AtomicInteger connections = new AtomicInteger();
  private final WayIn wayIn;
  private final Places places;
  private final ClientMemory memory;
  private final Channel listener;
  private final InetSocketAddress address;

  private Gateway(GatewayConfig config, Timing timing) throws IOException {
    limits = config.limits();
    balancer = config.balancer();
    wayIn = new WayIn(balancer);
    places = new Places(limits.connections());
    awaitDrain = () -> timing.awaitDrain(config.balancer().draining());
    shedGrace = timing.shedGrace();
    tls = config.tls();
    var tokens = new Tokens(config.tokenSecrets(), config.providers(), timing.forTokens());
    Identity self = config.identity();
    memory = new ClientMemory(limits.clientBytes());
    var metrics = new Metrics(config, connections::get, this::capacity);
    var bodyRoom = new BodyRoom(limits.bufferedBodyBytes());
    var bidRates =
        new BidRates(limits.bidsPerSecond(), config.selfMade(), timing::nanosForBidRates);
    api = new Api(config, tokens, bidRates, memory);
    loops = timing.lanes(config.lanes());
    ClusterFinder.start(new NettyLoop(loops.next()), self, config.ledgers());
    long id = new SecureRandom().nextLong();
    var balance = new LaneBalance(config.lanes());
    for (EventExecutor executor : loops) {
      LaneBalance.Lane sweep = balance.of(lanes.size());
      var loop = new NettyLoop((EventLoop) executor);
      var lane =
          executor.submit(
              () -> {
                Loop requests = timing.forRequests(loop);
                var router =
                    new Router(
                        requests,
                        new NettyNetwork(loop, self),
                        config.ledgers(),
                        id,
                        Cell.named(config.cell()));
                var scheduler =
                    new InputScheduler(timing.forInput(loop), router.intake(), timing::ofSocket);
                scheduler.shutWhile(tokens.revocations()::isInDoubt);
                scheduler.fullWhile(places::isTrulyFull);
                router.setStarting(true);
                Api.Lane apiLane = api.lane(router, requests);
                Streams streams =
                    streams(timing.forStreams(loop), apiLane, scheduler, sweep, metrics);
                return new Lane(
                    limits, memory, bodyRoom, scheduler, apiLane, streams, metrics, wayIn);
              });
      if (!lane.awaitUninterruptibly().isSuccess()) {
        release();
        throw new IOException("cannot start: " + lane.cause().getMessage(), lane.cause());
      }
      lanes.put(executor, lane.getNow());
    }
    Runnable ask = () -> lanes.forEach((executor, lane) -> executor.execute(lane::callRoll));
    places.onFull(
        new RollCall(timing.forStreams(new NettyLoop(loops.next())), places, ask)::request);
    shareVisits();
    awaitLanes(Router::isLinking, timing.longestLinking());
    var first = lanes.entrySet().iterator().next();
    Api.Lane firstApi = first.getValue().api();
    TokenClock.start(
        timing.forTokenClock(new NettyLoop((EventLoop) first.getKey())),
        tokens,
        firstApi.router(),
        firstApi.loop());
    try {
      Access.read(tokens, firstApi.router(), firstApi.loop());
    } catch (IOException conflict) {
      release();
      throw conflict;
    }
    // An owner waits only for lanes that hold its lease, so no bid is read before they do.
    tellLanes(router -> router.setStarting(false));
    awaitLanes(router -> !router.leases().areAllHeld(), timing.longestLinking());
    var accepting = new AcceptBatches(tls != null, System::nanoTime);
    listener = listen(bootstrap(accepting), config.listen());
    if (balancer.checks() != null) {
      listen(CheckPort.bootstrap(loops, lanes, wayIn::checkedFrom), balancer.checks());
    }
    if (balancer.probes() != null) {
      listen(CheckPort.bootstrap(loops, lanes, _ -> {}), balancer.probes());
    }
    address = (InetSocketAddress) listener.localAddress();
    lanes.forEach(
        (executor, lane) -> executor.submit(() -> open(lane, accepting)).awaitUninterruptibly());
    wayIn.watch();
    Offers.start(
        lanes.values().iterator().next().api(), wayIn::isDraining, connections::get, this::offer);
  }

  private Streams streams(
      Loop loop, Api.Lane lane, Pressure input, LaneBalance.Lane sweep, Metrics metrics) {
    Router router = lane.router();
    var batch = new Batch();
    var fanout =
        new Fanout(
            loop,
            Upstream.of(router),
            batch,
            input,
            sweep,
            memory,
            limits.watches(),
            metrics.fanout);
    var sessions =
        new Sessions(loop, router, lane.tokens(), lane.bids(), fanout, limits, metrics.stream);
    return new Streams(loop, fanout, sessions, batch, limits, memory, metrics.stream);
  }

  private Channel listen(ServerBootstrap server, InetSocketAddress at) throws IOException {
    ChannelFuture bound = server.bind(at).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      tellLanes(Router::stopping);
      release();
      throw new IOException(
          "cannot listen on " + at + ": " + bound.cause().getMessage(), bound.cause());
    }
    return bound.channel();
  }

  /** A guest's lanes all ask for a lease once one has a bidder, who may next connect to any. */
  private void shareVisits() {
    List<Api.Lane> all = lanes.values().stream().map(Lane::api).toList();
    tellLanes(
        visited ->
            visited.shareVisitsWith(
                step ->
                    all.stream()
                        .filter(other -> !other.router().equals(visited))
                        .forEach(
                            other -> other.loop().execute(() -> step.accept(other.router())))));
  }

  /** Tells the lane's intake the way by which input comes. */
  private void open(Lane lane, AcceptBatches accepting) {
    Consumer<Runnable> whenRead = lane.scheduler()::afterReading;
    Loop door = new NettyLoop(listener.eventLoop());
    Loop loop = lane.api().loop();
    Consumer<Runnable> whenAcceptedAndRead =
        task ->
            door.execute(
                () ->
                    accepting.whenAccepted(door, () -> loop.execute(() -> whenRead.accept(task))));
    lane.api().router().intake().readsWith(whenRead);
    // With TLS, nobody can send a bid before they have been accepted.
    if (tls == null) {
      lane.api().router().intake().acceptsWith(whenAcceptedAndRead);
    }
  }

  /** Returns once the gateway is listening. */
  public static Gateway start(GatewayConfig config) throws IOException {
    return start(config, Timing.SYSTEM);
  }

  static Gateway start(GatewayConfig config, Timing timing) throws IOException {
    return new Gateway(config, timing);
  }

  private void awaitLanes(Predicate<Router> isWaiting, Duration longest) {
    long deadline = System.nanoTime() + longest.toNanos();
    lanes.forEach(
        (executor, lane) -> {
          var done = new CompletableFuture<Void>();
          executor.execute(() -> poll(lane.api(), isWaiting, deadline, done));
          done.join();
        });
  }

  private static void poll(
      Api.Lane lane, Predicate<Router> isWaiting, long deadline, CompletableFuture<Void> done) {
    if (isWaiting.test(lane.router()) && System.nanoTime() - deadline < 0) {
      lane.loop().schedule(5_000_000, () -> poll(lane, isWaiting, deadline, done));
    } else {
      done.complete(null);
    }
  }

  /** It waits, because a loop that is shutting down closes its links before it runs its queue. */
  private void tellLanes(Consumer<Router> notice) {
    lanes.forEach(
        (executor, lane) ->
            executor
                .submit(() -> notice.accept(lane.api().router()))
                .awaitUninterruptibly(1, TimeUnit.SECONDS));
  }

  private int capacity() {
    return lanes.values().stream().mapToInt(Lane::capacity).sum();
  }

  private int offer() {
    return lanes.values().stream().mapToInt(Lane::offer).sum();
  }

  long bodyBytesOfStaff() {
    return lanes.values().iterator().next().bodyRoom().staff().used();
  }

  long clientBytes() {
    return memory.used();
  }

  public InetSocketAddress address() {
    return address;
  }

  /**
   * Fails {@code /readyz} until the balancer has had time to notice. Then it stops listening, sheds
   * clients gradually as their bids are answered, and returns when done.
   */
  @Override
  public void close() {
    if (loops.isShuttingDown()) {
      return;
    }
    wayIn.drain();
    awaitDrain.run();
    listener.close().awaitUninterruptibly();
    Duration shedding =
        Collections.min(List.of(SHED_GAP.multipliedBy(connections.get()), LONGEST_SHED));
    lanes.forEach((executor, lane) -> executor.execute(() -> lane.shed(shedding.toNanos())));
    long deadline = System.nanoTime() + shedding.plus(shedGrace).toNanos();
    while (connections.get() > 0 && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(5_000_000);
    }
    tellLanes(Router::stopping);
    release();
  }

  private void release() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    api.close();
  }

  private ServerBootstrap bootstrap(AcceptBatches accepting) {
    return new ServerBootstrap()
        .group(loops)
        .channelFactory(Sockets.servers(loops))
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, AcceptBatches.BACKLOG)
        .handler(
            new ChannelInitializer<ServerChannel>() {
              @Override
              protected void initChannel(ServerChannel door) {
                door.pipeline()
                    .addLast(new SocketLimit(Capacity.MACHINE.sockets(limits.connections())));
                door.pipeline().addLast(accepting);
              }
            })
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(
            ChannelOption.RECVBUF_ALLOCATOR,
            new AdaptiveRecvByteBufAllocator(512, 2048, READ_BYTES).maxMessagesPerRead(1))
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                arrive(channel);
              }
            });
  }

  private static void oust(Channel channel) {
    HttpConnection http = channel.pipeline().get(HttpConnection.class);
    if (http == null) {
      channel.close();
    } else {
      http.ousted();
    }
  }

  /** A plain connection may hold a bid already, so only one with TLS can be kept waiting. */
  private void arrive(SocketChannel channel) {
    Lane lane = Objects.requireNonNull(lanes.get(channel.eventLoop()));
    if (tls == null) {
      admit(lane, channel);
    } else {
      channel
          .pipeline()
          .addLast(new Newcomer(lane.scheduler(), channel, () -> admit(lane, channel)));
    }
  }

  private Inlet admit(Lane lane, SocketChannel channel) {
    connections.incrementAndGet();
    Places.Place place =
        places.enter(
            Client.of(channel.remoteAddress().getAddress()),
            () -> channel.eventLoop().execute(() -> oust(channel)));
    channel
        .closeFuture()
        .addListener(
            _ -> {
              connections.decrementAndGet();
              place.leave();
            });
    var peer = new RemoteEnd(balancer, channel.remoteAddress());
    var http = new HttpConnection(lane, channel, place, peer);
    channel.pipeline().addLast("inlet", http.inlet);
    peer.listenOn(channel.pipeline());
    if (tls != null) {
      channel.pipeline().addLast("hello", http.hello);
      channel.pipeline().addLast("tls", tls.get().newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast("errand", http.errand)
        .addLast("shortcut", http.shortcut)
        .addLast("codec", new HttpServerCodec(HttpHeads.limits(), HttpConnection.MAX_EARLY_PARTS))
        .addLast("http", http);
    http.inlet.want(true);
    return http.inlet;
  }
}
