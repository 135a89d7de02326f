package gavel.gateway.fanout;

import static gavel.gateway.fanout.SeededLane.LOTS;
import static gavel.gateway.fanout.SeededLane.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.json.Fields;
import gavel.gateway.metrics.FanoutMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlainWatchesTest {
  private final SeededLane lane = new SeededLane(1);
  private final FakeSockets sockets = new FakeSockets();
  private final Fanout fanout =
      new Fanout(
          lane,
          lane,
          sockets,
          lane,
          new LaneBalance(1).of(0),
          new ClientMemory(1 << 30),
          LOTS,
          new FanoutMetrics(new PrometheusRegistry()));

  private int objectsMade;
  private int address;

  @Test
  void aPageOfFollowedLotsNeedsNoObjectToJoinOrToHearOfBids() {
    join(LOTS, _ -> {});
    lane.run(100, () -> {});
    objectsMade = 0;
    List<byte[]> frames = new ArrayList<>();
    join(LOTS, frames::addAll);
    lane.run(100, () -> {});
    IntStream.range(0, LOTS).forEach(lane::bid);
    lane.run(100, () -> {});
    assertThat(frames).hasSize(2 * LOTS);
    assertThat(objectsMade).isZero();
  }

  @Test
  void anOutageLeavesNoObjectBehind() {
    Screen screen = join(LOTS, _ -> {});
    lane.run(100, () -> {});
    for (boolean reachable : List.of(false, true)) {
      lane.setReachable(reachable);
      lane.run(100, () -> {});
      assertThat(screen.plain.size()).isEqualTo(LOTS);
    }
  }

  @Test
  void everyLapOfAStormHasTheSameOrder() {
    int pages = 500;
    List<Integer> written = new ArrayList<>();
    // Until then the lane says that a crowd is arriving.
    lane.run(1_000, () -> {});
    for (int n = 0; n < pages; n++) {
      int page = n;
      join(
          1,
          _ -> {
            written.add(page);
            lane.spend(MILLISECOND / 10);
          });
    }
    lane.run(200, () -> {});
    written.clear();
    lane.run(400, () -> lane.bid(0));
    // Probes are also written when they are timed.
    written.removeIf(page -> page % Pacer.SOCKETS_A_PROBE == Pacer.SOCKETS_A_PROBE - 1);
    int lap = (int) written.stream().distinct().count();
    assertThat(written).hasSizeGreaterThan(5 * lap);
    assertThat(written.subList(lap, 5 * lap)).isEqualTo(written.subList(0, 4 * lap));
  }

  @Test
  void aReceiptIsWrittenBeforeItsLotsCrowdIsQueued() {
    IntStream.range(0, LapRate.CROWD).forEach(_ -> join(1, _ -> {}));
    List<Boolean> behind = new ArrayList<>();
    Screen bidder = join(0, _ -> behind.add(fanout.isBehind()));
    lane.run(1_000, () -> {});
    behind.clear();

    lane.execute(
        () -> {
          bidder.send(Frames.ping(), Priority.FIRST);
          lane.bidAtOnce(0);
        });
    lane.run(100, () -> {});

    assertThat(behind).containsExactly(false);
  }

  @Test
  void aWatchThatBecomesAnObjectWhileItWaitsIsStillTold() {
    List<byte[]> frames = new ArrayList<>();
    Screen screen = join(LOTS, frames::addAll);
    lane.run(100, () -> {});
    frames.clear();

    IntStream.range(0, LOTS).forEach(lane::bidAtOnce);
    screen.watches.get(Topics.of(SeededLane.SALE, "1"));
    lane.run(100, () -> {});

    assertThat(objectsMade).isPositive();
    assertThat(frames).hasSize(LOTS);
  }

  @Test
  void aLapWritesEachAddressInRunsAndSeatsAreUsedAgain() {
    int machines = 4;
    List<Screen> screens = new ArrayList<>();
    List<Integer> written = new ArrayList<>();
    for (int n = 0; n < 32 * machines; n++) {
      int machine = n % machines;
      address = machine;
      screens.add(join(1, _ -> written.add(machine)));
    }
    lane.run(100, () -> {});
    written.clear();
    lane.bid(0);
    lane.run(50, () -> {});
    assertThat(written).hasSize(screens.size());
    assertThat(IntStream.range(1, written.size()))
        .filteredOn(n -> !written.get(n).equals(written.get(n - 1)))
        .hasSizeLessThanOrEqualTo(machines);

    screens.forEach(Screen::end);
    address = machines;
    assertThat(join(1, _ -> {}).seat).isZero();
  }

  private Screen join(int lots, Consumer<List<byte[]>> written) {
    var socket = sockets.new Socket(written);
    socket.address = address;
    Screen screen =
        fanout.open(
            socket,
            (on, feed) -> {
              objectsMade++;
              return new Watch(on, feed);
            });
    List<String> ids = IntStream.range(0, lots).mapToObj("\"%d\""::formatted).toList();
    screen.join(SeededLane.SALE);
    String join = "{\"sale\":\"s\",\"lots\":" + ids + "}";
    Join.of(Fields.parse(join.getBytes(UTF_8)), lots).applyTo(screen);
    return screen;
  }
}
