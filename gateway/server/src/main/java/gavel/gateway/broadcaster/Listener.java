package gavel.gateway.broadcaster;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.NativeInetAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections while there are files for them, and deals each to the emptiest lane. */
final class Listener implements EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);

  private static final int BACKLOG = 65_535;
  private static final int ACCEPTS_A_TURN = 256;
  private static final long RETRY_NANOS = 50_000_000;

  // From <netinet/tcp.h>. Accepted sockets inherit the listener's options.
  private static final int TCP = 6;
  private static final int TCP_USER_TIMEOUT = 18;
  private static final int TCP_NOTSENT_LOWAT = 25;

  /** The kernel cannot merge states, so whatever it holds for a slow reader is out of date. */
  private static final int UNSENT_BYTES = 16 << 10;

  private final Shared shared;
  private final List<Lane> lanes;

  /** The lane whose thread it uses. */
  private final Lane home;

  private final Socket socket = Socket.newSocketStream();

  /** Netty puts a peer's address here, after its length. */
  private final byte[] address = new byte[26];

  private @Nullable IoRegistration registration;
  private boolean planned;

  Listener(Shared shared, List<Lane> lanes) {
    this.shared = shared;
    this.lanes = lanes;
    home = lanes.getFirst();
  }

  static IOException cannotListen(InetSocketAddress at, Throwable cause) {
    return new IOException("cannot listen on " + at + ": " + cause.getMessage(), cause);
  }

  /** Returns the address that it got. */
  InetSocketAddress listen(InetSocketAddress at) throws IOException {
    try {
      socket.setReuseAddress(true);
      socket.setTcpNoDelay(true);
      socket.setIntOpt(TCP, TCP_NOTSENT_LOWAT, UNSENT_BYTES);
      int timeout = Math.toIntExact(shared.limits.idleTimeout().toMillis());
      socket.setIntOpt(TCP, TCP_USER_TIMEOUT, timeout);
      socket.bind(at);
      socket.listen(BACKLOG);
    } catch (IOException e) {
      close();
      throw cannotListen(at, e);
    }
    registration = home.register(this, EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
    return socket.localAddress();
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    plan(0);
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

  private void plan(long delayNanos) {
    if (!planned) {
      planned = true;
      home.loop.schedule(delayNanos, this::accept);
    }
  }

  /** No new edge comes for those whom it leaves waiting, so it then plans another turn. */
  private void accept() {
    planned = false;
    try {
      for (int n = 0; n < ACCEPTS_A_TURN && !shared.isOutOfFiles(); n++) {
        int descriptor = socket.isOpen() ? socket.accept(address) : -1;
        if (descriptor < 0) {
          return;
        }
        deal(descriptor, NativeInetAddress.address(address, 1, address[0]));
      }
      plan(shared.isOutOfFiles() ? RETRY_NANOS : 0);
    } catch (IOException e) {
      LOG.atWarn().addKeyValue("cause", e).log("could not accept a connection");
      plan(RETRY_NANOS);
    }
  }

  private void deal(int descriptor, InetSocketAddress peer) {
    Lane emptiest = home;
    for (Lane lane : lanes) {
      emptiest = lane.sockets.get() < emptiest.sockets.get() ? lane : emptiest;
    }
    emptiest.count(1);
    Arrivals arrivals = emptiest.arrivals;
    emptiest.loop.execute(() -> arrivals.add(descriptor, peer));
  }
}
