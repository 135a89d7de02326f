package gavel.transport;

import gavel.ports.Loop;
import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** A {@link Loop} on one Netty event loop. Only tests extend it, to replace its clocks. */
public class NettyLoop implements Loop {
  /** The exit status after an uncaught exception: EX_SOFTWARE. */
  private static final int BROKEN = 70;

  /** Processes on one machine share its clock, and should not all wake at once. */
  private static final long PHASE = System.nanoTime();

  private final EventLoop eventLoop;
  private final Consumer<Throwable> onFailure;

  /** A loop on which an uncaught exception stops the process, since its state is then in doubt. */
  public NettyLoop(EventLoop eventLoop) {
    this(eventLoop, NettyLoop::halt);
  }

  /** A loop that reports uncaught exceptions instead, for tests that share a process. */
  public NettyLoop(EventLoop eventLoop, Consumer<Throwable> onFailure) {
    this.eventLoop = eventLoop;
    this.onFailure = onFailure;
  }

  public EventLoop eventLoop() {
    return eventLoop;
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long phase() {
    return PHASE;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> run(task));
    } catch (RejectedExecutionException e) {
      dropIfStopping(e);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    try {
      eventLoop.schedule(() -> run(task), delayNanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      dropIfStopping(e);
    }
  }

  /** Runs a task now. Netty would log its exception and carry on. */
  void run(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      fail(failure);
    }
  }

  void fail(Throwable failure) {
    onFailure.accept(failure);
  }

  private void dropIfStopping(RejectedExecutionException e) {
    if (!eventLoop.isShuttingDown()) {
      throw e;
    }
  }

  private static void halt(Throwable failure) {
    try {
      LoggerFactory.getLogger(NettyLoop.class).error("Stopping after an internal error", failure);
    } finally {
      // Not exit(): shutdown hooks could wait for this loop, or save its broken state.
      Runtime.getRuntime().halt(BROKEN);
    }
  }
}
