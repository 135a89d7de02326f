import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * What is the same in every node: the client's socket, the batching, and the state machine.
 *
 * <p>Commands are numbered, and the state is how many have been applied with none missing. So a
 * log that lost an acknowledged command would never acknowledge another. The node sends the client
 * that count, or minus its term when it starts to lead.
 */
final class Front {
  static final int NODES = 3;
  static final int COMMAND_BYTES = 100;
  static final int ELECTION_MILLIS = 350;

  // Batches form as they do in the ledger's Owner.
  private static final int BATCH_BYTES = COMMAND_BYTES * Integer.getInteger("batch", 512);
  private static final int PIPELINE = Integer.getInteger("pipeline", 3);
  private static final int MAX_IN_FLIGHT = 32;

  final int self;
  final Path folder;
  private final int firstPort;
  private final Socket client;
  private final DataOutputStream answers;
  private final ByteBuffer waiting = ByteBuffer.allocate(32 << 20).flip();
  private Consumer<byte[]> log = _ -> {};
  private boolean leads;
  private int inFlight;
  private long count;

  /** Takes the node's number, the first port and its data folder, and waits for the client. */
  Front(String[] args) throws IOException {
    self = Integer.parseInt(args[0]);
    firstPort = Integer.parseInt(args[1]);
    folder = Path.of(args[2]);
    try (var server = new ServerSocket(firstPort + self, 1, InetAddress.getLoopbackAddress())) {
      client = server.accept();
    }
    client.setTcpNoDelay(true);
    answers = new DataOutputStream(client.getOutputStream());
  }

  int raftPort(int node) {
    return firstPort + NODES + node;
  }

  /** Hands batches to {@code log}, which must not block, until the client goes. */
  void serve(Consumer<byte[]> log) throws IOException {
    synchronized (this) {
      this.log = log;
    }
    byte[] bytes = new byte[1 << 18];
    try {
      for (int size; (size = client.getInputStream().read(bytes)) > 0; ) {
        received(bytes, size);
      }
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private synchronized void received(byte[] bytes, int size) {
    if (waiting.capacity() - waiting.limit() < size || !waiting.hasRemaining()) {
      waiting.compact().flip();
    }
    int end = waiting.limit();
    waiting.limit(end + size).put(end, bytes, 0, size);
    propose();
  }

  private void propose() {
    while (waiting.remaining() >= COMMAND_BYTES
        && inFlight < (waiting.remaining() >= BATCH_BYTES ? MAX_IN_FLIGHT : PIPELINE)) {
      int whole = waiting.remaining() - waiting.remaining() % COMMAND_BYTES;
      byte[] batch = new byte[Math.min(BATCH_BYTES, whole)];
      waiting.get(batch);
      if (leads) {
        inFlight++;
        log.accept(batch);
      }
    }
  }

  synchronized void apply(ByteBuffer batch) {
    for (int at = batch.position(); at < batch.limit(); at += COMMAND_BYTES) {
      if (batch.getLong(at) == count) {
        count++;
      }
    }
    if (leads) {
      tell(count);
      inFlight = Math.max(0, inFlight - 1);
      propose();
    }
  }

  synchronized void lead(long term) {
    leads = true;
    inFlight = 0;
    tell(-term);
  }

  synchronized void follow() {
    leads = false;
    inFlight = 0;
    propose();
  }

  synchronized long snapshot() {
    return count;
  }

  synchronized void install(long snapshot) {
    count = snapshot;
  }

  private void tell(long word) {
    try {
      answers.writeLong(word);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
