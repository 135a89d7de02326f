package gavel.gateway.fanout;

import static gavel.gateway.fanout.SeededLane.LOTS;
import static gavel.gateway.fanout.SeededLane.SALE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.json.Fields;
import org.junit.jupiter.api.Test;

/** A lane with 2,000 pages on one lot measures itself, and knows when it has no time for that. */
class DrillTest {
  private static final long STOLEN_NANOS = 3_000_000;

  private final SeededLane lane = new SeededLane(1);
  private final FakeSockets sockets = new FakeSockets();
  private final Fanout fanout = lane.fanout(sockets, new ClientMemory(1 << 30));
  private long nanosAWrite = 20_000;

  DrillTest() {
    admit(2_000);
  }

  private void admit(int pages) {
    for (int page = 0; page < pages; page++) {
      Screen screen = fanout.open(sockets.new Socket(_ -> lane.spend(nanosAWrite)), Watch::new);
      screen.join(SALE);
      String join = "{\"sale\":\"" + SALE + "\",\"lots\":[\"0\"]}";
      Join.of(Fields.parse(join.getBytes(UTF_8)), LOTS).applyTo(screen);
    }
    lane.run(100, () -> {});
  }

  private int drillFor(int seconds) {
    return drillFor(seconds, () -> {});
  }

  private int drillFor(int seconds, Runnable meanwhile) {
    int drills = 0;
    for (long end = lane.millis() + 1000L * seconds;
        lane.millis() < end;
        lane.run(500, meanwhile)) {
      if (fanout.drill.isDue()) {
        fanout.drill.start();
        drills++;
      }
    }
    return drills;
  }

  private Calm.Outlook outlook() {
    return fanout.calm.outlook(lane.serverTime());
  }

  private int speed() {
    return fanout.drill.speed().mean();
  }

  @Test
  void findsItsSpeedWithNoBidAndThenSeldomLooks() {
    assertThat(speed()).isZero();
    drillFor(20);
    assertThat(speed()).isBetween(9_500, 10_500);
    assertThat(drillFor(60)).isEqualTo(3);
  }

  @Test
  void oneSlowDrillIsSoonFollowedUp() {
    drillFor(20);
    nanosAWrite *= 3;
    drillFor(25);
    assertThat(speed()).isBetween(3_200, 3_500);
  }

  /** As when a host takes the machine away, or its network's work takes the cores. */
  @Test
  void timeOutsideTheSweepCounts() {
    drillFor(20, () -> lane.spend(STOLEN_NANOS));
    assertThat(speed()).isBetween(3_500, 6_000);
  }

  @Test
  void aStormIsNoMeasureOfTheMachine() {
    drillFor(20);
    nanosAWrite *= 3;
    fanout.drill.start();
    lane.run(3_000, () -> lane.bid(0));
    lane.run(1_000, () -> {});
    assertThat(speed()).isBetween(9_500, 10_500);
  }

  @Test
  void forgetsWhatItMeasuredWithAFewPages() {
    drillFor(20);
    assertThat(fanout.drill.isOutgrown()).isFalse();
    admit(3_000);
    assertThat(fanout.drill.isOutgrown()).isTrue();
    nanosAWrite *= 2;
    assertThat(drillFor(2)).isEqualTo(1);
    assertThat(fanout.drill.isOutgrown()).isFalse();
    assertThat(speed()).isBetween(4_700, 5_300);
  }

  @Test
  void waitsWhilePagesArrive() {
    for (int second = 0; second < 5; second++) {
      admit(300);
      lane.run(900, () -> {});
      assertThat(fanout.drill.isDue()).isFalse();
    }
    assertThat(drillFor(2)).isPositive();
  }

  @Test
  void isNotCalmInAStormOrNearAClose() {
    lane.bid(0);
    lane.run(200, () -> {});
    assertThat(outlook().isCalm()).as("after one bid").isTrue();
    lane.run(300, () -> lane.bid(0));
    assertThat(outlook().isCalm()).isFalse();
    lane.run(4_000, () -> {});
    assertThat(outlook().isCalm()).isTrue();

    Calm.Outlook late = fanout.calm.outlook(SeededLane.ENDS_AT - 5_000);
    assertThat(late.isCalm()).isFalse();
    assertThat(late.closing()).containsExactly(SALE);
  }
}
