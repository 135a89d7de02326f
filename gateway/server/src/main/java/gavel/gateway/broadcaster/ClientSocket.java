package gavel.gateway.broadcaster;

import gavel.gateway.RemoteEnd;
import gavel.gateway.broadcaster.Hellos.Hello;
import gavel.gateway.config.Balancer;
import gavel.gateway.fanout.QueuedOutlet;
import gavel.transport.SocketTimes;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.NotYetConnectedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One client's connection, with no Netty channel. At most one write ever waits for room. */
final class ClientSocket extends QueuedOutlet implements EpollIoHandle, Newcomers.Newcomer {
  /** Bounds what one client adds to a turn. */
  private static final int READ_BYTES = 16 << 10;

  private static final byte[] NONE = {};

  /** By edges, so that the interest never changes and a paused socket wakes nobody. */
  private static final EpollIoOps EVENTS =
      EpollIoOps.EPOLLIN
          .with(EpollIoOps.EPOLLOUT)
          .with(EpollIoOps.EPOLLRDHUP)
          .with(EpollIoOps.EPOLLET);

  /** Whether {@link Input} has it in a queue. */
  boolean awaitsTurn;

  /** While it waits among the bidders, the earliest that its input can have come. */
  long queuedFrom = Long.MAX_VALUE;

  /** When it last began to await its turn, unless it may bid. */
  long awaitsSince;

  private final Lane lane;
  private final Buffers buffers;
  private final Socket socket;
  private final IoRegistration registration;
  private final int addressHash;

  /** Null until its first hello is back, once it is closed, and on a port that has no TLS. */
  private @Nullable Tls tls;

  /** While {@link Hellos} has it, with the connection's TLS. Nothing is read meanwhile. */
  private @Nullable Hello hello;

  /** Until a balancer has said whom the connection is from. */
  private @Nullable ProxyHeader proxy;

  private Protocol protocol;
  private byte[] unsent = NONE;
  private byte[] unread = NONE;
  private boolean hasSpoken;
  private boolean awaitsHello;
  private boolean isPutOff;
  private boolean blocked;
  private boolean inBatch;
  private boolean readable;
  private boolean paused;
  private boolean hungUp;
  private boolean closed;

