package gavel.gateway.wire;

import gavel.auction.state.BidRequest;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.ConnectionErrors;
import gavel.gateway.admission.Inlet;
import gavel.gateway.admission.InputScheduler.Rank;
import gavel.gateway.admission.Places;
import gavel.gateway.admission.TokenBucket;
import gavel.gateway.fanout.Frames;
import gavel.gateway.fanout.Priority;
import gavel.gateway.fanout.PublicMessages;
import gavel.gateway.fanout.Screen;
import gavel.gateway.json.Problem;
import gavel.gateway.session.Connection;
import gavel.gateway.session.Idleness;
import gavel.gateway.session.OpenStreams;
import gavel.gateway.session.Reads;
import gavel.gateway.session.Session;
import gavel.gateway.session.StreamBids;
import gavel.ports.Deadlines;
import gavel.routing.Failure;
import gavel.routing.Share;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One client's WebSocket: control frames, fragments, closing, and when it may be read. A client
 * that is ahead of its allowance, its answers or its own reading is not refused, only not read.
 */
final class Socket extends SimpleChannelInboundHandler<WebSocketFrame>
    implements Inlet.Reader, Connection, OpenStreams.Stream {
  private static final int MAX_BACKLOG_BYTES = 64 << 10;

  /** A few bids, so that a round of a crowd is short. */
  private static final int BYTES_A_VISIT = 512;

  private static final int HEADER_BYTES = 6;

  /** The frame of {@code {"type":"bid","sale":"s","lot":"1","key":"k","amount":1}}. */
  private static final int SHORTEST_BID_BYTES = HEADER_BYTES + 56;

  /** A page's bid is shorter, and its join of a screenful of lots is longer. */
  private static final int LONG_READ_BYTES = 320;

  private static final int PROBES_PONG_BYTES = HEADER_BYTES + 1;
  private static final int BYTES_A_UNIT = 256;
  private static final long CLOSE_WAIT_NANOS = 2_000_000_000L;

  /** Time for a bidder to open another stream before this one is closed. */
  private static final long NOTICE_NANOS = Deadlines.SHED_NOTICE * 1_000_000L;

  /**
   * An anonymous stream may sign in and bid at any time. So it counts as arriving while it sends no
   * more than a page does: a burst of watches, and then this many frames a second.
   */
  private static final int QUIET_FRAMES = 2;

  private static final int QUIET_BURST_SECONDS = 32;

  /** One that has sent more still does while no more waits than a sign-in and a bid may take. */
  private static final int SIGN_IN_BYTES = 8 << 10;

  private enum State {
    OPEN,
    /** To be closed as soon as every bid that it has read is answered. */
    DRAINING,
    /** The close frame has been queued. */
    CLOSING
  }

  final Session session;
  final SkippingDecoder decoder;

  private final Streams lane;
  private final Channel channel;
  private final Places.Place place;
  private final Inlet inlet;
  private final SendQueue sendQueue;
  private final Screen screen;
  private final TokenBucket quiet;
  private final ClientMemory.Buffers buffers;
  private final Idleness idleness = new Idleness();

  private State state = State.OPEN;
  private @Nullable ByteArrayOutputStream fragments;
  private boolean chatty;
  private int nextReadBytes;
  private boolean throttled;
  private long throttledUntil;
  private int bytesThisRead;
  private boolean hasNotice;

  Socket(
      Streams lane, Channel channel, Places.Place place, ChannelFuture handshake, Reads.Http http) {
    this.place = place;
    this.lane = lane;
    this.channel = channel;
    inlet = Objects.requireNonNull(channel.pipeline().get(Inlet.class));
    sendQueue = new SendQueue(channel, lane.batch, this::blockedOrNot);
    buffers = lane.memory.new Buffers();
    session = lane.sessions.open(this, sendQueue, http);
    screen = session.screen;
    decoder = new SkippingDecoder(lane.decoding, this::takeBids);
    quiet = new TokenBucket(QUIET_FRAMES, QUIET_BURST_SECONDS, lane.loop.nanos());
    sendQueue.await(handshake);
    inlet.handTo(this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof CloseWebSocketFrame) {
      close(WebSocketCloseStatus.NORMAL_CLOSURE);
      screen.flush();
      channel.close();
      return;
    }
    if (!admit(frame.content().readableBytes())) {
      return;
    }
    switch (frame) {
      case PingWebSocketFrame _ -> send(Frames.pong(ByteBufUtil.getBytes(frame.content())));
      case PongWebSocketFrame _ -> {
        if (frame.content().isReadable()) {
          screen.probeAnswered();
        }
      }
      case BinaryWebSocketFrame _ ->
          refuse(
              Problem.invalid("messages must be text"), WebSocketCloseStatus.INVALID_MESSAGE_TYPE);
      default -> gather(ByteBufUtil.getBytes(frame.content()), frame.isFinalFragment());
    }
  }

  /** Counts a frame with so long a payload, and returns whether to act on it. */
  private boolean admit(int bytes) {
    bytesThisRead += HEADER_BYTES + bytes;
    if (bytesThisRead > Inlet.MAX_BYTES) {
      channel.close();
      return false;
    }
    idleness.heard();
    chatty = !session.isSignedIn() && quiet.spend(1, lane.loop.nanos()) > 0;
    session.charge(1 + bytes / BYTES_A_UNIT);
    return state != State.CLOSING;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    bytesThisRead = 0;
    awaitOtherWrites();
    session.readEnded();
    pace();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof CorruptedWebSocketFrameException corrupt)) {
      ConnectionErrors.drop(channel, cause);
    } else if (corrupt.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG)) {
      refuseSize();
    } else {
      close(corrupt.closeStatus());
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    state = State.CLOSING;
    session.end();
    buffers.release();
    lane.closed(this);
  }

  @Override
  public void send(byte[] frame) {
    if (state != State.CLOSING) {
      screen.send(frame, Priority.FIRST);
    }
  }

  @Override
  public boolean hasRoomFor(int bytes) {
    return sendQueue.queuedBytes() + bytes <= MAX_BACKLOG_BYTES;
  }

  /** Takes the plain bids at the front of the input, to place them or else to refuse them. */
  private void takeBids(ByteBuf input) {
    StreamBids bids = session.bids;
    if (fragments == null && bids.arePlacedAtOnce()) {
      TextFrames frames = lane.frames;
      frames.load(input);
      BidRequest bid;
      while (bids.arePlacedAtOnce()
          && frames.next()
          && (bid = lane.parser.plainMessage(frames.text, frames.length)) != null) {
        frames.take();
        if (admit(frames.length)) {
          session.receive(bid);
        }
      }
      frames.removeTaken(input);
    }
    Failure why = bids.whyTurnAway();
    int refused =
        why == null ? 0 : lane.quickRefusal.refuse(input, bids.lastSale(), why, this::send);
    if (refused > 0) {
      bids.turnedAwayUnread(refused);
    }
  }

  @Override
  public boolean admitsBid() {
    return inlet.admitsBid();
  }

  @Override
  public void countBid() {
    inlet.countBid();
  }

  @Override
  public Places.Place place() {
    return place;
  }

  @Override
  public Rank rank() {
    if (!session.isSignedIn()) {
      boolean floods = chatty && Math.max(nextReadBytes, inlet.heldBytes()) > SIGN_IN_BYTES;
      return floods ? Rank.BACKGROUND : Rank.ARRIVALS;
    }
    if (session.isOverdrawn()) {
      return Rank.BACKGROUND;
    }
    // A lot's whole audience joins again when it closes, and no bid should wait for that.
    boolean longRead = nextReadBytes >= LONG_READ_BYTES;
    return longRead && screen.isJoined() && session.bids.lastSale().isEmpty()
        ? Rank.ONLOOKERS
        : Rank.BIDDERS;
  }

  @Override
  public String onlyHouse() {
    return place.binding.onlyHouse();
  }

  @Override
  public Share share() {
    return session.isSignedIn() ? place.binding.share() : Share.UNKNOWN;
  }

  @Override
  public void preview(ByteBuf input) {
    place.heard();
    nextReadBytes = input.readableBytes();
  }

  /** One that is not being read could not be heard. */
  void callRoll() {
    if (!throttled && !inlet.isBehind()) {
      place.asked();
      send(Frames.ping());
    }
  }

  @Override
  public boolean isChatter(ByteBuf input) {
    return holdsUnder(SHORTEST_BID_BYTES, input);
  }

  /** A pong that waited here would make the pacer wait for a queue that is not the network's. */
  @Override
  public boolean isTimed(ByteBuf input) {
    return screen.isProbed() && holdsUnder(PROBES_PONG_BYTES + 1 + TlsRecords.SPREAD_BYTES, input);
  }

  @Override
  public boolean holdsSeveral(ByteBuf input) {
    return sendQueue.isSecure()
        ? TlsRecords.mostPlainBytes(input) == Integer.MAX_VALUE
        : !TextFrames.isOneFrame(input);
  }

  /** Whether a read begins a message, and has fewer than so many bytes once it is decrypted. */
  private boolean holdsUnder(int bytes, ByteBuf input) {
    int most = sendQueue.isSecure() ? TlsRecords.mostPlainBytes(input) : input.readableBytes();
    return most < bytes && fragments == null && decoder.isBetweenFrames();
  }

  @Override
  public int bytesAVisit() {
    return BYTES_A_VISIT;
  }

  @Override
  public void caughtUp() {
    pace();
  }

  @Override
  public void inputHeld() {
    weigh();
  }

  /** Output counts only once the socket is full, since until then it is about to go. */
  private void weigh() {
    if (!channel.isActive()) {
      return;
    }
    int input =
        inlet.heldBytes() + decoder.heldBytes() + (fragments == null ? 0 : fragments.size());
    int output = sendQueue.isBlocked() ? screen.backlogBytes() : 0;
    if (!buffers.resize(input + output, isSignedIn() ? place : null)) {
      refuseMemory();
    }
  }

  /** A client that does not read cannot be told. */
  @Override
  public void refuseMemory() {
    if (sendQueue.isBlocked() || state == State.CLOSING) {
      channel.close();
    } else {
      refuse(ClientMemory.noRoom(), WebSocketCloseStatus.TRY_AGAIN_LATER);
    }
  }

  @Override
  public boolean isSignedIn() {
    return session.isSignedIn();
  }

  @Override
  public int watches() {
    return screen.watches.size();
  }

  @Override
  public void throttle(long nanos) {
    if (nanos <= 0) {
      return;
    }
    long until = lane.loop.nanos() + nanos;
    if (!throttled) {
      throttled = true;
      throttledUntil = until;
      lane.metrics.throttled.inc();
      lane.loop.schedule(nanos, this::throttleEnded);
    } else if (until - throttledUntil > 0) {
      throttledUntil = until;
    }
  }

  /** Starts or stops reading, and closes a draining stream that has had all its answers. */
  @Override
  public void pace() {
    weigh();
    if (state == State.DRAINING && session.bids.inFlight() == 0 && !inlet.isBehind()) {
      close(WebSocketCloseStatus.SERVICE_RESTART);
    }
    inlet.want(
        !throttled
            && session.bids.inFlight() < lane.limits.bidsInFlight()
            && !(sendQueue.isBlocked() && sendQueue.queuedBytes() > MAX_BACKLOG_BYTES));
  }

  /** Sends the client away. A bidder is warned first, since a bid may be on its way here. */
  @Override
  public void shed() {
    if (!session.isBidder()) {
      drain();
    } else if (!hasNotice) {
      hasNotice = true;
      send(PublicMessages.reconnect());
      lane.loop.schedule(NOTICE_NANOS, this::drain);
    }
  }

  @Override
  public void bidderSignedIn() {
    if (channel.remoteAddress() instanceof InetSocketAddress peer) {
      lane.onBidder.accept(peer);
    }
  }

  private void drain() {
    if (state == State.OPEN) {
      state = State.DRAINING;
      pace();
    }
  }

  @Override
  public Session session() {
    return session;
  }

  @Override
  public void check() {
    switch (idleness.check(session, sendQueue, state == State.CLOSING)) {
      case NOT_READING -> channel.close();
      case UNUSED -> close(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE);
      case IN_USE -> {}
    }
  }

  @Override
  public void expel(Problem problem) {
    refuse(problem, WebSocketCloseStatus.POLICY_VIOLATION);
  }

  private void refuse(Problem problem, WebSocketCloseStatus status) {
    send(PublicMessages.error(problem));
    close(status);
  }

  private void refuseSize() {
    refuse(
        Problem.tooLarge("a message may have " + lane.limits.messageBytes() + " bytes"),
        WebSocketCloseStatus.MESSAGE_TOO_BIG);
  }

  /** The client closes in reply. Closing first, with input unread, could reset its last answers. */
  private void close(WebSocketCloseStatus status) {
    if (state != State.CLOSING) {
      session.end();
      send(Frames.close(status.code()));
      state = State.CLOSING;
      lane.loop.schedule(CLOSE_WAIT_NANOS, channel::close);
    }
  }

  /** Netty's aggregator would keep reading a paused socket for as long as a message lasted. */
  private void gather(byte[] part, boolean last) {
    if (fragments == null && last) {
      session.receive(part);
      return;
    }
    ByteArrayOutputStream whole = fragments == null ? new ByteArrayOutputStream() : fragments;
    whole.writeBytes(part);
    fragments = last ? null : whole;
    if (whole.size() > lane.limits.messageBytes()) {
      refuseSize();
    } else if (last) {
      session.receive(whole.toByteArray());
    }
  }

  /**
   * TLS may answer what it reads, such as a key update, through Netty. If the socket has yet to
   * take that record, a direct write would overtake it.
   */
  private void awaitOtherWrites() {
    ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
    if (!sendQueue.isBlocked() && waiting != null && !waiting.isEmpty()) {
      sendQueue.await(channel.writeAndFlush(Unpooled.EMPTY_BUFFER));
    }
  }

  private void throttleEnded() {
    throttled = false;
    throttle(throttledUntil - lane.loop.nanos());
    session.charge(0);
    pace();
  }

  private void blockedOrNot() {
    if (sendQueue.isBlocked()) {
      weigh();
      return;
    }
    idleness.unblocked();
    awaitOtherWrites();
    screen.resume(sendQueue.queuedBytes() > 0 ? Priority.FIRST : Priority.IN_ORDER);
    pace();
  }
}
