package gavel.gateway.admission;

import gavel.gateway.admission.InputScheduler.Rank;
import gavel.ports.Deadlines;
import gavel.routing.Intake;
import gavel.routing.Intake.Deferral;
import gavel.routing.Share;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The first handler of a client's connection. It holds what has been read, undecoded, while that
 * must wait at the {@link InputScheduler}, and leaves the rest in the socket.
 *
 * <p>Neither wait may cost a bidder a lot. So each has a {@link Deferral}, which holds closes back
 * and dates any bid from when the wait began.
 */
public final class Inlet extends ChannelDuplexHandler implements Intake.Connection {
  /** With this much held, the socket is not read. */
  private static final int FULL_BYTES = 16 << 10;

  /**
   * Far more than one read holds. Netty reads a socket to its end, paused or not, once the client
   * has half closed it.
   */
  public static final int MAX_BYTES = 128 << 10;

  /**
   * More than a bidder's whole burst. Input beyond this has waited for its own sender, who could
   * otherwise hold closes back for ever by keeping a socket full.
   */
  static final int MAX_UNREAD_BYTES = 256 << 10;

  /** Of a client that has hung up, so much is handled at once. It covers any one bid. */
  private static final int LAST_BYTES = 4 << 10;

  /** A sender that has not been in line for this long gets a head start, as in FQ-CoDel. */
  private static final long REST_MILLIS = 250;

  /**
   * Late input may place a bid for each such span that is left before its deadline, and always one.
   * So the larger the crowd, the less each gets, and a round of them all still ends in time.
   */
  private static final long MILLIS_A_LATE_BID = 900;

  /** What the connection is being used for. */
  public interface Reader {
    Rank rank();

    default Share share() {
      return Share.UNKNOWN;
    }

    /** As {@link Intake.Connection#onlyHouse}. */
    default String onlyHouse() {
      return "";
    }

    /** Sees the input that is next, before it is ranked. */
    default void preview(ByteBuf input) {}

    /** Whether this read, if it is next, is whole and too short to be any part of a bid. */
    default boolean isChatter(ByteBuf input) {
      return false;
    }

    /** Whether this read, if it is next, is brief and timed, so that a wait would falsify it. */
    default boolean isTimed(ByteBuf input) {
      return false;
    }

    /** Whether this read may hold messages that were sent at different times. */
    default boolean holdsSeveral(ByteBuf input) {
      return false;
    }

    /** How much it is given each time that its turn comes. */
    int bytesAVisit();

    /** Hears that {@link #isBehind} may have become false. */
    default void caughtUp() {}

    /** Hears that {@link #heldBytes} has grown. */
    default void inputHeld() {}
  }

  /** One read of the socket. */
  private static final class Chunk {
    final ByteBuf bytes;

    /** The earliest that it can have come. */
    final long since;

    @Nullable Deferral deferral;

    Chunk(ByteBuf bytes, long since) {
      this.bytes = bytes;
      this.since = since;
    }

    void release() {
      if (deferral != null) {
        deferral.release();
        deferral = null;
      }
    }
  }

  private final InputScheduler scheduler;
  private final long acceptedAt;
  private final Queue<Chunk> chunks = new ArrayDeque<>(1);
  private @Nullable ChannelHandlerContext context;
  private Reader reader;
  private long openedAt = Long.MIN_VALUE;
  private long waitedAtDoor;
  private boolean isFirstRequest = true;
  private int heldBytes;

  /** A read that holds no bid, and waits ahead of any chunk. */
  private @Nullable ByteBuf chatter;

  private long reads;
  private long visitedAt;
  private boolean wanted = true;
  private boolean paused;
  private boolean inLine;
  private boolean readSeveral;

  /** Since when the input that is next has awaited its present turn. */
  private long inLineSince;

  /** The bids placed since the sender last rested, and how many the input in hand allows. */
  private long bids;

  private long mostBids = Long.MAX_VALUE;

  /** From when the socket was paused, until it has been read to its end. */
  private @Nullable Deferral unread;

  private long unreadSince;
  private int unreadBytes;

  /** Whether the last read took the rest of what had lain unread. */
  private boolean readBacklog;

  public Inlet(InputScheduler scheduler, Reader reader) {
    this.scheduler = scheduler;
    this.reader = reader;
    acceptedAt = scheduler.loop.millis();
    visitedAt = acceptedAt - REST_MILLIS;
  }

