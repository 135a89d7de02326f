package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import gavel.protocol.wire.Echo;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each machine's clock is a function of the true time. */
class NodeClockTest {
  private record Sent(long arrival, Echo echo) {}

  private final NodeClock clock = new NodeClock(0);
  private final Queue<Sent> watermarks = new ArrayDeque<>();
  private LongUnaryOperator lane = time -> time;
  private LongUnaryOperator node = time -> time;
  private long up;
  private long down;
  private long beatAt;
  private long longestStand;

  @ParameterizedTest
  @CsvSource({
    "0.083, 200, 0",
    "0.0005, 200, 0",
    "-0.083, 0, 200",
    "-0.0005, 0, 200",
    "0.083, 1, 1",
    "-0.083, 1, 1"
  })
  void theBoundsFollowASlew(double rate, long up, long down) {
    this.up = up;
    this.down = down;
    lane = time -> time + Math.round(Math.max(0, time - 5000) * rate);
    // The first echo that can show it takes two heartbeats to come.
    beatUntil(5400);
    while (beatAt < 600_000) {
      beat();
      assertBoundsHold(20);
    }
    assertThat(longestStand).isZero();
  }

  @ParameterizedTest
  @CsvSource({"150, 0, 0, 200", "0, 150, 200, 0", "0, 250, 200, 0", "900, 0, 1, 1"})
  void theBoundsAreRightAgainSoonAfterASuspend(long laneLost, long nodeLost, long up, long down) {
    this.up = up;
    this.down = down;
    lane = time -> time - Math.clamp(time - 5010, 0, laneLost);
    node = time -> time - Math.clamp(time - 5010, 0, nodeLost);
    beatUntil(7000);
    assertBoundsHold(1);
  }

  @Test
  void aSlewThatASlowLinkHidesMakesNoDateOver100MillisLate() {
    lane = time -> time + Math.max(0, time - 5000) / 12;
    beatUntil(5000);
    up = 240;
    while (beatAt < 10_000) {
      beat();
      assertThat(clock.earliest(lane.applyAsLong(beatAt))).isLessThanOrEqualTo(beatAt + 100);
    }
  }

  @ParameterizedTest
  @CsvSource({"500, 0", "500, 2", "500, 5", "500, 20", "250, 3", "2000, 0", "2000, 10"})
  void norDoesAGentleOne(long oneIn, long jitter) {
    lane = time -> time + Math.max(0, time - 5000) / oneIn;
    beatUntil(5000);
    var random = new Random(1);
    while (beatAt < 600_000) {
      up = 240 + random.nextLong(jitter + 1);
      beat();
      assertThat(clock.earliest(lane.applyAsLong(beatAt))).isLessThanOrEqualTo(beatAt + 100);
    }
  }

  /** The lane sees the same as of a link that slowly gets slower the other way. */
  @Test
  @Tag("known-limit")
  void aSlewIsKnownToMakeDatesLateIfTheLinkSlowsAsFast() {
    lane = time -> time + Math.max(0, time - 5000) / 500;
    while (beatAt < 100_000) {
      up = lane.applyAsLong(beatAt) - beatAt;
      beat();
    }
    assertThat(clock.earliest(lane.applyAsLong(beatAt))).isGreaterThan(beatAt + 100);
  }

  @Test
  @Tag("known-limit")
  void aSuspendThatIsShorterThanTheUplinkIsKnownToGoUnseen() {
    up = 200;
    lane = time -> time - Math.clamp(time - 5010, 0, 180);
    beatUntil(7000);
    assertThat(longestStand).isZero();
  }

  /** They must also be about as tight as the round trip. */
  private void assertBoundsHold(long within) {
    long local = lane.applyAsLong(beatAt + down);
    long truth = node.applyAsLong(beatAt + down);
    assertThat(clock.earliest(local) - truth).isBetween(-down - within, within);
    assertThat(clock.latest(local) - truth).isBetween(-within, up + 2 * within);
  }

  private void beatUntil(long time) {
    while (beatAt < time) {
      beat();
    }
  }

  private void beat() {
    beatAt += Deadlines.GATEWAY_HEARTBEAT;
    long now = lane.applyAsLong(beatAt + down);
    while (!watermarks.isEmpty() && watermarks.element().arrival() < beatAt) {
      clock.echo(watermarks.remove().echo());
    }
    longestStand = Math.max(longestStand, clock.heartbeat(node.applyAsLong(beatAt), now));
    long arrival = beatAt + down + up;
    var echo = Echo.newBuilder().setSentAt(now).setReceivedAt(node.applyAsLong(arrival));
    watermarks.add(new Sent(arrival, echo.build()));
  }
}
