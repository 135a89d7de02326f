package gavel.gateway.fanout;

import static gavel.gateway.fanout.SeededLane.ENDS_AT;
import static gavel.gateway.fanout.SeededLane.LOTS;
import static gavel.gateway.fanout.SeededLane.SALE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.json.Fields;
import gavel.protocol.auction.LotView;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What joined pages are told of an outage, and of the gaps that follow it. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class TouchTest {
  private static final int PAGES = 100;

  private final SeededLane lane = new SeededLane(1);
  private final FakeSockets sockets = new FakeSockets();
  private final Fanout fanout = lane.fanout(sockets, new ClientMemory(1 << 30));

  TouchTest(boolean crowdArrives) {
    lane.crowdArrives = () -> crowdArrives;
  }

  private final class Page extends JoinedPage {
    boolean looks;

    Page(boolean knowsTouch, long version) {
      super(lane, sockets, fanout);
      screen.allowClocks();
      if (knowsTouch) {
        screen.allowTouch();
      }
      join(version);
    }

    @Override
    void take(List<byte[]> frames) {
      for (byte[] frame : frames) {
        if ((frame[0] & 0x0F) == 1) {
          String text = new String(frame, UTF_8);
          Fields message = Fields.parse(text.substring(text.indexOf("{\"")).getBytes(UTF_8));
          String type = message.text("type", 32);
          if (!(type.equals("lull") && lane.isCrowdArriving())) {
            told.add(type);
          }
          looks = message.has("look") ? message.flag("look") : looks;
        } else if (frame.length > 8) {
          told.add("update");
        }
      }
    }
  }

  private List<Page> join(boolean knowTouch, long version) {
    List<Page> pages =
        IntStream.range(0, PAGES).mapToObj(_ -> new Page(knowTouch, version)).toList();
    settle();
    return pages;
  }

  private List<Page> watching(boolean knowTouch) {
    List<Page> pages = join(knowTouch, 0);
    pages.forEach(page -> page.told.clear());
    return pages;
  }

  private void settle() {
    lane.run(1_000, () -> {});
  }

  private Feed feed(int lot) {
    return requireNonNull(fanout.feeds.find(SALE, "" + lot));
  }

  private void gap() {
    for (int lot = 0; lot < LOTS; lot++) {
      LotView last = requireNonNull(feed(lot).view());
      long version = last.getVersion() + 1;
      feed(lot)
          .updated(
              last.toBuilder()
                  .setVersion(version)
                  .setEndsAt(ENDS_AT + version)
                  .setClockVersions(last.getClockVersions() + 1)
                  .build()
                  .toByteString());
    }
  }

  private void assertEachIsTold(List<Page> pages, String... types) {
    settle();
    for (Page page : pages) {
      assertThat(page.told).containsExactly(types);
      page.told.clear();
    }
  }

  @Test
  void anOutageIsOneMessageAndItsEndAnotherAfterWhatChanged() {
    List<Page> pages = watching(true);
    lane.setReachable(false);
    assertEachIsTold(pages, "out_of_touch");
    lane.bidAtOnce(3);
    assertEachIsTold(pages);
    lane.setReachable(true);
    assertEachIsTold(pages, "update", "in_touch");
  }

  @Test
  void aPageThatHasNotAskedIsToldOfEachLot() {
    List<Page> pages = watching(false);
    lane.setReachable(false);
    assertEachIsTold(pages, "stale ".repeat(LOTS).split(" "));
    lane.setReachable(true);
    assertEachIsTold(pages, "lot ".repeat(LOTS).split(" "));
  }

  @Test
  void aPageIsBackOnlyWithItsLastLot() {
    List<Page> pages = watching(true);
    lane.setReachable(false);
    assertEachIsTold(pages, "out_of_touch");
    IntStream.range(0, LOTS - 1).forEach(lot -> feed(lot).fresh());
    assertEachIsTold(pages);
    Page first = pages.getFirst();
    first.screen.watches.unwatch(SeededLane.topic(LOTS - 1));
    assertEachIsTold(List.of(first), "in_touch");
    feed(LOTS - 1).fresh();
    assertEachIsTold(pages.subList(1, PAGES), "in_touch");
  }

  @Test
  void aPageThatJoinsInAnOutageIsToldAtEachJoinAndAnsweredAfterIt() {
    watching(true);
    lane.setReachable(false);
    List<Page> pages = join(true, 1);
    assertEachIsTold(pages, "out_of_touch");
    pages.forEach(page -> page.join(1));
    assertEachIsTold(pages, "out_of_touch");
    lane.setReachable(true);
    settle();
    for (Page page : pages) {
      assertThat(page.told).containsOnly("same", "in_touch").containsOnlyOnce("in_touch");
    }
  }

  @Test
  void aFewLookElsewhereAndTheRestOnlyIfThoseLeave() {
    List<Page> pages = watching(true);
    lane.setReachable(false);
    assertEachIsTold(pages, "out_of_touch");
    List<Page> scouts = pages.stream().filter(page -> page.looks).toList();
    List<Page> others = pages.stream().filter(page -> !page.looks).skip(20).toList();
    assertThat(scouts).hasSize(Outages.SCOUTS);
    pages.stream().filter(page -> !page.looks).limit(20).forEach(page -> page.screen.end());
    scouts.subList(1, Outages.CONVINCING).forEach(page -> page.screen.end());
    assertEachIsTold(others);
    scouts.getFirst().screen.end();
    assertEachIsTold(others, "out_of_touch");
    assertThat(others).allMatch(page -> page.looks);

    lane.setReachable(true);
    assertEachIsTold(others, "in_touch");
    lane.setReachable(false);
    assertEachIsTold(others, "out_of_touch");
    assertThat(others.stream().filter(page -> page.looks)).hasSizeLessThanOrEqualTo(Outages.SCOUTS);
  }

  @Test
  void manyGapsAreOneMessageToAPageThatHadWholeStates() {
    List<Page> pages = watching(true);
    IntStream.range(0, 30).forEach(_ -> gap());
    // The news of ends that are far off waits until a crowd is in.
    lane.crowdArrives = () -> false;
    assertEachIsTold(pages, "clocks");
  }

  @Test
  void soTheyAreToAPageThatWasAwayForThem() {
    watching(true);
    IntStream.range(0, 30).forEach(_ -> gap());
    List<Page> pages = join(true, 2);
    for (Page page : pages) {
      assertThat(page.told).containsOnly("clocks");
    }
  }
}
