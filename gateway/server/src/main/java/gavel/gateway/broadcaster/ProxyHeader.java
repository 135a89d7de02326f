package gavel.gateway.broadcaster;

import gavel.gateway.RemoteEnd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;

/** Takes the PROXY header, if there is one, off the start of a connection from a balancer. */
final class ProxyHeader {
  private final EmbeddedChannel decoder = new EmbeddedChannel();

  ProxyHeader(RemoteEnd peer) {
    peer.listenOn(decoder.pipeline());
  }

  /** Leaves in the input only what follows the header. Returns whether more of that is to come. */
  boolean strip(Bytes input) throws IOException {
    try {
      decoder.writeInbound(Unpooled.wrappedBuffer(input.copy()));
    } catch (DecoderException e) {
      throw new IOException("a bad PROXY header", e);
    }
    input.clear();
    for (ByteBuf rest; (rest = decoder.readInbound()) != null; rest.release()) {
      input.add(ByteBufUtil.getBytes(rest));
    }
    return input.size() == 0;
  }

  void release() {
    try {
      decoder.finishAndReleaseAll();
    } catch (DecoderException _) {
      // Half a header is no news once its connection has ended.
    }
  }
}