  /** Passes on the input that a newcomer sent while it waited at the door for so long. */
  void greet(ByteBuf hello, long waitedMillis) {
    waitedAtDoor = waitedMillis;
    context().fireChannelRead(hello);
    context().fireChannelReadComplete();
  }

  /** Call once the request for which the client connected has had its answer. */
  public void forgetDoor() {
    isFirstRequest = false;
  }

  /** Gives the connection another use. */
  public void handTo(Reader next) {
    forgetDoor();
    reader = next;
    want(true);
  }

  /** Says whether the reader, for its part, would have the socket read. */
  public void want(boolean input) {
    wanted = input;
    steer();
  }

  /** Whether the lane has put off some of this client's input. */
  public boolean isBehind() {
    return !chunks.isEmpty() || unread != null;
  }

  /** How much input waits here for its turn. */
  public int heldBytes() {
    return heldBytes;
  }

  /** False if the input in hand is late, and its sender has had its share. */
  public boolean admitsBid() {
    return bids < mostBids;
  }

  public void countBid() {
    bids++;
  }

  Rank rank() {
    return reader.rank();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    if (scheduler.intake.isLagging()) {
      openedAt = acceptedAt - scheduler.socketTimes.apply(context.channel()).age();
    }
  }

  @Override
  public Share share() {
    return reader.share();
  }

  @Override
  public String onlyHouse() {
    return reader.onlyHouse();
  }

  @Override
  public long openedAt() {
    return openedAt;
  }

  @Override
  public long acceptedAt() {
    return acceptedAt;
  }

  @Override
  public long waitedAtDoor() {
    return isFirstRequest ? delayedByDoor() : 0;
  }

  @Override
  public long delayedByDoor() {
    // A request that comes long after the handshake did not wait for it.
    return scheduler.loop.millis() - acceptedAt < Deadlines.ANSWER ? waitedAtDoor : 0;
  }

  @Override
  public long quietFor() {
    return scheduler.socketTimes.apply(context().channel()).quietFor();
  }

  @Override
  public boolean isFollowed() {
    return readSeveral;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    dropAll();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Intake.Connection outer = scheduler.intake.swapConnection(this);
    try {
      take(context, (ByteBuf) message);
    } finally {
      scheduler.intake.swapConnection(outer);
    }
  }

  private void take(ChannelHandlerContext context, ByteBuf bytes) {
    // Whatever follows chatter must not wait for it.
    passChatter();
    readSeveral = reader.holdsSeveral(bytes);
    if (chunks.isEmpty()) {
      reader.preview(bytes);
    }
    if (!isBehind() && reader.isTimed(bytes)) {
      context.fireChannelRead(bytes);
      return;
    }
    if (!isBehind() && rank().holdsCloses() && reader.isChatter(bytes)) {
      takeChatter(bytes);
      return;
    }
    Rank rank = rank();
    if (!isBehind() && scheduler.isOpen(rank)) {
      long start = scheduler.loop.nanos();
      context.fireChannelRead(bytes);
      scheduler.spend(rank, scheduler.loop.nanos() - start);
      return;
    }
    if (heldBytes < MAX_BYTES) {
      hold(bytes, rank.holdsCloses());
    } else {
      context.close();
    }
    bytes.release();
    reader.inputHeld();
  }

