package gavel.gateway.fanout;

import static gavel.gateway.fanout.SeededLane.SALE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.json.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Beats while a crowd arrives. */
class LullTest {
  private final SeededLane lane = new SeededLane(1);
  private final FakeSockets sockets = new FakeSockets();
  private final Fanout fanout = lane.fanout(sockets, new ClientMemory(1 << 30));

  private record Write(long at, boolean hasLull) {}

  private final List<Write> writes = new ArrayList<>();

  LullTest() {
    lane.crowdArrives = () -> true;
  }

  @Test
  void eachWriteAnnouncesALullUntilTheCrowdIsInAndNoneIsLate() {
    join(true);
    lane.run(13_000, () -> {});
    assertThat(writes).hasSize(3).allMatch(Write::hasLull);
    lane.crowdArrives = () -> false;
    lane.run(10_000, () -> {});
    assertThat(writes.subList(3, writes.size())).hasSize(3).noneMatch(Write::hasLull);
    assertNoneIsLate();
  }

  @Test
  void anUpdateEndsALull() {
    join(true);
    lane.run(500, () -> {});
    lane.bidAtOnce(0);
    lane.run(2_100, () -> {});
    assertThat(writes).extracting(Write::hasLull).containsExactly(true, false, true);
    assertNoneIsLate();
  }

  @Test
  void aClientThatKnowsNoLullsHasItsUsualBeats() {
    join(false);
    lane.run(13_000, () -> {});
    assertThat(writes).hasSize(7).noneMatch(Write::hasLull);
    assertNoneIsLate();
  }

  private void join(boolean knowsLulls) {
    Screen screen = fanout.open(sockets.new Socket(this::take), Watch::new);
    screen.join(SALE);
    if (knowsLulls) {
      screen.allowTouch();
    }
    String join = "{\"sale\":\"%s\",\"lots\":[\"0\"],\"id\":1}".formatted(SALE);
    Join.of(Fields.parse(join.getBytes(UTF_8)), 1).applyTo(screen);
  }

  private void take(List<byte[]> frames) {
    boolean hasLull = frames.stream().anyMatch(frame -> Arrays.equals(frame, Beats.LULL));
    writes.add(new Write(lane.millis(), hasLull));
  }

  private void assertNoneIsLate() {
    for (int i = 1; i < writes.size(); i++) {
      Write before = writes.get(i - 1);
      assertThat(writes.get(i).at() - before.at())
          .isLessThanOrEqualTo(before.hasLull() ? 6_000 : 2_000);
    }
  }
}
