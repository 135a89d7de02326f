package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;

class SlowHandshakeTest extends RouterFixture {
  @Test
  void aLaneLetsASlowNodeFinishTheHandshakeThatItHasBegun() {
    cluster.pass(1_000);
    FakeCluster.Wire old = Objects.requireNonNull(a.wire);
    old.severed = true;
    a.handshakeMillis = 3_000;
    a.dials = 0;
    cluster.pass(5_000);
    assertThat(a.wire).isNotNull().isNotSameAs(old);
    assertThat(a.dials).isEqualTo(1);
  }

  @Test
  void aLaneDialsAfreshWhileNoConnectionIsTaken() {
    cluster.pass(1_000);
    a.silent = true;
    a.dials = 0;
    cluster.pass(5_000);
    assertThat(a.dials).isGreaterThan(4);
  }
}
