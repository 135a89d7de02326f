package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import gavel.protocol.directory.BroadcasterHealth;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Some broadcasters were measured with a sale's first pages, and then its crowd came. */
class SharesTest {
  private final BroadcasterHealth flattered = health(13_000, true);
  private final BroadcasterHealth starved = health(4_000, true);
  private final BroadcasterHealth unmeasured = health(0, false);

  private static BroadcasterHealth health(int speed, boolean isOutgrown) {
    return BroadcasterHealth.newBuilder()
        .setSpeed(speed)
        .setSlowest(speed)
        .setFastest(speed)
        .setOutgrown(isOutgrown)
        .build();
  }

  @Test
  void anOutgrownSpeedWinsNoPagesButStillShowsAStarvedMachine() {
    var shares = new Shares(List.of(flattered, health(11_000, true), starved, unmeasured));
    assertThat(shares.capacity(flattered)).isEqualTo(shares.capacity(unmeasured));
    assertThat(shares.capacity(starved)).isCloseTo(4_000, withinPercentage(1));
  }

  @Test
  void theFirstToBeMeasuredAgainDoNotSeemSlow() {
    BroadcasterHealth again = health(8_500, false);
    var shares = new Shares(List.of(flattered, flattered, flattered, again, health(8_600, false)));
    assertThat(shares.capacity(again)).isCloseTo(shares.capacity(flattered), withinPercentage(2));
  }
}
