package gavel.broadcaster;

import gavel.gateway.admission.Capacity;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections while there are files for them, and closes those that never upgrade. */
final class Listener implements EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);

  private static final int BACKLOG = 65_535;
  private static final int ACCEPTS_A_TURN = 256;
  private static final long UPGRADE_MILLIS = 15_000;
  private static final long TICK_MILLIS = 500;

  // From <netinet/tcp.h>. Accepted sockets inherit the listener's options.
  private static final int TCP = 6;
  private static final int TCP_USER_TIMEOUT = 18;
  private static final int TCP_NOTSENT_LOWAT = 25;

  /** The kernel cannot merge states, so whatever it holds for a slow reader is out of date. */
  private static final int UNSENT_BYTES = 16 << 10;

  private record Accepted(TlsSocket socket, long atMillis) {}

  private final Lane lane;
  private final Socket socket = Socket.newSocketStream();
  private final int mostSockets = Capacity.MACHINE.sockets();
  private final Queue<Accepted> recent = new ArrayDeque<>();

  /** Netty puts a peer's address here. */
  private final byte[] address = new byte[26];

  private @Nullable IoRegistration registration;
  private int open;
  private boolean planned;

  Listener(Lane lane) {
    this.lane = lane;
  }

  /** Returns the address that it got. */
  InetSocketAddress listen(InetSocketAddress at) throws IOException {
    socket.setReuseAddress(true);
    socket.setTcpNoDelay(true);
    socket.setIntOpt(TCP, TCP_NOTSENT_LOWAT, UNSENT_BYTES);
    socket.setIntOpt(TCP, TCP_USER_TIMEOUT, Math.toIntExact(lane.limits.idleTimeout().toMillis()));
    socket.bind(at);
    socket.listen(BACKLOG);
    registration = lane.register(this, EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
    lane.loop.every(TICK_MILLIS, this::tick);
    return socket.localAddress();
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    plan();
  }

  int openSockets() {
    return open;
  }

  void socketClosed() {
    if (open-- == mostSockets) {
      plan();
    }
  }

  @Override
  public void close() {
    if (registration != null) {
      registration.cancel();
    }
    closeQuietly(socket);
  }

  /** Linux frees the descriptor even if it reports an error. */
  static void closeQuietly(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("a socket closed with an error", e);
    }
  }

  private void plan() {
    if (!planned) {
      planned = true;
      lane.loop.schedule(0, this::accept);
    }
  }

  private void accept() {
    planned = false;
    try {
      for (int n = 0; n < ACCEPTS_A_TURN; n++) {
        int fd = open < mostSockets && socket.isOpen() ? socket.accept(address) : -1;
        if (fd < 0) {
          return;
        }
        open++;
        recent.add(new Accepted(new TlsSocket(lane, new Socket(fd)), lane.loop.millis()));
      }
      plan();
    } catch (IOException e) {
      LOG.atWarn().addKeyValue("cause", e).log("could not accept a connection");
    }
  }

  private void tick() {
    long before = lane.loop.millis() - UPGRADE_MILLIS;
    while (!recent.isEmpty() && recent.element().atMillis() <= before) {
      TlsSocket oldest = recent.remove().socket();
      if (!oldest.isUpgraded()) {
        oldest.close();
      }
    }
    // After an error, no new edge may come for those who wait.
    plan();
  }
}