  ClientSocket(Lane lane, Socket socket, InetSocketAddress address) {
    this.lane = lane;
    this.socket = socket;
    buffers = lane.buffers;
    awaitsHello = lane.shared.config.tls() != null;
    addressHash = address.getAddress().hashCode();
    Balancer balancer = lane.shared.config.balancer();
    var peer = new RemoteEnd(balancer, address);
    proxy = balancer.isAt(address) ? new ProxyHeader(peer) : null;
    protocol = new Upgrade(lane, this, address, peer);
    registration = lane.register(this, EVENTS);
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public int addressHash() {
    return addressHash;
  }

  /** Whether it waits to be let in. */
  boolean isNew() {
    return !hasSpoken || awaitsHello || isPutOff;
  }

  /** Has its unread input offered again, once streams are let in. */
  void putOff() {
    isPutOff = true;
  }

  @Override
  public boolean isPutOff() {
    return isPutOff;
  }

  /** Its stream, if that may bid. */
  @Nullable Stream bidder() {
    return protocol instanceof Stream stream && stream.session.hasSeat() ? stream : null;
  }

  void speak(Protocol next) {
    protocol = next;
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    EpollIoOps ready = ((EpollIoEvent) event).ops();
    hungUp |= ready.contains(EpollIoOps.EPOLLRDHUP) || ready.contains(EpollIoOps.EPOLLERR);
    if (ready.contains(EpollIoOps.EPOLLERR) || (hungUp && (paused || awaitsHello || isPutOff))) {
      // A dial that was given up must not cost a handshake.
      closeLater();
      return;
    }
    if (blocked && ready.contains(EpollIoOps.EPOLLOUT)) {
      lane.loop.execute(this::sendUnsent);
    }
    if (hungUp || ready.contains(EpollIoOps.EPOLLIN)) {
      readable = true;
      if (protocol.isTimed()) {
        lane.loop.execute(this::read);
      } else {
        askForTurn();
      }
    }
  }

  /** Stops or starts reading. */
  void pause(boolean now) {
    paused = now;
    askForTurn();
  }

  private void askForTurn() {
    if (mayRead()) {
      lane.input.add(this);
    }
  }

  private boolean mayRead() {
    return (readable || isPutOff) && !paused && !closed && hello == null;
  }

  void read() {
    if (!mayRead()) {
      return;
    }
    try {
      if (isPutOff) {
        isPutOff = false;
        offer(unread);
      } else if (!receive()) {
        close();
      }
    } catch (IOException gone) {
      close();
    } catch (RuntimeException bug) {
      LoggerFactory.getLogger(ClientSocket.class).error("dropped a client after an error", bug);
      close();
    }
    askForTurn();
  }

  /** Returns false if the connection has ended. */
  private boolean receive() throws IOException {
    Bytes received = buffers.received;
    received.clear();
    int count = socket.recvAddress(received.start(), 0, READ_BYTES);
    readable = count == READ_BYTES || (hungUp && count > 0);
    received.advance(Math.max(0, count));
    return count == 0 || (count > 0 && open(received));
  }

  /** Returns false if its TLS has ended. */
  private boolean open(Bytes received) throws IOException {
    if (proxy != null) {
      if (proxy.strip(received)) {
        return true;
      }
      proxy.release();
      proxy = null;
    }
    if (!hasSpoken) {
      hasSpoken = true;
      lane.arrivals.greeted(this);
    }
    if (awaitsHello) {
      hello = new Hello(tls, received.copy(), this::helloAnswered);
      tls = null;
      lane.input.hellos.add(hello);
      return true;
    }
    Bytes opened = received;
    boolean goesOn = true;
    if (tls != null) {
      opened = buffers.opened;
      opened.clear();
      goesOn = tls.open(received, opened, buffers.sealed);
      transmitSealed();
    }
    if (opened.size() > 0) {
      offer(opened.copyAfter(unread, 0, opened.size()));
    }
    return goesOn;
  }

  private void offer(byte[] input) {
    int taken = protocol.receive(input);
    boolean isDone = closed || taken == input.length;
    unread = isDone ? NONE : Arrays.copyOfRange(input, taken, input.length);
    protocol.heldBytesChanged();
  }

  private void helloAnswered(Hello answered) {
    hello = null;
    tls = answered.tls;
    awaitsHello = answered.reply().length == 0;
    buffers.sealed.add(answered.reply());
    transmitSealed();
    if (closed) {
      freeTls();
    } else if (answered.goesOn) {
      delayAcks();
      askForTurn();
    } else {
      close();
    }
  }

  private void delayAcks() {
    try {
      Port.delayAcks(socket);
    } catch (IOException gone) {
      fail();
    }
  }

  long quietFor() {
    return SocketTimes.quietFor(socket);
  }

  int unreadBytes() {
    return unread.length;
  }

  /** Writes at once, if it is not blocked. Not for use inside the fan-out's write. */
  void send(byte[] bytes) {
    queue(bytes);
    if (begin() && end()) {
      buffers.flush();
    }
  }

  /** Writes what is queued, and ends the output if that has all gone. */
  void finish() {
    send(NONE);
    try {
      if (!blocked) {
        socket.shutdown(false, true);
      }
    } catch (IOException | NotYetConnectedException gone) {
      fail();
    }
  }

  @Override
  protected int unsentBytes() {
    return unsent.length;
  }

  @Override
  public boolean isBlocked() {
    return blocked;
  }

  @Override
  public boolean begin() {
    if (inBatch) {
      buffers.flush();
    }
    if (blocked) {
      return false;
    }
    buffers.begin();
    moveQueuedTo(buffers);
    return true;
  }

  @Override
  public boolean end() {
    if (buffers.size() == 0) {
      return false;
    }
    countWrite();
    inBatch = true;
    buffers.end(this);
    return true;
  }

  void prefetch() {
    if (tls != null) {
      tls.prefetch();
    }
  }

  /** Adds these frames to {@link Buffers#sealed}. */
  void seal(Bytes frames, int from, int to) {
    if (tls == null) {
      buffers.sealed.add(frames, from, to);
    } else if (!tls.seal(frames, from, to, buffers.sealed)) {
      fail();
    }
  }

  private void transmitSealed() {
    transmit(buffers.sealed, 0, buffers.sealed.size());
    buffers.sealed.clear();
  }

  /** Sends these records after any that are waiting, and keeps what the socket leaves. */
  void transmit(Bytes records, int from, int to) {
    inBatch = false;
    if (from == to || closed) {
      return;
    }
    try {
      int sent = blocked ? from : from + socket.sendAddress(records.start(), from, to);
      if (sent < to) {
        unsent = records.copyAfter(unsent, sent, to);
        blocked = true;
        // Later, since the fan-out may be in the middle of a write.
        lane.loop.execute(this::tellProtocol);
      }
    } catch (IOException gone) {
      fail();
    }
  }

  private void sendUnsent() {
    if (unsent.length == 0 || closed) {
      return;
    }
    buffers.sealed.add(unsent);
    unsent = NONE;
    blocked = false;
    transmitSealed();
    if (!blocked) {
      protocol.drained();
    }
  }

  private void tellProtocol() {
    if (!closed) {
      protocol.heldBytesChanged();
    }
  }

  private void fail() {
    blocked = true;
    closeLater();
  }

  /** For any thread, and for use inside the fan-out's write. */
  void closeLater() {
    lane.loop.execute(this::close);
  }

  /** Not for use inside the fan-out's write. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    blocked = true;
    unsent = NONE;
    dropQueued();
    registration.cancel();
    Port.closeQuietly(socket);
    if (hello != null) {
      hello.isWithdrawn = true;
    }
    freeTls();
    if (proxy != null) {
      proxy.release();
    }
    protocol.closed();
    lane.arrivals.remove(this);
    lane.count(-1);
  }

  private void freeTls() {
    if (tls != null) {
      tls.free();
      tls = null;
    }
  }
}
