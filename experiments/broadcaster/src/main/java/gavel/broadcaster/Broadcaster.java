package gavel.broadcaster;

import gavel.gateway.ClusterFinder;
import gavel.gateway.TokenClock;
import gavel.gateway.admission.Limits;
import gavel.gateway.auth.IdsCheck;
import gavel.gateway.auth.Tokens;
import gavel.ports.Deadlines;
import gavel.routing.Cell;
import gavel.routing.Router;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** A running broadcaster. It takes no bids and so holds no lease: no close ever waits for it. */
public final class Broadcaster implements AutoCloseable {
  /**
   * Everything that a broadcaster needs to start.
   *
   * @param ledgers host:port of some ledger nodes, from which the rest are learnt
   * @param certificates asked for each new connection
   */
  public record Config(
      Identity self,
      Cell cell,
      InetSocketAddress listen,
      List<String> ledgers,
      Tokens tokens,
      Supplier<SslContext> certificates,
      Limits limits) {}

  private static final long KEY_REVIEW_MILLIS = 10_000;
  private static final long DIRECTORY_TIMEOUT_MILLIS = 5_000;
  private static final long SHED_MILLIS_A_STREAM = 5;
  private static final Duration SHED_GRACE = Duration.ofSeconds(2);

  private final EventLoopGroup loops = Sockets.loops("broadcaster", 1);
  private final NettyLoop loop = new NettyLoop(loops.next());
  private final Lane lane;
  private final InetSocketAddress address;

  /** Returns once it is listening, which it does even if no ledger answers. */
  public Broadcaster(Config config) throws IOException {
    try {
      if (!Epoll.isAvailable() || !OpenSsl.isAvailable()) {
        throw new IOException("a broadcaster needs Linux, on x86-64 or Arm; run a gateway instead");
      }
      ClusterFinder.start(loop, config.self(), config.ledgers());
      lane = onLoop(() -> newLane(config));
      readAccess(config.tokens());
      address = onLoop(() -> lane.listener.listen(config.listen()));
    } catch (IOException e) {
      release();
      throw e;
    }
  }

  public InetSocketAddress address() {
    return address;
  }

  /** Stops listening, sends the clients away a few at a time, and returns when they have gone. */
  @Override
  public void close() throws IOException {
    Duration shedding =
        onLoop(
            () -> {
              lane.listener.close();
              long millis = SHED_MILLIS_A_STREAM * lane.streams.size();
              var over = Duration.ofMillis(Math.min(millis, Deadlines.LONGEST_SHED));
              lane.streams.spread(over, Stream::shed);
              return over;
            });
    long deadline = System.nanoTime() + shedding.plus(SHED_GRACE).toNanos();
    while (onLoop(lane.listener::openSockets) > 0 && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(20_000_000);
    }
    release();
  }

  private Lane newLane(Config config) {
    var network = new NettyNetwork(loop, config.self());
    long id = new SecureRandom().nextLong();
    var router = new Router(loop, network, config.ledgers(), id, config.cell());
    // Owners give no lease to a lane that is starting, and do not count it as a way in for bids.
    router.setStarting(true);
    return new Lane(loop, router, config.tokens(), config.certificates(), config.limits());
  }

  private void readAccess(Tokens tokens) throws IOException {
    TokenClock.start(loop, tokens, lane.router, loop);
    loop.execute(() -> loop.every(KEY_REVIEW_MILLIS, tokens::refreshKeys));
    CompletableFuture<Void> revocationsRead = tokens.revocations().follow(lane.router, loop);
    String conflict =
        IdsCheck.start(tokens, lane.router::ask, loop)
            .thenCombine(revocationsRead, (found, _) -> found)
            .completeOnTimeout("", DIRECTORY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .join();
    if (!conflict.isEmpty()) {
      throw new IOException(conflict);
    }
  }

  private <T> T onLoop(Callable<T> task) throws IOException {
    var done = loop.eventLoop().submit(task).awaitUninterruptibly();
    if (!done.isSuccess()) {
      throw new IOException(done.cause().getMessage(), done.cause());
    }
    return done.getNow();
  }

  private void release() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
