package gavel.gateway.fanout;

import static gavel.gateway.fanout.SeededLane.LOTS;
import static gavel.gateway.fanout.SeededLane.MILLISECOND;
import static gavel.gateway.fanout.SeededLane.SALE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ClientMemory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A slow lane sends a crowd all its lots' whole states, which takes several seconds. */
class ExpressTest {
  private static final long NANOS_A_WRITE = 20_000;
  private static final long NANOS_A_BYTE = 500;

  private final SeededLane lane = new SeededLane(1);
  private final FakeSockets sockets = new FakeSockets();
  private final Fanout fanout = lane.fanout(sockets, new ClientMemory(1 << 30));
  private long turnedAt;
  private long longestTurn;

  private final class Page {
    final Screen screen = fanout.open(sockets.new Socket(this::take), Watch::new);
    long heardAt = lane.millis();
    long longestSilence;

    Page() {
      screen.join(SALE);
      IntStream.range(0, LOTS).forEach(lot -> screen.watches.watchOnce(SALE, "" + lot, 0));
    }

    private void take(List<byte[]> frames) {
      int bytes = frames.stream().mapToInt(frame -> frame.length).sum();
      lane.spend(NANOS_A_WRITE + bytes * NANOS_A_BYTE);
      longestSilence = Math.max(longestSilence, lane.millis() - heardAt);
      heardAt = lane.millis();
    }
  }

  /** As the links' heartbeats must be, it is run in each of the loop's turns. */
  private void turn() {
    longestTurn = Math.max(longestTurn, lane.nanos() - turnedAt);
    turnedAt = lane.nanos();
    lane.schedule(MILLISECOND, this::turn);
  }

  @Test
  void firstStatesLeaveTheLoopItsTurns() {
    turn();
    IntStream.range(0, 1_000).forEach(_ -> new Page());
    lane.run(500, () -> {});
    assertThat(longestTurn).isLessThan(30 * MILLISECOND);
  }

  @Test
  void soDoesAWarningToAll() {
    List<Page> pages = IntStream.range(0, 5_000).mapToObj(_ -> new Page()).toList();
    lane.run(5_000, () -> {});
    turnedAt = lane.nanos();
    turn();
    long warnedAt = lane.millis();
    pages.forEach(page -> page.screen.send(Frames.ping(), Priority.BRIEF));
    lane.run(200, () -> {});
    assertThat(longestTurn).isLessThan(30 * MILLISECOND);
    assertThat(pages).allMatch(page -> page.heardAt >= warnedAt);
  }

  private void readForLong() {
    lane.spend(40 * MILLISECOND);
    lane.schedule(0, () -> lane.execute(this::readForLong));
  }

  @Test
  void beatsKeepUpThoughEachTurnIsLong() {
    List<Page> pages = IntStream.range(0, 15_000).mapToObj(_ -> new Page()).toList();
    lane.run(20_000, () -> {});
    pages.forEach(page -> page.longestSilence = 0);
    lane.schedule(MILLISECOND, this::readForLong);
    long until = lane.millis() + 10_000;
    while (lane.millis() < until) {
      lane.run(1, () -> {});
    }
    assertThat(pages).allSatisfy(page -> assertThat(page.longestSilence).isBetween(1L, 3_000L));
  }

  @Test
  void beatsNeitherHoldTheLoopNorWaitForTheStates() {
    List<Page> pages = IntStream.range(0, 5_000).mapToObj(_ -> new Page()).toList();
    lane.run(5_000, () -> {});
    lane.setReachable(false);
    lane.run(5_000, () -> {});
    pages.forEach(page -> page.longestSilence = 0);
    turnedAt = lane.nanos();
    turn();
    lane.setReachable(true);
    lane.run(5_000, () -> {});
    assertThat(longestTurn).isLessThan(30 * MILLISECOND);
    assertThat(pages).allSatisfy(page -> assertThat(page.longestSilence).isLessThan(3_000));
  }
}
