package gavel.gateway.broadcaster;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections while there are files for them, and deals each to the emptiest lane. */
final class Listener implements EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);

  private static final int ACCEPTS_A_TURN = 256;
  private static final long RETRY_NANOS = 50_000_000;

  private final Shared shared;
  private final List<Lane> lanes;
  private final Port port;

  /** The lane whose thread it uses. */
  private final Lane home;

  private final IoRegistration registration;
  private boolean planned;

  /** Make it on the first lane's thread. */
  Listener(Shared shared, List<Lane> lanes, Port port) {
    this.shared = shared;
    this.lanes = lanes;
    this.port = port;
    home = lanes.getFirst();
    registration = home.register(this, EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
    plan(0);
  }

  @Override
  public FileDescriptor fd() {
    return port.socket;
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    plan(0);
  }

  @Override
  public void close() {
    registration.cancel();
    port.close();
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
        Port.Accepted next = port.next();
        if (next == null) {
          return;
        }
        deal(next);
      }
      plan(shared.isOutOfFiles() ? RETRY_NANOS : 0);
    } catch (IOException e) {
      LOG.atWarn().addKeyValue("cause", e).log("could not accept a connection");
      plan(RETRY_NANOS);
    }
  }

  private void deal(Port.Accepted connection) {
    Lane emptiest = home;
    for (Lane lane : lanes) {
      emptiest = lane.sockets.get() < emptiest.sockets.get() ? lane : emptiest;
    }
    emptiest.count(1);
    Arrivals arrivals = emptiest.arrivals;
    emptiest.loop.execute(() -> arrivals.add(connection.descriptor(), connection.peer()));
  }
}
