package gavel.ledger.clocks;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import gavel.ports.Distance;
import gavel.protocol.wire.Watermark;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class WallClocksTest {
  private static final long HOUR = 3_600_000;
  private static final List<String> VOTERS = List.of("a", "b", "c");

  private final StillLoop loop = new StillLoop();
  private final WallClocks clocks = new WallClocks(loop, "self");

  @Test
  void aWebhooksTimeFollowsNeitherOneWrongClockNorAShardThatIsAhead() {
    long now = 100 * HOUR;
    clocks.heard("a", now, Distance.NONE);

    clocks.heard("b", now - HOUR, Distance.NONE);
    assertThat(clocks.median(VOTERS, now)).isEqualTo(now);

    clocks.heard("c", now, Distance.NONE);
    assertThat(clocks.median(VOTERS, now + HOUR)).isEqualTo(now);
  }

  @Test
  void aFarPeersSmallFallIsBelievedOnlyOnceItHasLasted() {
    assertThat(farOffsetAfter(0, 0)).isZero();
    assertThat(farOffsetAfter(100, -10)).as("a slew").isEqualTo(-10);
    assertThat(farOffsetAfter(400, -300)).as("a lost packet").isEqualTo(-10);
    assertThat(farOffsetAfter(599, -300)).isEqualTo(-10);
    assertThat(farOffsetAfter(1, -300)).isEqualTo(-300);
    assertThat(farOffsetAfter(100, -HOUR)).as("a wrong clock").isEqualTo(-HOUR);
    assertThat(farOffsetAfter(100, 0)).isZero();
  }

  private long farOffsetAfter(long millis, long offset) {
    loop.millis += millis;
    clocks.heard("a", loop.millis + offset - 140, new Distance(280));
    return clocks.offsets(VOTERS)[0];
  }

  @Test
  void aGatewayCountsOnceAndOnlyWhileItIsHeard() {
    loop.wall = OptionalLong.of(0);
    report(1, HOUR, 0);
    report(1, HOUR, 0);
    assertThat(clocks.majority()).isEmpty();

    report(2, HOUR, 0);
    assertThat(clocks.majority()).hasValue(HOUR);

    loop.millis += 10_000;
    assertThat(clocks.majority()).hasValue(0);
  }

  @Test
  void clocksThatAreEachWrongInTheirOwnWayAreNoMajority() {
    loop.wall = OptionalLong.of(0);
    report(1, HOUR, 0);
    report(2, 2 * HOUR, 0);
    assertThat(clocks.majority()).isEmpty();
  }

  @Test
  void readingsThatWaitedOutAStallDoNotLookLikeSlowClocks() {
    loop.wall = OptionalLong.of(0);
    report(1, 0, 3000);
    report(2, 0, 3000);
    assertThat(clocks.majority()).hasValue(0);
  }

  private void report(long gateway, long offset, long age) {
    var watermark = Watermark.newBuilder().setHeartbeat(loop.millis - age);
    watermark.getWallClockBuilder().setGateway(gateway).setTime(watermark.getHeartbeat() + offset);
    clocks.heard(watermark.build());
  }
}
