package gavel.notify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import gavel.mail.Handover;
import gavel.mail.Mailer;
import gavel.notify.Notice.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * The notifier's parts in one thread, between a house that is a map and a courier that is a list.
 */
class NoticesTest implements Api, Courier {
  private static final String SALE = "/v1/sales/s";
  private static final String LOT = SALE + "/lots/1/entry";

  @TempDir Path data;
  private final Map<String, String> answers = new HashMap<>();
  private final List<Message> sent = new ArrayList<>();
  private String page = "";
  private int pages;
  private Instant now = Instant.parse("2030-03-17T18:00:00Z");
  private Handover handover = new Handover.Sent();
  private Outbox outbox;
  private HouseApprovals approvals;
  private Follower follower;
  private boolean saleIsDown;
  private int failedReads;
  private Dispatcher dispatcher;

  @BeforeEach
  void start() throws IOException {
    InstantSource clock = () -> now;
    var mailer = new Mailer(data.toUri(), null);
    var settings = new Notifier.Settings(this, "h", data, "", _ -> "", mailer, "", null, 1, clock);
    outbox = new Outbox(data, "h", Set.of(Channel.EMAIL), clock.millis());
    approvals = new HouseApprovals(this, outbox);
    follower = new Follower(this, outbox, approvals);
    var judge = new Judge(this, clock, new Wording(settings));
    dispatcher = new Dispatcher(Channel.EMAIL, outbox, judge, clock);
    answers.put(SALE, "{'title':'Spring','currency':'GBP'}");
  }

  @AfterEach
  void stop() throws Exception {
    outbox.close();
  }

  @Test
  void aWinThatARecoveryHasLostIsTakenBackAndTheTrueWinnerIsTold() throws Exception {
    soldTo("ben");
    happen(bid("ada", ""), bid("ben", ""), event("closed", "'bidder':'ben'"));
    assertThat(send(2)).containsExactlyInAnyOrder("ada lost", "ben won");

    soldTo("ada");
    happen("{'id':'lost_1','type':'history_lost','since':'" + now + "'}");
    assertThat(send(2)).containsExactlyInAnyOrder("ada won", "ben lost");

    isOpen("ben");
    happen("{'id':'lost_2','type':'history_lost','since':null}");
    assertThat(send(2)).containsExactly("ada lost");
  }

  @Test
  void anOutbidNoticeGoesAheadOfAnyNumberOfOthers() throws Exception {
    String end = "'ends_at':'" + now.plusSeconds(1000) + "'";
    lotIs("'price':5,'leader':'ben'," + end);
    happen(
        IntStream.range(0, 3000)
            .mapToObj(n -> event("watched", "'bidder':'w" + n + "'," + end))
            .toArray(String[]::new));
    now = now.plusSeconds(200);
    assertThat(send(1)).singleElement().asString().endsWith("closing_soon");

    happen(bid("ada", ""), bid("ben", "ada"));
    now = now.plusSeconds(1);
    assertThat(send(1)).containsExactly("ada outbid");
  }

  @Test
  void aNoticeThatWasNotConfirmedIsRepeatedUnderItsIdButNotOneThatWasRefused() throws Exception {
    soldTo("ada");
    happen(event("closed", "'bidder':'ada'"));
    handover = new Handover.Unconfirmed("silence");
    send(1);
    now = now.plusSeconds(30);
    handover = new Handover.Refused("550");
    send(1);

    assertThat(sent).hasSize(2).extracting(Message::id).containsOnly(sent.getFirst().id());
    assertThat(waiting()).isEmpty();
  }

