package gavel.gateway.broadcaster;

import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Answers a lane's TLS hellos on a thread of their own. The key exchange is about half of what a
 * page's arrival costs, and needs nothing of the lane's. See journal/a-pages-return.md.
 */
final class Hellos {
  /** Each batch wakes both threads, so one is worth a few milliseconds of work. */
  static final int BATCH = 16;

  /** Keeps the thread busy through a lane's turn. More would only go stale. */
  static final int MOST_OUT = 4 * BATCH;

  /** What a client has sent before TLS has said anything to it, and what came of that. */
  static final class Hello {
    private final Consumer<Hello> then;
    private byte[] bytes;

    /** Null before its first part is opened. It is the thread's while the hello is out. */
    @Nullable Tls tls;

    boolean goesOn;

    /** Its client has gone, so no work is done that has yet to begin. */
    volatile boolean isWithdrawn;

    Hello(@Nullable Tls tls, byte[] input, Consumer<Hello> then) {
      this.tls = tls;
      this.then = then;
      bytes = input;
    }

    /** Empty if more of the hello is needed. */
    byte[] reply() {
      return bytes;
    }
  }

  private final Executor lane;
  private final Executor thread;
  private final Supplier<SslContext> certificates;
  private final Runnable onRoom;

  // Used only on the thread.
  private final Bytes input = new Bytes();
  private final Bytes plain = new Bytes();
  private final Bytes sealed = new Bytes();

  private List<Hello> gathered = new ArrayList<>();
  private int out;

  Hellos(Executor lane, Executor thread, Supplier<SslContext> certificates, Runnable onRoom) {
    this.lane = lane;
    this.thread = thread;
    this.certificates = certificates;
    this.onRoom = onRoom;
  }

  boolean hasRoom() {
    return out < MOST_OUT;
  }

  /** Its consumer is called on the lane, once it has been answered or passed over. */
  void add(Hello hello) {
    out++;
    gathered.add(hello);
    if (gathered.size() == BATCH) {
      flush();
    }
  }

  /** Call after adding some. */
  void flush() {
    if (!gathered.isEmpty()) {
      List<Hello> batch = gathered;
      gathered = new ArrayList<>();
      thread.execute(
          () -> {
            batch.forEach(this::answer);
            lane.execute(() -> answered(batch));
          });
    }
  }

  private void answer(Hello hello) {
    try {
      if (!hello.isWithdrawn) {
        input.add(hello.bytes);
        hello.tls = hello.tls == null ? new Tls(certificates.get()) : hello.tls;
        // There is no key yet, so nothing plain can come of it.
        hello.goesOn = hello.tls.open(input, plain, sealed);
      }
    } catch (SSLException | RuntimeException bug) {
      LoggerFactory.getLogger(Hellos.class).error("dropped a client after an error", bug);
    }
    hello.bytes = sealed.copy();
    input.clear();
    sealed.clear();
  }

  private void answered(List<Hello> batch) {
    out -= batch.size();
    batch.forEach(hello -> hello.then.accept(hello));
    onRoom.run();
  }
}
