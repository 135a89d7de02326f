package gavel.gateway.fanout;

import static gavel.gateway.fanout.SeededLane.ENDS_AT;
import static gavel.gateway.fanout.SeededLane.LOTS;
import static gavel.gateway.fanout.SeededLane.SALE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Times;
import gavel.protocol.auction.LotView;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gap, a pause or a resumption changes the lots that a crowd watches. Lot 0 has a storm. */
class MovedClocksTest {
  private static final int PAGES = 2_000;
  private static final long NANOS_A_WRITE = 50_000;
  private static final int LAP_MILLIS = (int) (PAGES * NANOS_A_WRITE / SeededLane.MILLISECOND);

  private final SeededLane lane = new SeededLane(1);
  private final FakeSockets sockets = new FakeSockets();
  private final Fanout fanout = lane.fanout(sockets, new ClientMemory(1 << 30));

  /** It keeps what it is told in words, but for lot 0. */
  private final class Page extends JoinedPage {
    Page(boolean knowsClocks) {
      super(lane, sockets, fanout);
      if (knowsClocks) {
        screen.allowClocks();
      }
      join(1);
    }

    @Override
    void take(List<byte[]> frames) {
      lane.spend(NANOS_A_WRITE);
      for (byte[] frame : frames) {
        String text = new String(frame, UTF_8);
        if ((frame[0] & 0x0F) == 1 && !text.contains("\"same\"") && !text.contains("lot\":\"0")) {
          told.add(text.substring(frame[1] == 126 ? 4 : 2));
        }
      }
    }

    /** The version at which each lot was named, in the order of the lots. */
    long[] versions() {
      long[] versions = new long[LOTS];
      for (String text : told) {
        Fields message = Fields.parse(text.getBytes(UTF_8));
        if (message.has("lot")) {
          versions[Integer.parseInt(message.id("lot"))] = message.money("version");
          continue;
        }
        List<String> lots = message.idsOrEmpty("lots", LOTS);
        List<Long> numbers = message.numbers("versions", LOTS, 0);
        for (int i = 0; i < lots.size(); i++) {
          versions[Integer.parseInt(lots.get(i))] = numbers.get(i);
        }
      }
      return Arrays.copyOfRange(versions, 1, LOTS);
    }
  }

  private List<Page> join(int count, boolean knowClocks) {
    List<Page> pages = IntStream.range(0, count).mapToObj(_ -> new Page(knowClocks)).toList();
    lane.run(500, () -> {});
    return pages;
  }

  private void change(int lot, UnaryOperator<LotView.Builder> edit) {
    Feed feed = requireNonNull(fanout.feeds.find(SALE, "" + lot));
    LotView last = requireNonNull(feed.view());
    feed.updated(
        edit.apply(last.toBuilder()).setVersion(last.getVersion() + 1).build().toByteString());
  }

  private void storm(int millis) {
    long until = lane.millis() + millis;
    while (lane.millis() < until) {
      lane.run(1, () -> lane.bid(0));
    }
  }

  /** A price takes one lap, and may first wait for the sweep's rest. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyPageHearsOfEachChangeWithinALapOfAStorm(boolean knowClocks) {
    List<Page> pages = join(PAGES, knowClocks);
    storm(3 * LAP_MILLIS);
    List<UnaryOperator<LotView.Builder>> changes =
        List.of(
            lot -> lot.setPausedAt(5),
            lot -> lot.clearPausedAt().setEndsAt(ENDS_AT + 9),
            lot -> lot.setPausedAt(20));
    long[] expected = new long[LOTS - 1];
    for (int n = 0; n < changes.size(); n++) {
      for (int lot = 1; lot < LOTS; lot++) {
        change(lot, changes.get(n));
      }
      storm(LAP_MILLIS + 20);
      Arrays.fill(expected, n + 2);
      for (Page page : pages) {
        assertThat(page.versions()).isEqualTo(expected);
        assertThat(page.told).hasSize(knowClocks ? 1 : LOTS - 1);
        page.told.clear();
      }
    }
  }

  @Test
  void aMessageNamesTheVersionsThatItsPageHolds() {
    lane.crowdArrives = () -> false;
    List<Page> pages = join(40, true);
    Page slow = pages.getLast();
    slow.socket.unsentBytes = 1;
    for (long later : List.of(1, 2)) {
      change(1, lot -> lot.setEndsAt(ENDS_AT + later));
      lane.run(100, () -> {});
    }
    change(2, lot -> lot.setPausedAt(7));
    lane.run(100, () -> {});
    slow.socket.unsentBytes = 0;
    slow.screen.resume(Priority.IN_ORDER);
    lane.run(100, () -> {});
    String paused = clocks(2, 1, 2, ENDS_AT, ",\"paused_at\":\"" + Times.format(7) + "\"");
    assertThat(pages.getFirst().told)
        .containsExactly(
            clocks(1, 1, 2, ENDS_AT + 1, ""), clocks(1, 2, 3, ENDS_AT + 2, ""), paused);
    assertThat(slow.told).containsExactlyInAnyOrder(clocks(1, 1, 3, ENDS_AT + 2, ""), paused);
  }

  @Test
  void aPageThatHasMissedAnyOtherChangeIsSentTheWholeState() {
    List<Page> pages = join(40, true);
    change(1, lot -> lot.setTitle("another"));
    change(1, lot -> lot.setPausedAt(7));
    lane.run(100, () -> {});
    assertThat(pages)
        .allSatisfy(
            page -> assertThat(page.told).singleElement().asString().contains("another", "paused"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void farEndsThatMoveLaterAreToldOnceWhenACrowdIsInOrAfterAWhile(boolean getsIn) {
    lane.crowdArrives = () -> true;
    List<Page> pages = join(40, true);
    for (long later : List.of(1, 2, 3)) {
      change(1, lot -> lot.setEndsAt(ENDS_AT + later));
      lane.run(3_000, () -> {});
    }
    assertThat(pages).allMatch(page -> page.told.isEmpty());
    lane.crowdArrives = () -> !getsIn;
    lane.run(getsIn ? 100 : 1_100, () -> {});
    assertThat(pages)
        .allSatisfy(
            page -> assertThat(page.told).containsExactly(clocks(1, 1, 4, ENDS_AT + 3, "")));
  }

  @Test
  void noOtherChangeWaitsForACrowd() {
    lane.crowdArrives = () -> true;
    Page page = join(40, true).getFirst();
    long near = lane.serverTime() + FarClocks.FAR_MILLIS;
    List<UnaryOperator<LotView.Builder>> changes =
        List.of(
            lot -> lot.setEndsAt(ENDS_AT + 1).setTitle("another"),
            lot -> lot.setEndsAt(ENDS_AT + 2).setPausedAt(7),
            lot -> lot.setEndsAt(ENDS_AT + 3).clearPausedAt(),
            lot -> lot.setEndsAt(near),
            lot -> lot.setEndsAt(ENDS_AT));
    for (int n = 0; n < changes.size(); n++) {
      change(1, changes.get(n));
      lane.run(100, () -> {});
      assertThat(page.told).hasSize(n + 1);
    }
  }

  private static String clocks(int lot, long from, long version, long end, String more) {
    return "{'type':'clocks','sale':'s','lots':['%d'],'from':[%d],'versions':[%d],'ends':[%d]%s}"
        .formatted(lot, from, version, end, more)
        .replace('\'', '"');
  }
}
