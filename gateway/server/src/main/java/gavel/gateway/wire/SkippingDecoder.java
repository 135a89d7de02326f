package gavel.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import java.util.List;
import java.util.function.Consumer;

/** Netty's decoder, which between frames lets a socket take the bids that need no decoder. */
final class SkippingDecoder extends WebSocket13FrameDecoder {
  private final Consumer<ByteBuf> skip;
  private boolean betweenFrames;

  SkippingDecoder(WebSocketDecoderConfig config, Consumer<ByteBuf> skip) {
    super(config);
    this.skip = skip;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (betweenFrames) {
      skip.accept(in);
      if (TextFrames.isCutShort(in)) {
        // A busy lane's slices of input each end within a bid, which can be taken with the next.
        return;
      }
    }
    if (in.isReadable()) {
      super.decode(context, in, out);
      betweenFrames = !out.isEmpty();
    }
  }

  /** How much it holds of a frame that is not yet whole. */
  int heldBytes() {
    return actualReadableBytes();
  }

  /** Whether the next byte begins a frame. */
  boolean isBetweenFrames() {
    return betweenFrames && actualReadableBytes() == 0;
  }
}
