package gavel.ledger.publishing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import gavel.ports.Link;
import gavel.ports.Region;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Message;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PublisherPaceTest {
  private final Publisher publisher =
      new Publisher(
          new StillLoop(),
          Region.NONE,
          GatewayHeartbeat::newBuilder,
          (_, _) -> GatewayHeartbeat.Lease.HELD);
  private final List<Gaps> links = Stream.generate(Gaps::new).limit(480).toList();

  PublisherPaceTest() {
    links.forEach(publisher::opened);
  }

  @Test
  void anEveningsStormIsNotPaced() {
    period(480, 500);
    publisher.announce();
    assertGaps(0);
  }

  @Test
  void busyLinksShareTheBudgetAtBothEndsUntilTheStormEnds() {
    period(160, 3300);
    assertGaps(8000);
    period(480, 3300);
    publisher.announce();
    assertGaps(16_000);
    period(160, 100);
    publisher.announce();
    assertGaps(0);
  }

  private void period(int busyLinks, int requests) {
    for (int i = 0; i < requests; i++) {
      publisher.requested(requireNonNull(publisher.gateway(links.get(i % busyLinks))), 1);
    }
    publisher.reviewPace();
  }

  private void assertGaps(int micros) {
    assertThat(links).allMatch(link -> link.here == micros && link.there == micros);
  }

  /** A link that notes the gap asked of each of its ends. */
  private static final class Gaps implements Link {
    int here;
    int there;

    @Override
    public void pace(int gapMicros) {
      here = gapMicros;
    }

    @Override
    public void send(Message message) {
      there = message.getHeartbeat().getWriteGapMicros();
    }

    @Override
    public String peer() {
      return "gateway";
    }

    @Override
    public Role peerRole() {
      return Role.GATEWAY;
    }

    @Override
    public String peerAddress() {
      return "";
    }

    @Override
    public void flush() {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
