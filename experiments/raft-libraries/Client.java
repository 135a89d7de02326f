import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Sends numbered commands to whichever node last said that it leads, and sends the unanswered ones
 * again when another says so. It has no timeout of its own, and polls without sleeping.
 */
final class Client {
  private static final long SECOND = 1_000_000_000;
  private static final int WINDOW = 32_768;

  /** Latencies in nanoseconds, sorted, and the longest time in which nothing was answered. */
  record Phase(long[] latencies, long longestGap) {
    double millis(double quantile) {
      return latencies[(int) Math.ceil(quantile * latencies.length) - 1] / 1e6;
    }
  }

  private record Line(SocketChannel socket, ByteBuffer in, ByteBuffer out) {}

  private final List<Line> lines = new ArrayList<>();
  private final SplittableRandom random;
  // Random bytes, so that no store gains by compressing them.
  private final byte[] filler = new byte[1 << 22];
  private int leader;
  private long term;
  private long created;
  private long sent;
  private long answered;
  private long answeredAt;

  Client(int firstPort, SplittableRandom random) throws IOException, InterruptedException {
    this.random = random;
    random.nextBytes(filler);
    for (int node = 0; node < Front.NODES; node++) {
      SocketChannel socket = connect(firstPort + node);
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      lines.add(
          new Line(socket, ByteBuffer.allocateDirect(4096), ByteBuffer.allocateDirect(1 << 18)));
    }
    answeredAt = System.nanoTime();
    for (created = 1; answered < created; ) {
      poll();
    }
  }

  private static SocketChannel connect(int port) throws IOException, InterruptedException {
    for (int tries = 0; ; tries++) {
      try {
        return SocketChannel.open(new InetSocketAddress("127.0.0.1", port));
      } catch (ConnectException e) {
        if (tries == 1000) {
          throw e;
        }
        Thread.sleep(20);
      }
    }
  }

  int leader() {
    return leader;
  }

  long term() {
    return term;
  }

  /** Open loop, with Poisson arrivals. Each command is timed from when it was due. */
  Phase pace(int rate, double seconds) throws IOException {
    LongStream.Builder latencies = LongStream.builder();
    Deque<Long> dues = new ArrayDeque<>();
    long longestGap = 0;
    long due = answeredAt = System.nanoTime();
    long end = due + (long) (seconds * SECOND);
    while (due < end || !dues.isEmpty()) {
      for (long now = System.nanoTime(); due <= now && due < end; created++) {
        dues.add(due);
        due += (long) (random.nextExponential() * SECOND / rate);
      }
      long before = answeredAt;
      poll();
      longestGap = Math.max(longestGap, answeredAt - before);
      while (dues.size() > created - answered) {
        latencies.add(answeredAt - dues.remove());
      }
    }
    return new Phase(latencies.build().sorted().toArray(), longestGap);
  }

  /** Closed loop. Returns the commands answered a second. */
  double saturate(double seconds) throws IOException {
    long before = answered;
    for (long end = System.nanoTime() + (long) (seconds * SECOND); System.nanoTime() < end; ) {
      created = answered + WINDOW;
      poll();
    }
    return (answered - before) / seconds;
  }

  private void poll() throws IOException {
    ByteBuffer out = lines.get(leader).out();
    for (; term > 0 && sent < created && out.remaining() >= Front.COMMAND_BYTES; sent++) {
      int from = (int) (sent * Front.COMMAND_BYTES % (filler.length - Front.COMMAND_BYTES));
      out.putLong(sent).put(filler, from, Front.COMMAND_BYTES - Long.BYTES);
    }
    for (int node = 0; node < Front.NODES; node++) {
      Line line = lines.get(node);
      if (line.socket().isOpen()) {
        try {
          exchange(node, line);
        } catch (IOException killed) {
          line.socket().close();
        }
      }
    }
    if (System.nanoTime() - answeredAt > 20 * SECOND) {
      throw new IOException("nothing was answered for 20 s: no leader, or a command was lost");
    }
  }

  private void exchange(int node, Line line) throws IOException {
    if (line.out().position() > 0) {
      line.socket().write(line.out().flip());
      line.out().compact();
    }
    line.socket().read(line.in());
    for (line.in().flip(); line.in().remaining() >= Long.BYTES; ) {
      long word = line.in().getLong();
      if (-word > term) {
        term = -word;
        leader = node;
        sent = answered;
      } else if (word > answered) {
        answered = word;
        answeredAt = System.nanoTime();
      }
    }
    line.in().compact();
  }
}
