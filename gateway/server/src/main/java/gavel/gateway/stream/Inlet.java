package gavel.gateway.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds what a stream has sent, undecoded, while it must wait at the {@link Turnstile}. */
final class Inlet extends ChannelDuplexHandler {
  private static final int SLICE_BYTES = 256;

  /** The stream behind it. */
  interface Reader {
    boolean mustQueue();

    /** Call when the inlet begins or ceases to hold anything. */
    void pace();
  }

  private final Turnstile turnstile;
  private final Reader reader;
  private @Nullable ChannelHandlerContext context;
  private @Nullable ByteBuf held;

  Inlet(Turnstile turnstile, Reader reader) {
    this.turnstile = turnstile;
    this.reader = reader;
  }

  boolean isHolding() {
    return held != null;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    this.context = context;
    ByteBuf bytes = (ByteBuf) message;
    if (held == null && turnstile.isOpen()) {
      context.fireChannelRead(bytes);
      return;
    }
    // Any message may change whether the rest must queue.
    while (held == null && bytes.isReadable() && !reader.mustQueue()) {
      context.fireChannelRead(slice(bytes));
    }
    if (bytes.isReadable()) {
      hold(context, bytes);
    }
    bytes.release();
  }

  private void hold(ChannelHandlerContext context, ByteBuf bytes) {
    if (held == null) {
      held = Unpooled.copiedBuffer(bytes);
      turnstile.await(this);
      reader.pace();
    } else if (held.readableBytes() < Socket.MAX_BYTES_A_TURN) {
      held = Unpooled.copiedBuffer(held, bytes);
    } else {
      context.close();
    }
  }

  /** Returns whether more is left. */
  boolean passSome() {
    ChannelHandlerContext next = Objects.requireNonNull(context);
    ByteBuf bytes = Objects.requireNonNull(held);
    if (next.channel().isActive()) {
      do {
        next.fireChannelRead(slice(bytes));
      } while (bytes.isReadable() && !reader.mustQueue());
      if (bytes.isReadable()) {
        return true;
      }
    }
    held = null;
    next.fireChannelReadComplete();
    return false;
  }

  private static ByteBuf slice(ByteBuf bytes) {
    return bytes.readRetainedSlice(Math.min(SLICE_BYTES, bytes.readableBytes()));
  }

  /** A decoder that has had only part of a frame asks for more, even of a paused socket. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (held == null) {
      context.read();
    }
  }
}
