package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class UnsentBytesTest {
  @Test
  void aDownloadProgressesWhileItIsTakenButNotByADribble() {
    var channel = new EmbeddedChannel();
    ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
    waiting.addMessage(Unpooled.wrappedBuffer(new byte[1 << 20]), 1 << 20, channel.newPromise());
    waiting.addFlush();
    var unsent = new UnsentBytes(channel);
    unsent.mark();
    waiting.removeBytes(UnsentBytes.PROGRESS_BYTES);
    assertThat(unsent.isShrinking()).isTrue();
    waiting.removeBytes(100);
    assertThat(unsent.isShrinking()).isFalse();
  }
}
