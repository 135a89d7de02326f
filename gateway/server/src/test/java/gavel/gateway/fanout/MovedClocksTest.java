package gavel.gateway.fanout;

import static gavel.gateway.fanout.MovedClocks.FAR_MILLIS;
import static gavel.gateway.fanout.MovedClocks.ROUND_MILLIS;
import static gavel.gateway.fanout.SeededLane.ENDS_AT;
import static gavel.gateway.fanout.SeededLane.LOTS;
import static gavel.gateway.fanout.SeededLane.SALE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.json.Fields;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gap moves the ends of all the lots that 2,000 pages watch. */
class MovedClocksTest {
  private static final int PAGES = 2_000;

  private final SeededLane lane = new SeededLane(1);
  private final FakeSockets sockets = new FakeSockets();
  private final Fanout fanout = lane.fanout(sockets, new ClientMemory(1 << 30));
  private final List<Client> pages = new ArrayList<>();

  private final class Client {
    final Screen screen = fanout.open(sockets.new Socket(this::take), this::newWatch);
    boolean hasPart;

    /** Whole states that name a lot as it is after the gap. */
    int moved;

    private Watch newWatch(Screen on, Feed feed) {
      return new Watch(on, feed) {
        @Override
        protected boolean isPlain() {
          return !hasPart;
        }
      };
    }

    Client join() {
      screen.join(SALE);
      String lots = IntStream.range(0, LOTS).mapToObj(n -> "\"" + n + "\"").collect(joining(","));
      String join =
          "{\"sale\":\"%s\",\"lots\":[%s],\"versions\":[%s1]}"
              .formatted(SALE, lots, "1,".repeat(LOTS - 1));
      Join.of(Fields.parse(join.getBytes(UTF_8)), LOTS).applyTo(screen);
      return this;
    }

    private void take(List<byte[]> frames) {
      lane.spend(50_000);
      for (byte[] frame : frames) {
        String text = new String(frame, UTF_8);
        moved += text.contains("\"version\":2,") && !text.contains("\"lot\":\"0\"") ? 1 : 0;
      }
    }

    boolean isCurrent() {
      return moved == LOTS - 1;
    }
  }

  MovedClocksTest() {
    for (int n = 0; n < PAGES; n++) {
      var page = new Client();
      page.hasPart = n % 3 == 0;
      pages.add(page.join());
    }
    lane.run(1_000, () -> {});
  }

  private static LotView.Builder open(long endsAt) {
    return LotView.newBuilder().setStatus(LotStatus.OPEN).setEndsAt(endsAt);
  }

  /** Lot 0 is left for a storm. */
  private void moveEndsTo(long endsAt) {
    for (int lot = 1; lot < LOTS; lot++) {
      Feed feed = requireNonNull(fanout.feeds.find(SALE, "" + lot));
      LotView next =
          requireNonNull(feed.view()).toBuilder().setVersion(2).setEndsAt(endsAt).build();
      feed.updated(next.toByteString());
    }
  }

  private long current() {
    return pages.stream().filter(Client::isCurrent).count();
  }

  @Test
  void aStormGoesOnWhileEveryPageIsToldWithinTheRound() {
    lane.run(500, () -> lane.bid(0));
    moveEndsTo(ENDS_AT + 1_500);
    lane.run(1_000, () -> lane.bid(0));
    assertThat(current()).isBetween(1L, PAGES / 4L);
    long until = lane.millis() + ROUND_MILLIS;
    while (lane.millis() < until) {
      lane.run(10, () -> {});
      lane.bid(0);
    }
    assertThat(current()).isEqualTo(PAGES);
  }

  @Test
  void anIdleLaneTellsThemSoon() {
    moveEndsTo(ENDS_AT + 1_500);
    lane.run(1_000, () -> {});
    assertThat(current()).isEqualTo(PAGES);
  }

  @Test
  void staffAndProgramsAreToldAtOnce() {
    List<Client> prompt = new ArrayList<>();
    for (int n = 0; n < 10; n++) {
      Client staff = new Client().join();
      staff.screen.watches.setSignedIn(true, null);
      var program = new Client();
      IntStream.range(0, LOTS)
          .forEach(lot -> program.screen.watches.watch(SeededLane.topic(lot), 0));
      prompt.addAll(List.of(staff, program));
    }
    lane.run(100, () -> {});
    moveEndsTo(ENDS_AT + 1_500);
    lane.run(5, () -> {});
    assertThat(prompt).allMatch(Client::isCurrent);
  }

  @Test
  void onlyTheClockOfALotThatIsFarFromItsEndCanWait() {
    long far = FAR_MILLIS + 1;
    assertThat(canWait(open(far), open(far + 9))).isTrue();
    assertThat(canWait(open(far), open(far).setPausedAt(1))).isTrue();
    assertThat(canWait(open(5).setPausedAt(1), open(far))).isTrue();
    var upcoming = LotView.newBuilder().setStatus(LotStatus.UPCOMING);
    assertThat(canWait(upcoming, upcoming.clone().setPausedAt(1))).isTrue();

    assertThat(canWait(open(FAR_MILLIS), open(2 * far))).as("shown as near").isFalse();
    assertThat(canWait(open(5).setPausedAt(1), open(FAR_MILLIS))).as("resumed near").isFalse();
    assertThat(canWait(open(2 * far), open(far))).as("brought forward").isFalse();
    assertThat(canWait(open(far), open(far + 9).setAsk(7))).as("more than a clock").isFalse();
    assertThat(canWait(open(0), open(0).setPausedAt(1))).as("on the block").isFalse();
  }

  private static boolean canWait(LotView.Builder held, LotView.Builder next) {
    return MovedClocks.canWait(held.build(), next.clone().setVersion(2).build(), 0);
  }
}
