package gavel.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.Limits;
import gavel.gateway.auth.Tokens;
import gavel.ports.Loop;
import gavel.protocol.wire.Topic;
import gavel.routing.Router;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Screens on a lane whose tasks never run, so that nothing is ever written. */
class ScreenTest {
  private static final class StoppedLoop implements Loop {
    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {}

    @Override
    public void schedule(long delayNanos, Runnable task) {}
  }

  private final Loop loop = new StoppedLoop();
  private final Streams lane =
      new Streams(
          loop,
          new Router(loop, (_, _) -> null, List.of("nowhere:1")),
          new Tokens(List.of("a secret of more than thirty-two bytes")),
          null,
          Limits.DEFAULT,
          1,
          new StreamMetrics(new PrometheusRegistry()));

  private Screen screen() {
    return new Screen(lane, new Outbox(new EmbeddedChannel(), () -> {}));
  }

  @Test
  void aClientThatIsNeverWrittenDoesNotKeepTheWatchesThatItEnded() {
    Screen screen = screen();
    screen.watch(Messages.topic("s", "kept"), 0);
    for (int n = 0; n < 1_000; n++) {
      Topic topic = Messages.topic("s", "" + n);
      screen.watch(topic, 0);
      screen.unwatch(topic);
    }
    assertThat(screen.dueCount()).isBetween(1, 4);
  }
}
