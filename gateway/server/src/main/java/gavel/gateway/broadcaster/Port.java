package gavel.gateway.broadcaster;

import gavel.gateway.admission.Capacity;
import gavel.gateway.admission.Limits;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.NativeInetAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A broadcaster's listening socket, which opens before anything else starts. A page that dials
 * meanwhile then has a place in line, where it would be refused and dial again. Linux holds only a
 * few thousand for a listener, so a thread accepts them until a lane takes over.
 */
public final class Port implements AutoCloseable {
  record Accepted(int descriptor, InetSocketAddress peer) {}

  private static final int BACKLOG = 65_535;
  private static final long POLL_NANOS = 20_000_000;

  // From <netinet/tcp.h>. Accepted sockets inherit the listener's options.
  private static final int TCP = 6;
  private static final int TCP_QUICKACK = 12;
  private static final int TCP_USER_TIMEOUT = 18;
  private static final int TCP_NOTSENT_LOWAT = 25;

  /** The kernel cannot merge states, so whatever it holds for a slow reader is out of date. */
  private static final int UNSENT_BYTES = 16 << 10;

  final Socket socket = Socket.newSocketStream();

  private final Queue<Accepted> early = new ArrayDeque<>();

  /** Netty puts a peer's address here, after its length. */
  private final byte[] peer = new byte[26];

  private boolean isTakenOver;

  private Port() {}

  public static Port open(InetSocketAddress at, Limits limits) throws IOException {
    if (!Epoll.isAvailable()) {
      throw needsLinux();
    }
    var port = new Port();
    try {
      port.listen(at, limits);
    } catch (IOException e) {
      port.close();
      throw cannotListen(at, e);
    }
    int most = Capacity.MACHINE.sockets(limits.connections());
    Thread.ofPlatform()
        .name("port")
        .daemon()
        .start(
            () -> {
              while (port.acceptEarly(most)) {
                LockSupport.parkNanos(POLL_NANOS);
              }
            });
    return port;
  }

  static IOException needsLinux() {
    return new IOException("a broadcaster needs Linux, on x86-64 or Arm; run a gateway instead");
  }

  static IOException cannotListen(InetSocketAddress at, Throwable cause) {
    return new IOException("cannot listen on " + at + ": " + cause.getMessage(), cause);
  }

  /** Linux frees the descriptor even if it reports an error. */
  static void closeQuietly(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(Port.class).debug("a socket closed with an error", e);
    }
  }

  /**
   * Linux acknowledges each of a new connection's first packets by itself. After this the
   * acknowledgement goes with the answer, until one takes over 40 ms.
   */
  static void delayAcks(Socket socket) throws IOException {
    socket.setIntOpt(TCP, TCP_QUICKACK, 0);
  }

  public InetSocketAddress address() {
    return socket.localAddress();
  }

  /** The connection that has waited longest, if any waits. The first call ends the thread. */
  synchronized @Nullable Accepted next() throws IOException {
    isTakenOver = true;
    return early.isEmpty() ? accept() : early.remove();
  }

  @Override
  public synchronized void close() {
    isTakenOver = true;
    closeQuietly(socket);
    while (!early.isEmpty()) {
      closeQuietly(new Socket(early.remove().descriptor()));
    }
  }

  private void listen(InetSocketAddress at, Limits limits) throws IOException {
    socket.setReuseAddress(true);
    socket.setTcpNoDelay(true);
    socket.setIntOpt(TCP, TCP_NOTSENT_LOWAT, UNSENT_BYTES);
    socket.setIntOpt(TCP, TCP_USER_TIMEOUT, Math.toIntExact(limits.idleTimeout().toMillis()));
    socket.bind(at);
    socket.listen(BACKLOG);
    delayAcks(socket);
  }

  /** Returns whether to go on. */
  private synchronized boolean acceptEarly(int most) {
    try {
      for (Accepted next; !isTakenOver && early.size() < most && (next = accept()) != null; ) {
        early.add(next);
      }
      return !isTakenOver;
    } catch (IOException _) {
      // The rest wait in the kernel, and the lane will report the cause if it lasts.
      return false;
    }
  }

  private @Nullable Accepted accept() throws IOException {
    int descriptor = socket.isOpen() ? socket.accept(peer) : -1;
    return descriptor < 0
        ? null
        : new Accepted(descriptor, NativeInetAddress.address(peer, 1, peer[0]));
  }
}
