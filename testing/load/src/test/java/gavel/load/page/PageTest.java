package gavel.load.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Json;
import gavel.load.plan.Arrivals;
import gavel.load.plan.Clients;
import gavel.load.plan.Lot;
import gavel.load.plan.Plan;
import gavel.load.plan.Scenario;
import gavel.load.plan.Target;
import gavel.load.plan.Workload;
import gavel.load.trace.State;
import gavel.load.trace.Violation;
import gavel.load.trace.Violation.Promise;
import gavel.load.wire.Client;
import gavel.load.wire.Messages;
import gavel.load.wire.Network;
import gavel.load.wire.Reactor;
import gavel.load.wire.RunClock;
import gavel.load.wire.Update;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a page checks, and how releases differ. A browser test covers what it sends. */
class PageTest implements Client.Listener {
  private final Workload workload =
      new Workload(
          new Plan(
              Scenario.HOT_LOT,
              Clients.PAGES,
              1,
              "t",
              1,
              2,
              2,
              1,
              0,
              0,
              1,
              0,
              0,
              false,
              false,
              false,
              Arrivals.NONE));
  private final Lot lot = workload.lots().getFirst();

  /** It never answers. */
  @AutoClose
  private final ServerSocket gateway = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());

  private final URI uri = URI.create("http://localhost:" + gateway.getLocalPort());
  private final Target target = new Target(List.of(uri), "", uri, "");
  private long now;
  private final Reactor reactor = new Reactor(new RunClock(() -> now), 100, target);
  private final Messages messages = new Messages(workload, reactor);
  private final Network network =
      new Network(reactor, target.addresses(), messages, new SplittableRandom(1));
  private final Page page = pageOf(new Pages(network, target));
  private final List<String> told = new ArrayList<>();

  PageTest() throws IOException {}

  @Override
  public void told(String standing, int lot, long version) {
    told.add(standing + " at " + version);
  }

  @Override
  public void current() {
    told.add("current");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 48})
  void catchesAnOlderVersionOfAnyLot(int number) {
    hear(state(number, 3, 0));
    hear(state(number, 3, 0));
    assertThat(messages.violations()).isEmpty();
    hear(state(number, 2, 0));
    assertThat(messages.violations()).extracting(Violation::promise).containsExactly(Promise.ORDER);
  }

  @Test
  void catchesWhatItShouldNeverBeSent() {
    List<String> wrong =
        List.of(
            state(2, 2, 10_000),
            state(49, 1, 0),
            state(2, 1, 0).replace("load-t-hot", "another"),
            standing(1, true),
            standing(1, false).replace("ann", "bob"),
            "{'type':'outbid','sale':'load-t-hot','lot':'1','version':2}",
            "{'type':'pong','id':5}",
            "{'type':'error','status':401,'code':'token_expired'}");
    wrong.forEach(this::hear);
    assertThat(messages.violations())
        .extracting(Violation::promise)
        .hasSameSizeAs(wrong)
        .containsOnly(Promise.RIGHT_ANSWERS);
  }

  @Test
  void aMissingRegistrationIsWrongOnlyIfThePaddleWasSeenBeforeItWasAskedFor() {
    String missing = "{'type':'answer','id':%d,'status':404,'body':{}}";
    String bids = "{'type':'answer','id':%d,'status':200,'body':{'bids':[],'registration':%s}}";
    page.answering = true;
    page.account.readPaddle();
    page.account.readBids();
    hear(bids.formatted(2, "{'bidder':'ann','paddle':7}"));
    hear(missing.formatted(1));
    assertThat(messages.violations()).isEmpty();

    page.account.readBids();
    hear(bids.formatted(3, "null"));
    hear(missing.formatted(4));
    assertThat(messages.violations())
        .extracting(Violation::promise)
        .containsExactly(Promise.RIGHT_ANSWERS);
  }

  @Test
  void learnsFromAStateThatALeadCameAndWentWithNoNotice() {
    hear(standing(1, false));
    page.bid(0, lot, "k", 10_000, false);
    page.answered(lot, 201, "receipt", "{\"standing\":\"leading\",\"version\":3}");
    hear(state(1, 2, 10_000));
    assertThat(told).isEmpty();
    hear(state(1, 5, 10_300));
    hear(state(1, 6, 10_400));
    assertThat(told).containsExactly("outbid at 5");
  }

  @Test
  void anUpdateIsCheckedAndShownAsTheStateThatItStandsFor() {
    page.bid(0, lot, "k", 10_000, false);
    hear("{'type':'signed_in','bidder':'ann'}");
    hear(standing(1, true));
    hear(state(1, 2, 10_000).replace("}", ",'ref':7}"));
    hear(standing(1, false));
    page.receive(new Update(1, 7, 5, 4, 10_300, 10_400, 99));
    assertThat(told).containsExactly("leading at 2", "outbid at 5");
    assertThat(messages.sightings().getLast().state())
        .isEqualTo(new State(5, "open", 10_300, 10_400, 4, false, 99));
    assertThat(messages.violations()).isEmpty();
    page.receive(new Update(1, 7, 4, 3, 10_200, 10_300, 99));
    page.receive(new Update(1, 8, 6, 5, 10_400, 10_500, 99));
    assertThat(messages.violations())
        .extracting(Violation::promise)
        .containsExactly(Promise.ORDER, Promise.RIGHT_ANSWERS);
  }

  @Test
  void updatesOfQuietLotsAreCheckedEachAgainstItsOwnLot() {
    hear(state(2, 2, 0).replace("}", ",'ref':7}"));
    hear(state(48, 2, 0).replace("}", ",'ref':8}"));
    page.receive(new Update(1, 7, 3, 0, 0, 10_000, 99));
    page.receive(new Update(1, 8, 3, 0, 0, 10_000, 99));
    assertThat(messages.violations()).isEmpty();
    assertThat(List.of(page.board.version(2), page.board.version(48))).containsOnly(3L);
    page.receive(new Update(1, 8, 4, 1, 10_000, 10_100, 99));
    assertThat(messages.violations())
        .extracting(Violation::promise)
        .containsExactly(Promise.RIGHT_ANSWERS);
  }

  @Test
  void steeringSharesPagesByWeightAmongTheGatewaysThatTheRunWasGiven() {
    List<URI> given = Stream.of("a", "b", "c").map(it -> URI.create("https://" + it)).toList();
    var lineUps = new LineUps(given, List.of(), new SplittableRandom(1));
    JsonNode listed =
        Json.MAPPER.readTree(
            "{\"gateways\":[\"http://x\",\"http://b\",\"http://c\"],\"weights\":[9,1,3]}");
    List<List<Integer>> orders =
        Stream.generate(() -> lineUps.steered(0, listed)).limit(1000).toList();
    assertThat(orders).containsOnly(List.of(1, 2, 0), List.of(2, 1, 0));
    assertThat(orders).filteredOn(order -> order.getFirst() == 1).hasSizeBetween(200, 300);
  }

  @Test
  void aPageDoesNotGoOnDiallingASlowGateway() {
    // Waits of 2 to 4 s and then 4 to 8 s. Without the doubling, some would dial four times.
    assertThat(Stream.generate(this::dialsInNineSeconds).limit(20)).containsOnly(2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 48})
  void catchesAClockThatMovesFromAVersionItWasNotShown(int number) {
    String clocks = "{'type':'clocks','lots':['%d'],'from':[%d],'versions':[%d],'ends':[9]}";
    hear(state(number, 3, 0));
    hear(clocks.formatted(number, 3, 5));
    hear(clocks.formatted(number, 5, 6));
    assertThat(messages.violations()).isEmpty();
    hear(clocks.formatted(number, 7, 8));
    assertThat(messages.violations()).hasSize(1);
  }

  @Test
  void aMovedClockAnswersAWatch() {
    page.expect(Board.bit(48));
    hear("{'type':'clocks','lots':['48'],'from':[1],'versions':[2],'ends':[9]}");
    assertThat(told).containsExactly("current");
  }

  @Test
  void aClockMayMoveAStateThatOnlyItsScoutSaw() {
    page.opened(0, true);
    hear("{'type':'clocks','lots':['2'],'from':[7],'versions':[8],'ends':[9]}");
    assertThat(messages.violations()).isEmpty();
    assertThat(page.board.version(2)).isOne();
  }

  private int dialsInNineSeconds() {
    now = 0;
    Pages pages = new Pages(network, target);
    new Dialler(pageOf(pages), pages, new Browser(target.gateways(), 0, List.of(0)), 0).begin();
    for (; now < 9_000_000; now += 10_000) {
      reactor.runDue();
    }
    return reactor.takeDials().made();
  }

  private Page pageOf(Pages pages) {
    return pages.add("ann", workload.lots(), 0, 0, this);
  }

  private void hear(String json) {
    byte[] bytes = json.replace('\'', '"').getBytes(UTF_8);
    page.receive(messages.read(bytes, 0, bytes.length));
  }

  private static String state(int lot, long version, long price) {
    return ("{'type':'lot','sale':'load-t-hot','lot':'%d','version':%d,'status':'open','price':%d,"
            + "'ask':10000,'ends_at':'2030-01-01T00:00:00.000Z'}")
        .formatted(lot, version, price);
  }

  private static String standing(int lot, boolean leads) {
    return "{'type':'standing','sale':'load-t-hot','lot':'%d','bidder':'ann','leads':%b}"
        .formatted(lot, leads);
  }
}