  @Test
  void nothingMoreIsSentWhileManyAreUnrecorded() throws Exception {
    soldTo("ada");
    happen(IntStream.range(0, 300).mapToObj(n -> bid("b" + n, "")).toArray(String[]::new));
    happen(event("closed", "'bidder':'ada'"));
    dispatcher.dispatch();
    for (int i = 0; i < Dispatcher.UNRECORDED; i++) {
      dispatcher.carryOne(this);
    }
    var next = new FutureTask<>(this::carryOne);
    Thread courier = Thread.startVirtualThread(next);
    while (courier.isAlive() && courier.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    assertThat(sent).hasSize(Dispatcher.UNRECORDED);
    dispatcher.record();
    assertThat(next.get()).isEqualTo(Dispatcher.UNRECORDED + 1);
  }

  private int carryOne() throws InterruptedException {
    dispatcher.carryOne(this);
    return sent.size();
  }

  /** The event has the end from before the pause, however much time the stopped clock shows. */
  @Test
  void whoeverWatchesDuringAPauseIsRemindedByTheEndThatFollowsIt() throws Exception {
    String oldEnd = "'ends_at':'" + now.plusSeconds(60) + "'";
    lotIs(oldEnd + ",'paused_at':'" + now.minusSeconds(1200) + "'");
    happen(event("watched", "'bidder':'ben'," + oldEnd));
    assertThat(send(1)).isEmpty();

    String end = "'ends_at':'" + now.plusSeconds(1260) + "'";
    lotIs(end);
    now = now.plusSeconds(400);
    happen(event("watched", "'bidder':'ben'," + end), event("watched", "'bidder':'cy'," + end));
    assertThat(send(2)).containsExactly("ben closing_soon");
    assertThat(waiting()).isEmpty();
  }

  @Test
  void aSaleThatCannotBeReadHoldsUpNoOtherSalesEventsAndLosesNoneOfItsOwn() throws Exception {
    soldTo("ada");
    saleIsDown = true;
    happen(event("reoffered", "'reason':'Ben Lovelace rang'"), bid("ben", ""), otherSalesClose());
    happen(event("closed", "'bidder':'ada'"));
    follower.catchUp();
    assertThat(send(1)).containsExactly("cy won");
    assertThat(outbox.firstAside("s", 9)).hasSize(3).noneMatch(it -> it.contains("Lovelace"));

    saleIsDown = false;
    follower.catchUp();
    assertThat(send(2)).containsExactlyInAnyOrder("ada won", "ben lost");
    assertThat(outbox.salesAside()).isEmpty();
  }

  /** Each such read may hold a courier for seconds. */
  @Test
  void aSaleThatCannotBeReadIsNotTriedForEachOfItsNotices() throws Exception {
    soldTo("ada");
    happen(IntStream.range(0, 20).mapToObj(n -> bid("b" + n, "")).toArray(String[]::new));
    happen(event("closed", "'bidder':'ada'"));
    now = now.plusSeconds(1);
    happen(otherSalesClose());
    saleIsDown = true;
    assertThat(send(22)).containsExactly("cy won");
    assertThat(failedReads).isOne();

    saleIsDown = false;
    now = now.plusSeconds(1);
    assertThat(send(21)).hasSize(21);
  }

  private String otherSalesClose() {
    answers.put(
        "/v1/sales/t/lots/1/entry", "{'lot':'1','title':'Jug','settlement':{'buyer':'cy'}}");
    return event("closed", "'bidder':'cy'").replace("'sale':'s'", "'sale':'t'");
  }

  @Test
  void oneWatcherIsRemindedOfOnlySoManyLotsInADay() throws Exception {
    int lots = ReminderLimit.LOTS_A_DAY + 5;
    assertThat(remindersOf("ada", 0, lots)).hasSize(ReminderLimit.LOTS_A_DAY);
    assertThat(remindersOf("ben", 0, 1)).hasSize(1);
    now = now.plusSeconds(86_400);
    assertThat(remindersOf("ada", lots, lots + 1)).hasSize(1);
  }

  private List<String> remindersOf(String bidder, int from, int to) throws Exception {
    String end = "'ends_at':'" + now.plusSeconds(1000) + "'";
    lotIs(end);
    List<String> events = new ArrayList<>();
    for (int lot = from; lot < to; lot++) {
      answers.put(SALE + "/lots/" + lot + "/entry", answers.get(LOT));
      String watch = event("watched", "'bidder':'" + bidder + "'," + end);
      events.add(watch.replace("'lot':'1'", "'lot':'" + lot + "'"));
    }
    happen(events.toArray(String[]::new));
    now = now.plusSeconds(200);
    return send(to - from);
  }

  @Test
  void aHousesApprovalIsToldOnceWhicheverFeedIsReadFirstButLiftsNoDecline() throws Exception {
    happen(registers("ada", "pending"), registers("cy", "declined"));
    houseApproves("ada", "ben", "cy");
    happen(registers("ben", "pending"));
    assertThat(send(3)).containsExactlyInAnyOrder("ada approved", "ben approved");

    approvals.startOver();
    approvals.read();
    happen(registers("ada", "approved"));
    assertThat(waiting()).isEmpty();
    happen(registers("cy", "approved"));
    assertThat(send(1)).containsExactly("cy approved");
  }

  @Test
  void aBidderWhoWaitsAgainIsToldOfTheNextApproval() throws Exception {
    happen(registers("ben", "pending"), registers("cat", "pending"), registers("di", "pending"));
    happen(registers("ben", "approved"));
    houseApproves("cat", "di");
    assertThat(send(3)).hasSize(3);

    now = now.plusSeconds(1);
    happen(registers("ben", "pending"));
    approvals.startOver();
    houseSets("none", "cat", "di");
    now = now.plusSeconds(1);
    approvals.startOver();
    houseApproves("ben", "cat");
    happen(registers("di", "approved"));
    assertThat(send(waiting().size()))
        .containsExactlyInAnyOrder("ben approved", "cat approved", "di approved");
  }

  @Test
  void aHousesApprovalIsNoNewsInAFinishedSale() throws Exception {
    answers.put(SALE, "{'title':'Last year','lots':3,'open_lots':0}");
    happen(registers("ada", "pending"));
    houseApproves("ada");
    assertThat(send(1)).isEmpty();
    assertThat(waiting()).isEmpty();
  }

  private String registers(String bidder, String status) {
    answers.put(
        SALE + "/bidders/" + bidder, "{'status':'" + status + "','house_status':'approved'}");
    return event("bidder_changed", "'bidder':'" + bidder + "','code':'" + status + "'");
  }

  private void houseApproves(String... bidders) throws Exception {
    houseSets("approved", bidders);
  }

  private void houseSets(String status, String... bidders) throws Exception {
    List<String> changes = new ArrayList<>();
    for (String bidder : bidders) {
      answers.put("/v1/bidders/" + bidder, "{'status':'" + status + "'}");
      changes.add(
          "{'type':'bidder_changed','status':'%s','bidder':'%s','at':'%s','revision':%d}"
              .formatted(status, bidder, now, changes.size() + 1));
    }
    answers.put("/v1/house/history?after=0", "{'changes':" + changes + "}");
    approvals.read();
  }

  @Test
  void anAdjustmentTellsNoUnderbidderWhoLostBeforeTheNotifierFirstRan() throws Exception {
    now = now.minusSeconds(60);
    happen(bid("ada", ""), bid("ben", ""), bid("cy", ""), event("closed", "'bidder':'cy'"));
    now = now.plusSeconds(60);
    soldTo("ben");
    happen(event("adjusted", "'bidder':'ben'"));
    assertThat(send(waiting().size())).containsExactlyInAnyOrder("ben won", "cy lost");
  }

  @Test
  void aWaitingBidThatThePriceHasPassedIsOutbid() throws Exception {
    isOpen("ben");
    happen(
        event("bid_dropped", "'bidder':'ada','was_held':true,'code':'too_low'"),
        event("bid_dropped", "'bidder':'cy','was_held':true,'code':'either_or'"));
    now = now.plusSeconds(1);
    assertThat(send(waiting().size())).containsExactly("ada outbid");
  }

  @Test
  void aDeletedSaleIsForgotten() throws Exception {
    happen(bid("ada", ""), event("sale_deleted", "'by':'staff'"));
    assertThat(outbox.hasBid("s", "1", "ada")).isFalse();
  }

  private void lotIs(String more) {
    answers.put(LOT, "{'lot':'1','title':'Jug','status':'open'," + more + "}");
  }

  @Test
  void aDraftsNoticeWaits() throws Exception {
    answers.put(SALE, "{'title':'Secret','visibility':'draft'}");
    soldTo("ada");
    happen(event("closed", "'bidder':'ada'"));
    assertThat(send(1)).isEmpty();
    assertThat(waiting()).hasSize(1);
  }

  @Test
  void aRehearsalsFeedIsNotTaken() throws Exception {
    page = "{'next':'1','rehearsal':true,'events':[" + event("closed", "'bidder':'ada'") + "]}";
    assertThatIOException().isThrownBy(follower::readPage).withMessageContaining("rehearsal");
    assertThat(follower.isReal()).isFalse();
    assertThat(waiting()).isEmpty();
    happen();
    assertThat(follower.isReal()).isTrue();
  }

  private void soldTo(String buyer) {
    answers.put(LOT, "{'lot':'1','title':'Jug','settlement':{'buyer':'" + buyer + "','total':5}}");
  }

  private void isOpen(String leader) {
    answers.put(
        LOT, "{'lot':'1','title':'Jug','status':'open','price':5,'leader':'" + leader + "'}");
  }

  private String bid(String bidder, String beaten) {
    return event(
        "bid_accepted",
        "'bidder':'%s','leader':'%<s','previous_leader':'%s'".formatted(bidder, beaten));
  }

  private String event(String type, String more) {
    return "{'id':'e%d','type':'%s','sale':'s','lot':'1','at':'%s',%s}"
        .formatted(pages, type, now, more);
  }

  private void happen(String... events) throws Exception {
    page = "{'next':'%d','events':[%s]}".formatted(++pages, String.join(",", events));
    follower.readPage();
  }

  /** Has so many notices judged, and returns those that were offered. */
  private List<String> send(int notices) throws Exception {
    int before = sent.size();
    dispatcher.dispatch();
    for (int i = 0; i < notices; i++) {
      dispatcher.carryOne(this);
    }
    dispatcher.record();
    return sent.stream().skip(before).map(it -> it.key().bidder() + " " + it.type()).toList();
  }

  private List<Notice> waiting() throws Exception {
    return outbox.due(Channel.EMAIL, false, Long.MAX_VALUE, 10);
  }

  @Override
  public JsonNode get(String path) throws IOException {
    if (saleIsDown && path.startsWith(SALE)) {
      failedReads++;
      throw new IOException("no quorum");
    }
    String profile = "{'email_notices':true,'email':'someone@home.example'}";
    String answer = path.endsWith("/profile") ? profile : answers.get(path);
    return answer == null ? MissingNode.getInstance() : json(answer);
  }

  @Override
  public JsonNode events(String after) {
    return json(page);
  }

  @Override
  public Handover deliver(Message message) {
    sent.add(message);
    return handover;
  }

  private static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text.replace('\'', '"'));
  }
}
