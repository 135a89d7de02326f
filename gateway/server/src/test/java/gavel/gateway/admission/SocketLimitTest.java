package gavel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class SocketLimitTest {
  @Test
  void nobodyIsAcceptedAtTheLimitUntilSomeoneLeaves() {
    var listener = new EmbeddedChannel(new SocketLimit(2));
    var first = new EmbeddedChannel();
    listener.writeInbound(first);
    assertThat(listener.config().isAutoRead()).isTrue();
    listener.writeInbound(new EmbeddedChannel());
    assertThat(listener.config().isAutoRead()).isFalse();
    first.close();
    listener.runPendingTasks();
    assertThat(listener.config().isAutoRead()).isTrue();
  }
}
