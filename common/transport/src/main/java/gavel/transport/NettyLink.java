package gavel.transport;

import com.google.protobuf.CodedOutputStream;
import gavel.ports.Affiliations;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.handshake.Greeting;
import gavel.protocol.wire.Envelope;
import gavel.protocol.wire.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.security.cert.CertificateEncodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** One TCP connection. Each frame is a four-byte length, then that many bytes. */
final class NettyLink implements Link {
  private static final int MIB = 1 << 20;
  static final int MAX_MESSAGE_BYTES = 40 * MIB;
  static final int MAX_BACKLOG_BYTES = 96 * MIB;

  /** A turn that queues more than this leaves in several frames. */
  private static final int FULL_FRAME_BYTES = MIB;

  /** So does one that lasts longer than this, so that the peer can work while it goes on. */
  private static final long LONG_TURN_NANOS = 10_000_000;

  private static final int MESSAGES_A_GLANCE = 16;
  private static final int MAX_FRAME_BYTES = MAX_MESSAGE_BYTES + FULL_FRAME_BYTES;

  /** All that a stranger can make us buffer. */
  private static final int MAX_HANDSHAKE_BYTES = 2048;

  private static final WriteBufferWaterMark KEEPING_UP = new WriteBufferWaterMark(MIB / 2, MIB);

  // The timeout is counted in ticks, not time, so that our own pause is not taken for the peer's.
  static final int TICK_MILLIS = Deadlines.LINK_TICK;
  private static final long KEEP_ALIVE_NANOS = TICK_MILLIS * 1_000_000L / 2;
  private static final int OPENING_TICKS = 4;
  private static final int HANDSHAKE_TICKS = Deadlines.HANDSHAKE / Deadlines.LINK_TICK;
  private static final int SILENT_TICKS = Deadlines.DEAD_LINK / Deadlines.LINK_TICK;

  private enum State {
    AWAITING_GREETING,
    AWAITING_PROOF,
    /** Authenticated, and on its way to a {@link LinkThread}. */
    MOVING,
    OPEN,
    CLOSED
  }

  // These three change if the link moves.
  private NettyNetwork network;
  private NettyLoop loop;
  private Listener listener;

  private final boolean dialer;
  private final String remote;
  private final Handshake handshake;
  private int peerFormat;
  private final List<Message> queued = new ArrayList<>();
  private final Runnable endOfTurn = this::flushWhenDue;

  private volatile State state = State.AWAITING_GREETING;
  private Handshake.Peer peer = new Handshake.Peer("", Role.TOOL, "", Affiliations.NONE, 0);
  private @Nullable Channel channel;
  private int queuedBytes;
  private boolean flushDue;
  private long gapNanos;
  private long wroteAt;
  private long queuedAt;
  private int quietTicks;

  NettyLink(NettyNetwork network, Listener listener, boolean dialer, String remote) {
    this.network = network;
    this.loop = network.loop();
    this.listener = listener;
    this.dialer = dialer;
    this.remote = remote;
    this.handshake = new Handshake(network.self(), network.process(), dialer);
  }

