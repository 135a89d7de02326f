package gavel.gateway.fanout;

import static gavel.gateway.fanout.SeededLane.LOTS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ClientMemory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the fan-out alone, from a seed, with readers of every speed and some that never read. */
class FanoutTest {
  private static final int READERS = 150;

  /** One state of each lot and a little more, however many versions have gone by. */
  private static final int MOST_BACKLOG_BYTES = LOTS * 600;

  /** Every reader watching every lot, and the lots' states. */
  private static final int MOST_MEMORY_BYTES = READERS * LOTS * 160 + LOTS * 2_500;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noReaderGoesBackAllBecomeCurrentAndMemoryIsBounded(long seed) {
    var crowd = new Crowd(seed);
    SeededLane lane = crowd.lane;
    for (int outage = 0; outage < 3; outage++) {
      lane.run(1_000 + lane.random.nextInt(1_000), crowd::storm);
      lane.setReachable(false);
      lane.run(lane.random.nextInt(600), crowd::storm);
      lane.setReachable(true);
    }
    lane.run(500, crowd::storm);
    assertThat(crowd.readers).anyMatch(reader -> reader.socket.isBlocked());
    assertThat(crowd.readers).anyMatch(reader -> reader.updates > 0);

    crowd.readers.forEach(reader -> reader.readNanos = 0);
    lane.run(500, crowd::read);
    crowd.assertCurrent();

    lane.setReachable(false);
    lane.run(100, crowd::read);
    assertThat(crowd.readers)
        .allSatisfy(reader -> assertThat(reader.stale).containsAll(reader.watched));
    lane.setReachable(true);
    lane.run(100, crowd::read);
    crowd.assertCurrent();

    crowd.readers.forEach(reader -> reader.screen.end());
    lane.run(2_100, () -> {});
    assertThat(crowd.memory.used()).isZero();
    assertThat(lane.watchers).isEmpty();
  }

  @Test
  void whatInputLeavesToBeSentGoesAheadOfTheNextSlice() {
    var crowd = new Crowd(1);
    crowd.lane.run(100, crowd::read);
    List<String> order = new ArrayList<>();
    Screen screen =
        crowd.fanout.open(crowd.sockets.new Socket(_ -> order.add("slice")), Watch::new);

    crowd.lane.execute(() -> crowd.lane.execute(() -> order.add("bid")));
    screen.send(Frames.ping(), Priority.IN_ORDER);
    crowd.lane.run(1, () -> {});

    assertThat(order).containsExactly("bid", "slice");
  }

  private static final class Crowd {
    final SeededLane lane;
    final ClientMemory memory = new ClientMemory(1 << 30);
    final List<SlowReader> readers = new ArrayList<>();

    private final FakeSockets sockets = new FakeSockets();
    private final Fanout fanout;

    Crowd(long seed) {
      lane = new SeededLane(seed);
      fanout = lane.fanout(sockets, memory);
      while (readers.size() < READERS) {
        readers.add(arrive());
      }
    }

    /** A millisecond of bids, of readers who change their minds, and of some who come and go. */
    void storm() {
      int place = lane.random.nextInt(READERS);
      SlowReader reader = readers.get(place);
      int lot = anyLot();
      lane.bid(lot);
      switch (lane.random.nextInt(10)) {
        case 0 -> {
          reader.screen.end();
          readers.set(place, arrive());
        }
        case 1, 2, 3 -> reader.receipt(lot);
        default -> {
          for (int times = lane.random.nextInt(8); times > 0; times--) {
            reader.toggle(anyLot());
          }
        }
      }
      read();
      assertThat(reader.screen.backlogBytes()).isLessThan(MOST_BACKLOG_BYTES);
      assertThat(reader.screen.dueCount()).isLessThanOrEqualTo(2 * LOTS + 1);
      assertThat(memory.used()).isLessThan(MOST_MEMORY_BYTES);
      assertThat(lane.waitingTasks()).isLessThan(2 * READERS);
    }

    void read() {
      readers.forEach(SlowReader::read);
    }

    void assertCurrent() {
      for (SlowReader reader : readers) {
        for (int lot : reader.watched) {
          assertThat(reader.shown[lot]).as("lot %d", lot).isEqualTo(lane.versions[lot]);
          assertThat(reader.stale).doesNotContain(lot);
        }
      }
    }

    private SlowReader arrive() {
      var reader = new SlowReader(lane, fanout, sockets);
      reader.toggle(anyLot());
      return reader;
    }

    /** The first has a crowd, and the last have a few watchers or none. */
    private int anyLot() {
      return (int) (LOTS * Math.pow(lane.random.nextDouble(), 3));
    }
  }
}
