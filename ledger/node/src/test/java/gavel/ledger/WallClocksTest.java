package gavel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WallClocksTest {
  private static final long HOUR = 3_600_000;
  private static final List<String> VOTERS = List.of("a", "b", "c");

  @Test
  void aWebhooksTimeFollowsNeitherOneWrongClockNorAShardThatIsAhead() {
    var clocks = new WallClocks(new StillLoop(), "self");
    long now = 100 * HOUR;
    clocks.heard("a", now);

    clocks.heard("b", now - HOUR);
    assertThat(clocks.median(VOTERS, now)).isEqualTo(now);

    clocks.heard("c", now);
    assertThat(clocks.median(VOTERS, now + HOUR)).isEqualTo(now);
  }
}
