package gavel.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import gavel.ports.Loop;
import gavel.transport.NettyLoop;
import gavel.transport.SocketTimes;
import gavel.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Nothing in the gateway times out or expires until the test says so. Streams, requests and sockets
 * each have a clock, so that one can time out alone. Short waits that only put work off, such as an
 * audience's rest or a throttle, take real time.
 */
final class ScriptedTiming implements Timing {
  /** A wait of this length or more is taken for a timeout. */
  private static final long TIMEOUT_NANOS = 1_000_000_000;

  private record Timer(long due, EventLoop lane, Runnable task) {}

  /** Completing it ends a drain. */
  final CompletableFuture<Void> drained = new CompletableFuture<>();

  private final Instant start = Instant.ofEpochMilli(System.currentTimeMillis());
  private final MockTicker streams = Ticker.newMockTicker();
  private final MockTicker requests = Ticker.newMockTicker();
  private final MockTicker sockets = Ticker.newMockTicker();
  private final Queue<Timer> streamTimers =
      new PriorityBlockingQueue<>(1, Comparator.comparingLong(Timer::due));
  private final AtomicLong inputNanos = new AtomicLong();
  private final AtomicLong suspendedMillis = new AtomicLong();
  private final AtomicLong steppedMillis = new AtomicLong();
  private volatile CompletableFuture<Boolean> turnstileOpen =
      CompletableFuture.completedFuture(true);

  /** From now on each rank has time for one more read, and the rest of its input must wait. */
  void shutTurnstile() {
    turnstileOpen = new CompletableFuture<>();
  }

  void openTurnstileAfter(Duration wait) {
    inputNanos.addAndGet(wait.toNanos());
    turnstileOpen.complete(true);
  }

  /** Ages tokens, and returns once the streams' timers that fall due have run. */
  void passForStreams(Duration time) {
    long end = streams.nanoTime() + time.toNanos();
    while (!streamTimers.isEmpty() && streamTimers.element().due() <= end) {
      Timer timer = streamTimers.remove();
      streams.advance(Math.max(0, timer.due() - streams.nanoTime()), NANOSECONDS);
      timer.lane().submit(timer.task()).syncUninterruptibly();
    }
    streams.advance(end - streams.nanoTime(), NANOSECONDS);
  }

  /** The router acts on this at its next tick. */
  void passForRequests(Duration time) {
    requests.advance(time.toNanos(), NANOSECONDS);
  }

  /** Links and HTTP connections act on this when their lane next wakes. */
  void passForSockets(Duration time) {
    sockets.advance(time.toNanos(), NANOSECONDS);
  }

  /** Moves only the requests' wall clock, as a suspend of the machine does. */
  void suspend(Duration time) {
    suspendedMillis.addAndGet(time.toMillis());
  }

  /** Moves only the wall clock that tokens go by. */
  void stepClock(Duration time) {
    steppedMillis.addAndGet(time.toMillis());
  }

  Instant now() {
    return start.plusNanos(streams.nanoTime()).plusMillis(steppedMillis.get());
  }

  @Override
  public EventLoopGroup lanes(int count) {
    return Sockets.loops("lane", count, sockets);
  }

  @Override
  public Loop forRequests(NettyLoop lane) {
    return new NettyLoop(lane.eventLoop()) {
      @Override
      public long nanos() {
        return requests.nanoTime();
      }

      @Override
      public long wallMillis() {
        return start.toEpochMilli() + suspendedMillis.get();
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        inRealTime(lane, delayNanos, task);
      }
    };
  }

  @Override
  public Loop forInput(NettyLoop lane) {
    return new NettyLoop(lane.eventLoop()) {
      @Override
      public long nanos() {
        return inputNanos.addAndGet(turnstileOpen.isDone() ? 0 : MILLISECONDS.toNanos(10));
      }

      @Override
      public void execute(Runnable task) {
        var _ = turnstileOpen.thenRun(() -> lane.execute(() -> runIfOpen(task)));
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        inRealTime(lane, delayNanos, () -> runIfOpen(task));
      }

      // A turn whose end was planned before the turnstile shut must not end after it.
      private void runIfOpen(Runnable task) {
        if (turnstileOpen.isDone()) {
          task.run();
        } else {
          execute(task);
        }
      }
    };
  }

  @Override
  public Loop forStreams(NettyLoop lane) {
    return new NettyLoop(lane.eventLoop()) {
      @Override
      public long wallMillis() {
        return now().toEpochMilli();
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        if (delayNanos < TIMEOUT_NANOS) {
          inRealTime(lane, delayNanos, task);
        } else {
          hold(delayNanos, task);
        }
      }

      // Idleness is counted in these ticks.
      @Override
      public void every(long periodMillis, Runnable task) {
        hold(
            MILLISECONDS.toNanos(periodMillis),
            () -> {
              every(periodMillis, task);
              task.run();
            });
      }

      @Override
      public void steadily(long periodMillis, Runnable task) {
        every(periodMillis, task);
      }

      private void hold(long delayNanos, Runnable task) {
        streamTimers.add(new Timer(streams.nanoTime() + delayNanos, eventLoop(), task));
      }
    };
  }

  @Override
  public Loop forTokenClock(NettyLoop lane) {
    return new NettyLoop(lane.eventLoop()) {
      @Override
      public long nanos() {
        return 0;
      }

      @Override
      public long wallMillis() {
        return steppedMillis.get();
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        inRealTime(lane, delayNanos, task);
      }
    };
  }

  @Override
  public SocketTimes ofSocket(Channel channel) {
    return SocketTimes.UNKNOWN;
  }

  @Override
  public long nanosForBidRates() {
    return streams.nanoTime();
  }

  @Override
  public InstantSource forTokens() {
    return this::now;
  }

  @Override
  public Duration longestLinking() {
    return Duration.ofMinutes(1);
  }

  @Override
  public Duration shedGrace() {
    return Duration.ofMinutes(1);
  }

  @Override
  public void awaitDrain(Duration draining) {
    if (draining.isPositive()) {
      drained.join();
    }
  }

  private static void inRealTime(NettyLoop lane, long delayNanos, Runnable task) {
    if (delayNanos == 0) {
      lane.schedule(0, task);
    } else {
      CompletableFuture.delayedExecutor(delayNanos, NANOSECONDS, lane::execute).execute(task);
    }
  }
}