  /** Takes over a channel that is about to become active. */
  void attach(Channel channel, @Nullable SslContext tls) {
    this.channel = channel;
    if (state == State.CLOSED) {
      channel.close();
      return;
    }
    channel.config().setWriteBufferWaterMark(KEEPING_UP);
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new Reader());
  }

  @Override
  public String peer() {
    return peer.name();
  }

  @Override
  public Role peerRole() {
    return peer.role();
  }

  @Override
  public String peerAddress() {
    return peer.address();
  }

  @Override
  public int peerFormat() {
    return peerFormat;
  }

  @Override
  public void send(Message message) {
    if (state != State.OPEN) {
      return;
    }
    int size = CodedOutputStream.computeMessageSize(Envelope.MESSAGES_FIELD_NUMBER, message);
    if (size > MAX_MESSAGE_BYTES) {
      abandon("a message for it has " + size + " bytes, over the limit of " + MAX_MESSAGE_BYTES);
      return;
    }
    queued.add(message);
    queuedBytes += size;
    if (queued.size() == 1) {
      queuedAt = loop.nanos();
    }
    if (queuedBytes >= FULL_FRAME_BYTES || hasWaitedLong()) {
      flush();
    } else if (!flushDue) {
      flushDue = true;
      long early = gapNanos == 0 ? 0 : wroteAt + gapNanos - loop.nanos();
      if (early > 0) {
        loop.schedule(early, endOfTurn);
      } else {
        loop.execute(endOfTurn);
      }
    }
  }

  @Override
  public void pace(int gapMicros) {
    gapNanos = 1000L * gapMicros;
  }

  @Override
  public void flush() {
    if (state == State.OPEN && !queued.isEmpty()) {
      writeEnvelope();
    }
  }

  @Override
  public void endTurn() {
    if (gapNanos == 0 || loop.nanos() - wroteAt >= gapNanos) {
      flush();
    }
  }

  @Override
  public boolean isWritable() {
    return state == State.OPEN && channel().isWritable();
  }

  @Override
  public void close() {
    flush();
    end();
  }

  /** Closes the link, and logs why. */
  void abandon(String reason) {
    if (state != State.CLOSED) {
      network.warn(peer().isEmpty() ? remote : peer(), reason);
      end();
    }
  }

  @Override
  public boolean isConnected() {
    return channel != null && channel.isActive();
  }

  void tick() {
    quietTicks++;
    if (state != State.OPEN) {
      tickOpening();
    } else if (quietTicks >= SILENT_TICKS) {
      // Waiting longer would leave a healed link at the mercy of TCP's doubling retransmissions.
      if (network.self().role() == Role.TOOL) {
        // A command says in its own words which nodes did not answer, if that matters.
        end();
      } else {
        abandon("it has gone silent");
      }
    } else if (loop.nanos() - wroteAt >= KEEP_ALIVE_NANOS) {
      writeEnvelope();
    }
  }

  /**
   * A starved server needs seconds for its first handshake, and a fresh dial would only give it
   * more to do. Commands give their own verdict.
   */
  private void tickOpening() {
    boolean isPatient = network.self().role() != Role.TOOL && isConnected();
    if (quietTicks < (isPatient ? HANDSHAKE_TICKS : OPENING_TICKS)) {
      return;
    }
    if (isPatient && dialer) {
      abandon("it took the connection, and did not finish the handshake");
    } else {
      end();
    }
  }

  int quietTicks() {
    return quietTicks;
  }

  private boolean hasWaitedLong() {
    return queued.size() % MESSAGES_A_GLANCE == 0
        && loop.nanos() - queuedAt > gapNanos + LONG_TURN_NANOS;
  }

  private void flushWhenDue() {
    flushDue = false;
    flush();
  }

  private void end() {
    if (state == State.CLOSED) {
      return;
    }
    boolean known = dialer || state == State.OPEN;
    state = State.CLOSED;
    queued.clear();
    network.forget(this);
    if (channel != null) {
      channel.close();
    }
    if (known) {
      loop.execute(() -> listener.closed(this));
    }
  }

  /** Encodes the queued messages, if any, straight into the socket's buffer as one Envelope. */
  private void writeEnvelope() {
    if (channel().isActive() && channel().bytesBeforeWritable() > MAX_BACKLOG_BYTES) {
      abandon("it is not reading what it is sent");
      return;
    }
    ByteBuf frame = newFrame(queuedBytes);
    var out = CodedOutputStream.newInstance(frame.nioBuffer(Integer.BYTES, queuedBytes));
    try {
      for (Message message : queued) {
        out.writeMessage(Envelope.MESSAGES_FIELD_NUMBER, message);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    frame.writerIndex(Integer.BYTES + queuedBytes);
    queued.clear();
    queuedBytes = 0;
    write(frame);
  }

  private ByteBuf newFrame(int length) {
    return channel().alloc().ioBuffer(Integer.BYTES + length).writeInt(length);
  }

  private void write(byte[] bytes) {
    write(newFrame(bytes.length).writeBytes(bytes));
  }

  private void write(ByteBuf frame) {
    wroteAt = loop.nanos();
    channel().writeAndFlush(frame, channel().voidPromise());
  }

  private Channel channel() {
    return Objects.requireNonNull(channel);
  }

  private void answer(byte[] theirs) throws IOException, CertificateEncodingException {
    Greeting greeting = Greeting.parseFrom(theirs);
    peerFormat = greeting.getFormat();
    boolean tooOld = peerFormat < Release.PREVIOUS_FORMAT;
    if (!dialer) {
      if (tooOld || !listener.admitsRelease(Role.valueOf(greeting.getRole()), peerFormat)) {
        write(ReleaseCheck.REFUSAL.toByteArray());
        throw new ProtocolException(tooOld ? ReleaseCheck.TOO_OLD : ReleaseCheck.LEFT_BEHIND);
      }
      write(handshake.greeting());
    } else if (tooOld && !greeting.equals(ReleaseCheck.REFUSAL)) {
      throw new ProtocolException(ReleaseCheck.TOO_OLD);
    }
    byte[] proof = handshake.prove(theirs, listenerCertificate());
    // A write that failed has closed the link.
    if (state == State.AWAITING_GREETING) {
      state = State.AWAITING_PROOF;
      if (!(listener instanceof AddressCheck)) {
        write(proof);
      }
    }
  }

  private void read(ByteBuf frame) throws IOException, CertificateEncodingException {
    switch (state) {
      case AWAITING_GREETING -> answer(ByteBufUtil.getBytes(frame));
      case AWAITING_PROOF -> {
        peer = handshake.verify(ByteBufUtil.getBytes(frame));
        if (listener instanceof AddressCheck check) {
          end();
          check.answered(peer);
          return;
        }
        loop.run(() -> listener.greeted(this, peer.affiliation()));
        if (handshake.admits(peer)) {
          admit();
        } else if (handshake.isBetweenMembers(peer)) {
          abandon(
              "it %s, and this process %s"
                  .formatted(
                      Affiliations.describe(peer.affiliation()),
                      Affiliations.describe(network.self().cluster().get())));
        } else {
          end();
        }
      }
      case OPEN -> {
        Envelope envelope = Envelope.parseFrom(frame.nioBuffer());
        loop.run(() -> deliver(envelope));
      }
      case MOVING, CLOSED -> {}
    }
  }

  private void admit() {
    LinkThread thread = network.threadFor(peer.role());
    if (thread == null) {
      open();
    } else {
      state = State.MOVING;
      channel().deregister().addListener(_ -> moveTo(thread));
    }
  }

  private void open() {
    state = State.OPEN;
    quietTicks = 0;
    loop.run(() -> listener.opened(this));
  }

  /** The last that the old loop does with the link. */
  private void moveTo(LinkThread thread) {
    if (state != State.MOVING) {
      return;
    }
    network.forget(this);
    network = thread.network();
    loop = network.loop();
    listener = thread.standIn(this, listener);
    loop.execute(() -> loop.eventLoop().register(channel()).addListener(this::arrived));
  }

  private void arrived(Future<?> registered) {
    if (registered.isSuccess() && state == State.MOVING && network.admit(this)) {
      open();
      // Frames that came close behind the proof are waiting in the reader.
      channel().pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER);
    } else {
      end();
    }
  }

  private void deliver(Envelope envelope) {
    for (int i = 0; i < envelope.getMessagesCount() && state == State.OPEN; i++) {
      listener.received(this, envelope.getMessages(i));
    }
  }

  private byte[] listenerCertificate() throws IOException, CertificateEncodingException {
    SslHandler tls = channel().pipeline().get(SslHandler.class);
    if (tls == null) {
      return new byte[0];
    }
    SSLSession session = tls.engine().getSession();
    return (dialer ? session.getPeerCertificates() : session.getLocalCertificates())
        [0].getEncoded();
  }

  private final class Reader extends ByteToMessageDecoder {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (dialer) {
        write(handshake.greeting());
      }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
        throws IOException, CertificateEncodingException {
      if (state == State.CLOSED) {
        in.skipBytes(in.readableBytes());
        return;
      }
      if (state == State.OPEN) {
        quietTicks = 0;
      }
      if (state == State.MOVING || in.readableBytes() < Integer.BYTES) {
        return;
      }
      long length = in.getUnsignedInt(in.readerIndex());
      if (length > (state == State.OPEN ? MAX_FRAME_BYTES : MAX_HANDSHAKE_BYTES)) {
        throw new ProtocolException("it does not speak the protocol of Gavel's nodes");
      }
      if (in.readableBytes() >= Integer.BYTES + length) {
        read(in.skipBytes(Integer.BYTES).readSlice((int) length));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      end();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (failure instanceof Error) {
        loop.fail(failure);
      } else if (failure instanceof IOException) {
        // A reset by a peer that died or hung up. The listener reports what matters.
        end();
      } else {
        abandon(
            String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage()));
      }
    }
  }
}