  private void takeChatter(ByteBuf bytes) {
    if (scheduler.hasTimeForChatter()) {
      chatter = bytes;
      passChatter();
    } else {
      chatter = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bytes));
      bytes.release();
      scheduler.awaitChatter(this);
    }
  }

  /** Takes a turn in the line for chatter. */
  void visitChatter() {
    if (chatter != null) {
      passChatter();
      context().fireChannelReadComplete();
    }
  }

  private void passChatter() {
    if (chatter != null) {
      ByteBuf bytes = chatter;
      chatter = null;
      long start = scheduler.loop.nanos();
      context().fireChannelRead(bytes);
      scheduler.spendOnChatter(scheduler.loop.nanos() - start);
    }
  }

  private void hold(ByteBuf bytes, boolean mayHaveBids) {
    long now = scheduler.loop.millis();
    var chunk =
        new Chunk(
            Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bytes)),
            unread == null ? now : unreadSince);
    chunk.deferral = mayHaveBids ? scheduler.intake.defer(unread) : null;
    if (!inLine) {
      // What lay unread has done its waiting, but a socket that is never empty goes to the back.
      boolean flood = unread != null && unreadBytes + bytes.readableBytes() >= FULL_BYTES;
      joinLine(flood ? now : chunk.since, hasRested(now) ? Deadlines.TURN : 0);
    }
    chunks.add(chunk);
    reads++;
    heldBytes += bytes.readableBytes();
    unreadBytes += bytes.readableBytes();
    boolean emptied = bytes.isWritable();
    readBacklog = emptied && unread != null;
    if (emptied || unreadBytes >= MAX_UNREAD_BYTES) {
      releaseUnread();
    }
    paused |=
        heldBytes >= FULL_BYTES
            || (emptied && (chunks.size() > 1 || heldBytes > reader.bytesAVisit()));
    if (paused && mayHaveBids && unread == null) {
      unread = scheduler.intake.defer(null);
      unreadSince = now;
      unreadBytes = 0;
    }
    steer();
  }

  private void joinLine(long since, long headStart) {
    inLine = true;
    inLineSince = since;
    scheduler.await(this, since - headStart);
  }

  /** Takes one turn. Late input goes all at once, so that no backlog outlasts the load. */
  void visit() {
    long now = scheduler.loop.millis();
    bids = hasRested(now) ? 0 : bids;
    visitedAt = now;
    inLine = false;
    boolean hadItsShare = false;
    if (isLate(now)) {
      long left = chunks.element().since + Deadlines.ANSWER - now;
      mostBids = Math.max(1, Math.ceilDiv(left, MILLIS_A_LATE_BID));
      while (isLate(now)) {
        pass(chunks.element().bytes.readableBytes());
      }
      hadItsShare = !admitsBid();
      mostBids = Long.MAX_VALUE;
    } else {
      pass(reader.bytesAVisit());
    }
    if (!rank().holdsCloses()) {
      chunks.forEach(Chunk::release);
      releaseUnread();
    }
    if (!chunks.isEmpty()) {
      joinLine(now, 0);
    } else if (hadItsShare && readBacklog && unread != null) {
      // It will send more, and its next turn costs least if all of that waits in the socket.
      joinLine(unreadSince, 0);
    } else {
      resume();
    }
    context().fireChannelReadComplete();
  }

  private boolean hasRested(long now) {
    return now - visitedAt >= REST_MILLIS;
  }

  /** Whether the oldest input cannot wait for another turn, if that takes as long as this did. */
  private boolean isLate(long now) {
    long nextVisit = now + (now - inLineSince);
    return !chunks.isEmpty()
        && rank().holdsCloses()
        && chunks.element().deferral != null
        && nextVisit - chunks.element().since >= Deadlines.TURN;
  }

  private void pass(int most) {
    for (int left = most; left > 0 && !chunks.isEmpty(); ) {
      if (!context().channel().isActive()) {
        dropAll();
        return;
      }
      Chunk chunk = chunks.element();
      int length = Math.min(left, chunk.bytes.readableBytes());
      left -= length;
      heldBytes -= length;
      ByteBuf slice = chunk.bytes.readRetainedSlice(length);
      if (!chunk.bytes.isReadable()) {
        chunks.remove();
      }
      if (chunk.deferral == null) {
        context().fireChannelRead(slice);
      } else {
        chunk.deferral.run(() -> context().fireChannelRead(slice));
      }
      if (!chunk.bytes.isReadable()) {
        chunk.release();
      }
    }
  }

  private void resume() {
    paused = false;
    steer();
    if (unread != null) {
      long before = reads;
      scheduler.afterReading(
          () -> {
            if (reads == before) {
              releaseUnread();
              reader.caughtUp();
            }
          });
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (chunks.isEmpty() && chatter == null) {
      context.fireChannelReadComplete();
    } else if (context.channel().unsafe().recvBufAllocHandle().lastBytesRead() < 0) {
      passLast();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    passLast();
    context.fireExceptionCaught(cause);
  }

  /** The input has ended, and Netty is about to close the connection unless a bid keeps it open. */
  private void passLast() {
    passChatter();
    if (rank().holdsCloses()) {
      pass(LAST_BYTES);
    }
    dropAll();
    context().fireChannelReadComplete();
  }

  /** A decoder that has had only part of a message asks for more, even of a paused socket. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }

  private void steer() {
    context().channel().config().setAutoRead(wanted && !paused);
  }

  private void dropAll() {
    chunks.forEach(Chunk::release);
    chunks.clear();
    chatter = null;
    heldBytes = 0;
    releaseUnread();
  }

  private void releaseUnread() {
    if (unread != null) {
      unread.release();
      unread = null;
    }
  }

  private ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }
}
