package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.ports.Deadlines;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Only this module sees both the clients and the servers. */
class WaitsTest {
  @Test
  void bothClientsKnowTheServersDeadlines() throws IOException {
    assertKnown("ANSWER", Waits.ANSWER, Deadlines.ANSWER);
    assertKnown("QUEUE", Waits.QUEUE, Deadlines.QUEUE);
    assertKnown("USUAL_FAILOVER", Waits.USUAL_FAILOVER, Deadlines.USUAL_FAILOVER);
    assertKnown("FAILOVER", Waits.FAILOVER, Deadlines.FAILOVER);
  }

  @Test
  void aCopyFollowsARefusalButComesWithinTheGap() {
    assertThat(GavelClient.COPY_AFTER.toMillis())
        .isStrictlyBetween(Deadlines.OUTAGE_CALL, Deadlines.GAP);
    assertThat(Waits.BUSY_COPY_AFTER.toMillis()).isStrictlyBetween(Deadlines.QUEUE, Deadlines.GAP);
  }

  @Test
  void aRequestOutlastsItsAnswer() {
    assertThat(Waits.REQUEST.toMillis()).isGreaterThan(Deadlines.ANSWER);
  }

  @Test
  void aBidderWhoIsSentAwayCanTryTwoGatewaysWithinTheNotice() {
    assertThat(2 * LotStream.HEAD_START.toMillis()).isLessThan(Deadlines.NOTICE);
  }

  @Test
  void aStreamPingsBeforeAGatewayCallsItIdle() {
    assertThat(LotStream.QUIET).isLessThan(Limits.DEFAULT.idleTimeout());
  }

  private static void assertKnown(String name, Duration inJava, long millis) throws IOException {
    assertThat(inJava).as(name).hasMillis(millis);
    try (var pages = WaitsTest.class.getResourceAsStream("/gavel/web/client/waits.js")) {
      assertThat(pages).asString(UTF_8).contains("const " + name + "_MS = " + millis + ";");
    }
  }
}
