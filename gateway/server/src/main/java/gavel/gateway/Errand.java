package gavel.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.gateway.admission.InputScheduler;
import gavel.routing.Intake;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Puts aside a request that plainly moves no end, while the lane is behind. Undecoded input holds
 * every close, and a glance costs a small part of what the request will. So a flood of reads or
 * registrations queues here, where neither closes nor bids wait for it. Anything that follows on
 * the connection ends the wait. See journal/errands.md.
 */
final class Errand extends ChannelInboundHandlerAdapter {
  private static final Pattern REGISTRATION =
      Pattern.compile("PUT /v1/sales/[^/?#\\s]+/my/registration ");

  private static final int MOST_BYTES = 8 << 10;

  private final HttpConnection connection;
  private final InputScheduler scheduler;
  private @Nullable ChannelHandlerContext context;

  /** A character for each byte. */
  private String held = "";

  /** Gives the request its deadline, and holds nothing back. */
  private Intake.@Nullable Deferral since;

  Errand(HttpConnection connection, InputScheduler scheduler) {
    this.connection = connection;
    this.scheduler = scheduler;
  }

  /** Whether input that begins a request is an errand, or part of one, with no bid behind it. */
  static boolean isLone(String input) {
    int end = endOfHead(input, 0);
    // Frames could follow a stream's handshake, and only another request a registration.
    return input.startsWith("GET ")
        ? end < 0 || end == input.length()
        : REGISTRATION.matcher(input).lookingAt() && (end < 0 || endOfHead(input, end) < 0);
  }

  /** Just after the next line that has nothing but spaces and control characters, or -1. */
  private static int endOfHead(String input, int from) {
    for (int at = input.indexOf('\n', from); at >= 0; at = input.indexOf('\n', at + 1)) {
      int next = at + 1;
      while (next < input.length() && input.charAt(next) <= ' ') {
        if (input.charAt(next++) == '\n') {
          return next;
        }
      }
    }
    return -1;
  }

  int heldBytes() {
    return held.length();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    boolean mayWait =
        !held.isEmpty() || (connection.shortcut.isClear() && scheduler.errandsMustWait());
    if (mayWait && held.length() + input.readableBytes() <= MOST_BYTES) {
      String all = held + new String(ByteBufUtil.getBytes(input), ISO_8859_1);
      if (isLone(all)) {
        if (held.isEmpty()) {
          since = scheduler.putOffErrand(connection.inlet, this::takeTurn);
        }
        held = all;
        input.release();
        return;
      }
    }
    // Under the date of the input in hand, since a bid may end in that.
    pass();
    context.fireChannelRead(input);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (context.channel().unsafe().recvBufAllocHandle().lastBytesRead() < 0) {
      // Netty is about to close the connection, unless a command keeps it open.
      pass();
    }
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    held = "";
    context.fireChannelInactive();
  }

  private void takeTurn() {
    if (!held.isEmpty()) {
      ChannelHandlerContext here = Objects.requireNonNull(context);
      Objects.requireNonNull(since).run(this::pass);
      here.fireChannelReadComplete();
    }
  }

  private void pass() {
    if (!held.isEmpty()) {
      ByteBuf request = Unpooled.wrappedBuffer(held.getBytes(ISO_8859_1));
      held = "";
      Objects.requireNonNull(context).fireChannelRead(request);
    }
  }
}
