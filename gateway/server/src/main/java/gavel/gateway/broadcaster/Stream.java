package gavel.gateway.broadcaster;

import gavel.gateway.admission.Client;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Places;
import gavel.gateway.fanout.Frames;
import gavel.gateway.fanout.Priority;
import gavel.gateway.fanout.PublicMessages;
import gavel.gateway.fanout.Screen;
import gavel.gateway.json.Problem;
import gavel.gateway.session.Connection;
import gavel.gateway.session.Idleness;
import gavel.gateway.session.OpenStreams;
import gavel.gateway.session.Session;
import gavel.ports.Deadlines;
import gavel.routing.Intake;
import gavel.routing.Share;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;

/**
 * One client's WebSocket: control frames, closing, and when it may be read. A client that is ahead
 * of its allowance or of its own reading is not refused, only not read.
 */
final class Stream
    implements Protocol, FrameReader.Messages, Connection, Intake.Connection, OpenStreams.Stream {
  private static final int MAX_BACKLOG_BYTES = 64 << 10;
  private static final int LONGEST_HEADER_BYTES = 8;
  private static final int BYTES_A_UNIT = 256;
  private static final long CLOSE_WAIT_NANOS = 2_000_000_000L;

  final Session session;

  private final Lane lane;
  private final ClientSocket socket;
  private final Places.Place place;
  private final Screen screen;
  private final FrameReader frames;
  private final ClientMemory.Buffers buffers;
  private final Idleness idleness = new Idleness();
  private final long openedAt;

  /** Whether it has been told to reconnect. */
  private boolean hasNotice;

  /** Whether it is to be closed as soon as its bids have been answered. */
  private boolean draining;

  /** Whether the close frame has been queued. */
  private boolean closing;

  private boolean closed;
  private boolean throttled;

  /** What is left of the read in hand, with the present frame's header but not its payload. */
  private int bytesLeft;

  Stream(Lane lane, ClientSocket socket, Places.Place place, Client network) {
    this.lane = lane;
    this.socket = socket;
    this.place = place;
    frames = new FrameReader(lane.limits.messageBytes());
    buffers = lane.shared.memory.new Buffers();
    openedAt = lane.loop.millis();
    session =
        lane.sessions.open(
            this,
            socket,
            (read, reply) -> lane.reads.handle(read, network, place, () -> !closed, reply));
    screen = session.screen;
  }

  @Override
  public int receive(byte[] input) {
    place.heard();
    idleness.heard();
    int at = 0;
    Intake.Connection outer = lane.router.intake().swapConnection(this);
    try {
      bytesLeft = input.length;
      for (int end; !closed && (end = frames.read(input, at, this)) > at; ) {
        at = end;
        bytesLeft = input.length - at;
      }
    } catch (CorruptedWebSocketFrameException corrupt) {
      WebSocketCloseStatus status = corrupt.closeStatus();
      String why = String.valueOf(corrupt.getMessage());
      boolean isLarge = status.equals(WebSocketCloseStatus.MESSAGE_TOO_BIG);
      refuse(isLarge ? Problem.tooLarge(why) : Problem.invalid(why), status);
      at = input.length;
    } finally {
      lane.router.intake().swapConnection(outer);
    }
    session.readEnded();
    return at;
  }

  @Override
  public long openedAt() {
    return openedAt;
  }

  @Override
  public long acceptedAt() {
    return openedAt;
  }

  @Override
  public String onlyHouse() {
    return place.binding.onlyHouse();
  }

  @Override
  public Share share() {
    return place.binding.share();
  }

  @Override
  public long quietFor() {
    return socket.quietFor();
  }

  @Override
  public boolean isFollowed() {
    return bytesLeft > LONGEST_HEADER_BYTES;
  }

  @Override
  public long queuedFrom() {
    return socket.queuedFrom;
  }

  @Override
  public void frameRead(int bytes) {
    bytesLeft -= bytes;
    session.charge(1 + bytes / BYTES_A_UNIT);
  }

  @Override
  public void text(byte[] utf8) {
    if (!closing) {
      session.receive(utf8);
    }
  }

  @Override
  public void ping(byte[] payload) {
    send(Frames.pong(payload));
  }

  @Override
  public void pong(byte[] payload) {
    if (payload.length > 0) {
      screen.probeAnswered();
    }
  }

  @Override
  public void closeAsked() {
    close(WebSocketCloseStatus.NORMAL_CLOSURE);
    screen.flush();
    socket.close();
  }

  @Override
  public boolean isTimed() {
    return screen.isProbed();
  }

  @Override
  public void heldBytesChanged() {
    pace();
  }

  @Override
  public void drained() {
    idleness.unblocked();
    screen.resume(socket.queuedBytes() > 0 ? Priority.FIRST : Priority.IN_ORDER);
    pace();
  }

  @Override
  public void closed() {
    closing = true;
    closed = true;
    session.end();
    buffers.release();
    place.leave();
    lane.streams.remove(this);
  }

  @Override
  public void send(byte[] frame) {
    if (!closing) {
      screen.send(frame, Priority.FIRST);
    }
  }

  @Override
  public boolean hasRoomFor(int bytes) {
    return socket.queuedBytes() + bytes <= MAX_BACKLOG_BYTES;
  }

  @Override
  public void throttle(long nanos) {
    if (nanos > 0 && !throttled) {
      throttled = true;
      lane.shared.metrics.stream.throttled.inc();
      lane.loop.schedule(nanos, this::throttleEnded);
    }
  }

  /** The allowance remembers what was spent meanwhile, and so pauses it again if need be. */
  private void throttleEnded() {
    throttled = false;
    session.charge(0);
    pace();
  }

  /**
   * Output counts against the budget only once the socket is full. Until then it is about to go.
   */
  @Override
  public void pace() {
    if (closed) {
      return;
    }
    int inFlight = session.bids.inFlight();
    if (draining && inFlight == 0 && !socket.awaitsTurn) {
      close(WebSocketCloseStatus.SERVICE_RESTART);
    }
    socket.pause(
        throttled
            || inFlight >= lane.limits.bidsInFlight()
            || (socket.isBlocked() && !hasRoomFor(0)));
    int output = socket.isBlocked() ? screen.backlogBytes() : 0;
    if (!buffers.resize(
        socket.unreadBytes() + frames.heldBytes() + output, isSignedIn() ? place : null)) {
      refuseMemory();
    }
  }

  /** Input that there is no time for waits in its socket, and closes wait with it. */
  @Override
  public boolean admitsBid() {
    return true;
  }

  @Override
  public void countBid() {}

  @Override
  public void bidderSignedIn() {}

  @Override
  public Places.Place place() {
    return place;
  }

  /** A bidder is warned first, since a bid may be on its way here. */
  @Override
  public void shed() {
    if (!session.isBidder()) {
      drain();
    } else if (!hasNotice) {
      hasNotice = true;
      send(PublicMessages.reconnect());
      lane.loop.schedule(Deadlines.SHED_NOTICE * 1_000_000, this::drain);
    }
  }

  private void drain() {
    draining = true;
    pace();
  }

  @Override
  public void expel(Problem problem) {
    refuse(problem, WebSocketCloseStatus.POLICY_VIOLATION);
  }

  @Override
  public int watches() {
    return screen.watches.size();
  }

  @Override
  public boolean isSignedIn() {
    return session.isSignedIn();
  }

  /** A client that does not read cannot be told. */
  @Override
  public void refuseMemory() {
    if (socket.isBlocked() || closing) {
      socket.close();
    } else {
      refuse(ClientMemory.noRoom(), WebSocketCloseStatus.TRY_AGAIN_LATER);
    }
  }

  /** One that is not being read could not be heard. */
  void callRoll() {
    if (!closed && !throttled && !socket.awaitsTurn) {
      place.asked();
      send(Frames.ping());
    }
  }

  @Override
  public Session session() {
    return session;
  }

  @Override
  public void check() {
    switch (idleness.check(session, socket, closing)) {
      case NOT_READING -> socket.close();
      case UNUSED -> close(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE);
      case IN_USE -> {}
    }
  }

  private void refuse(Problem problem, WebSocketCloseStatus status) {
    send(PublicMessages.error(problem));
    close(status);
  }

  /** The client closes in reply. Closing first, with input unread, could reset its last answers. */
  private void close(WebSocketCloseStatus status) {
    if (!closing) {
      session.end();
      send(Frames.close(status.code()));
      closing = true;
      lane.loop.schedule(CLOSE_WAIT_NANOS, socket::close);
    }
  }
}
