package gavel.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import gavel.gateway.api.Api;
import gavel.gateway.api.PlainPosts;
import gavel.transport.HttpDate;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands before a connection's HTTP codec, and takes the plain bids that arrive alone while the
 * connection is idle. The codec sees neither them nor their answers, and gets everything else.
 */
final class BidShortcut extends ChannelInboundHandlerAdapter {
  private static final byte[] STAYS = "\r\n\r\n".getBytes(US_ASCII);
  private static final byte[] CLOSES = "\r\nconnection: close\r\n\r\n".getBytes(US_ASCII);
  private static final byte[] RECONNECT = ("\r\n" + Api.RECONNECT + ": true").getBytes(US_ASCII);
  private static final byte[] DATE = "\r\ndate: ".getBytes(US_ASCII);
  private static final byte[] NOTHING = {};

  private final HttpConnection connection;
  private final PlainPosts posts;
  private @Nullable ChannelHandlerContext context;

  /** Whether the codec is known to hold no part of a request. */
  private boolean betweenRequests = true;

  /** A bid's head, which some clients send ahead of its body. */
  private byte[] begun = NOTHING;

  private String token = "";

  BidShortcut(HttpConnection connection, PlainPosts posts) {
    this.connection = connection;
    this.posts = posts;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (betweenRequests && connection.isIdle() && takes(input)) {
      input.release();
    } else if (begun.length == 0) {
      pass(context, input);
    } else {
      ByteBuf whole = Unpooled.wrappedBuffer(Unpooled.wrappedBuffer(begun), input);
      begun = NOTHING;
      pass(context, whole);
    }
  }

  /** Whether the next input begins a request, which would be handled at once. */
  boolean isClear() {
    return betweenRequests && begun.length == 0 && connection.isIdle();
  }

  private boolean takes(ByteBuf input) {
    int length = begun.length + input.readableBytes();
    if (length > PlainPosts.MOST_BYTES) {
      return false;
    }
    System.arraycopy(begun, 0, posts.bytes, 0, begun.length);
    input.getBytes(input.readerIndex(), posts.bytes, begun.length, input.readableBytes());
    PlainPosts.Found found = posts.read(length);
    // Only once, so that a trickle is not read again and again.
    if (found == PlainPosts.Found.PART && begun.length == 0) {
      begun = ByteBufUtil.getBytes(input);
      return true;
    }
    if (found != PlainPosts.Found.BID) {
      return false;
    }
    token = posts.token(token);
    boolean placed = connection.place(posts.bid(), token);
    begun = placed ? NOTHING : begun;
    return placed;
  }

  /** The last byte goes alone. If a request ends with it, the codec is between requests. */
  private void pass(ChannelHandlerContext context, ByteBuf input) {
    int bytes = input.readableBytes();
    if (input.readableBytes() > 1) {
      context.fireChannelRead(input.readRetainedSlice(input.readableBytes() - 1));
    }
    if (input.isReadable()) {
      long before = connection.requestsRead();
      context.fireChannelRead(input);
      betweenRequests = connection.requestsRead() > before;
      connection.memory.passed(bytes, betweenRequests);
    } else {
      input.release();
    }
  }

  /** Writes the answer to a bid that it took. */
  ChannelFuture answer(int status, byte[] json, boolean keepAlive, boolean reconnect) {
    ChannelHandlerContext here = Objects.requireNonNull(context);
    byte[] head = posts.head(status);
    byte[] length = Integer.toString(json.length).getBytes(US_ASCII);
    byte[] mark = reconnect ? RECONNECT : NOTHING;
    byte[] end = keepAlive ? STAYS : CLOSES;
    byte[] date = HttpDate.now().array();
    int headBytes = head.length + length.length + DATE.length + date.length + mark.length;
    byte[] all = new byte[headBytes + end.length + json.length];
    ByteBuffer.wrap(all).put(head).put(length).put(DATE).put(date).put(mark).put(end).put(json);
    return here.writeAndFlush(here.alloc().ioBuffer(all.length).writeBytes(all));
  }
}
