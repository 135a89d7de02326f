package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Lineage;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.protocol.auction.LotStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A joined stream is told less, and can still work out all that another is told. */
class StreamJoinTest extends GatewayFixture {
  private static String join(String fields) {
    return json("{'type':'join','sale':'s'," + fields + "}");
  }

  private static String token(String bidder) {
    return "'token':'" + TOKENS.issue("h", bidder, Role.BIDDER, Duration.ofHours(1)) + "'";
  }

  private static String get(int id, String path) {
    return json("{'type':'read','id':" + id + ",'path':'" + path + "'}");
  }

  private BlockingStream joined(String fields, String... answers) throws IOException {
    BlockingStream stream = stream();
    stream.send(join(fields));
    expect(stream, answers);
    return stream;
  }

  @Test
  void aTokenForAnotherSaleNamesItsSaleAndBidder() throws IOException {
    var holder = new Caller("h", "a", Role.BIDDER, "t", Long.MAX_VALUE / 2, Lineage.UNDATED);
    assertThat(joined("'token':'" + TOKENS.issue(holder) + "'").receive())
        .isEqualTo(
            json("{'type':'signed_in','bidder':null,'elsewhere':{'sale':'t','bidder':'a'}}"));
  }

  @Test
  void oneMessageSignsInAndWatchesWithNoStandingsThatSayNothing() throws IOException {
    BlockingStream a = joined(token("a") + ",'lots':['2'],'id':5");
    assertThat(a.receive()).isEqualTo(json("{'type':'signed_in','bidder':'a'}"));
    expect(a, "lot 2 v1");
    assertThat(a.receive()).contains(json("'type':'pong','id':5"));
    a.send(join("'lots':['2','1']"));
    expect(a, "lot 1 v1");
    expectNothing(a);
  }

  @Test
  void onlyAStreamThatAsksIsToldOfAPauseInShort() throws Exception {
    BlockingStream old = joined("'lots':['1']", "lot 1 v1");
    var asking = new BlockingStream(socket(), "?one_house&clocks");
    asking.send(join("'lots':['1']"));
    expect(asking, "lot 1 v1");
    owner.change(lot("1", 2).setPausedAt(5));
    expect(old, "lot 1 v2");
    assertThat(asking.receive())
        .contains(json("'type':'clocks','sale':'s','lots':['1'],'from':[1],'versions':[2]"));
  }

  @Test
  void anUpdateCarriesTheNumbersAndTheTimeAndAnyOtherChangeIsSentWhole() throws Exception {
    BlockingStream a = joined("'lots':['1']");
    long ref = read(a).get("ref").asLong();
    owner.change(lot("1", 2).setBids(3).setPrice(1L << 52).setAsk(70).setEndsAt(99).setLeader("b"));
    String[] update = a.receive().split(" ", 3);
    assertThat(update[2]).isEqualTo(ref + " 2 3 " + (1L << 52) + " 70 99");
    a.send(json("{'type':'ping'}"));
    long later = Instant.parse(read(a).get("server_time").asString()).toEpochMilli();
    assertThat(Long.parseLong(update[1])).isBetween(later - 120_000, later + 120_000);

    owner.change(lot("1", 3).setReserveMet(true));
    expect(a, "lot 1 v3");
    owner.change(lot("1", 4).setReserveMet(true));
    expect(a, "update v4");
    owner.change(lot("1", 5).setReserveMet(true).setStatus(LotStatus.SOLD));
    expect(a, "lot 1 v5");
  }

  @Test
  void aLotThatTheClientHoldsIsOnlyNamedAndItsNextChangeIsWhole() throws IOException {
    owner.set(lot("2", 7));
    BlockingStream a = joined("'lots':['2'],'versions':[6]", "lot 2 v7");
    a.send(join("'lots':['2','1'],'versions':[7,1]"));
    assertThat(a.receive()).isEqualTo(json("{'type':'same','lots':['1']}"));
    owner.change(lot("1", 2));
    expect(a, "lot 1 v2");
  }

  @Test
  void aStandingIsSentWhereTheDefaultOrTheLastOneWouldBeWrong() throws IOException {
    owner.set(lot("1", 2).setLeader("a"));
    BlockingStream a = joined(token("a") + ",'lots':['1'],'versions':[2]", "signed_in");
    assertThat(a.receive()).contains(json("'type':'standing'"), json("'leads':true"));
    expect(a, "leading 1 v2", "same");
    owner.change(lot("1", 3).setLeader("b"));
    assertThat(a.receive()).contains(json("'type':'standing'"), json("'leads':false"));
    expect(a, "lot 1 v3", "outbid 1 v3");
    owner.change(lot("1", 4).setLeader("c"));
    expect(a, "update v4");
    owner.change(lot("1", 5).addTakenBackFrom("a"));
    assertThat(a.receive()).contains(json("'reason':'reopened'"));
    expect(a, "lot 1 v5");
  }

  @Test
  void aPageThatJoinsLotsWhichOthersFollowIsStillToldItsOwnStandings() throws IOException {
    owner.set(lot("1", 2).setLeader("a"));
    owner.set(lot("2", 2).setLeader("c").addTakenBackFrom("a"));
    owner.set(lot("3", 2).setLeader("c").setAdjustments(1));
    owner.set(lot("4", 2).setLeader("c"));
    BlockingStream other = stream();
    for (String lot : List.of("1", "2", "3", "4")) {
      watching(other, lot);
    }
    for (String lot : List.of("1", "2", "3")) {
      String state = lot + " v2";
      joined(
          token("a") + ",'lots':['" + lot + "']", "signed_in", "standing " + state, "lot " + state);
    }
    BlockingStream early = joined(token("d") + ",'lots':['4'],'versions':[3]", "signed_in");
    expectNothing(early);
    owner.change(lot("4", 3).setLeader("c"));
    expect(early, "same");
    owner.change(lot("4", 4).setLeader("d"));
    expect(early, "standing 4 v4", "lot 4 v4", "leading 4 v4");
  }

  @Test
  void aPageMayWatchMoreLotsThanCanBePlain() throws IOException {
    List<String> lots = IntStream.rangeClosed(1, 70).mapToObj(String::valueOf).toList();
    lots.forEach(lot -> owner.set(lot(lot, 1)));
    String all = "'lots':['" + String.join("','", lots) + "']";
    List<BlockingStream> pages = new ArrayList<>();
    while (pages.size() < 2) {
      pages.add(joined(all));
      for (int n = 0; n < lots.size(); n++) {
        assertThat(next(pages.getLast())).startsWith("lot ");
      }
    }
    for (String lot : lots) {
      owner.change(lot(lot, 2));
      expect(pages.getFirst(), "update v2");
      expect(pages.getLast(), "update v2");
    }
  }

  @Test
  void anExpiryIsToldWithoutAPingAndARenewalRepeatsTheStates() throws IOException {
    var issuer = new Tokens(List.of(SECRET), List.of(), time::now);
    String brief = issuer.issue("h", "a", Role.BIDDER, Duration.ofSeconds(3));
    BlockingStream a = joined("'token':'" + brief + "','lots':['1']", "signed_in", "lot 1 v1");
    time.passForStreams(Duration.ofSeconds(26));
    assertThat(nextBesideBeats(a)).isEqualTo("token_expired");
    a.send(auth(issuer.issue("h", "a", Role.BIDDER, Duration.ofHours(1))));
    assertThat(nextBesideBeats(a)).isEqualTo("signed_in");
    assertThat(nextBesideBeats(a)).isEqualTo("update v1");
  }

  private static String nextBesideBeats(BlockingStream stream) throws IOException {
    String message = next(stream);
    return message.equals("beat") ? nextBesideBeats(stream) : message;
  }

  @Test
  void aQuietStreamGetsABeatEveryTwoSecondsAndABusyOrHiddenOneNone() throws IOException {
    BlockingStream a = joined("'lots':['1']", "lot 1 v1");
    time.passForStreams(Duration.ofSeconds(2));
    expect(a, "beat");
    for (int version = 2; version < 6; version++) {
      time.passForStreams(Duration.ofSeconds(1));
      owner.change(lot("1", version));
      expect(a, "update v" + version);
    }
    a.send(join("'id':1"));
    expect(a, "pong");
    time.passForStreams(Duration.ofSeconds(5));
    expectNothing(a);
  }

  @Test
  void aHiddenTabGetsStandingsAndNoticesButNoStates() throws IOException {
    BlockingStream a = joined(token("a") + ",'lots':['1']", "signed_in", "lot 1 v1");
    a.send(join("'follow':['1']"));
    expect(a, "standing 1 v1");
    owner.change(lot("1", 2).setLeader("b"));
    owner.change(lot("1", 3).setLeader("a"));
    expect(a, "standing 1 v3", "leading 1 v3");
    owner.change(lot("1", 4).setLeader("b"));
    expect(a, "standing 1 v4", "outbid 1 v4");
    owner.change(lot("1", 5).setLeader("a").setStatus(LotStatus.SOLD));
    expect(a, "standing 1 v5", "won 1 v5");
    a.send(join("'lots':['1'],'versions':[1]"));
    expect(a, "standing 1 v5", "lot 1 v5");
  }

  @Test
  void aWinnerIsToldOfAnAdjustmentThatCrossesItsTabsReturn() throws Exception {
    var sold = lot("1", 5).setLeader("a").setStatus(LotStatus.SOLD);
    owner.set(sold);
    BlockingStream a =
        joined(token("a") + ",'follow':['1']", "signed_in", "standing 1 v5", "won 1 v5");
    owner.set(sold.setLeader("b").setAdjustments(1));
    a.send(join("'lots':['1']"));
    expect(a, "standing 1 v5", "lot 1 v5");
    a.send(json("{'type':'ping'}"));
    expect(a, "outbid 1 v5", "pong");
  }

  @Test
  void soIsOneIfTheTabAsksForTheCurrentLot() throws Exception {
    var sold = lot("1", 5).setLeader("a").setStatus(LotStatus.SOLD);
    owner.set(sold);
    BlockingStream a =
        joined(token("a") + ",'follow':['1']", "signed_in", "standing 1 v5", "won 1 v5");
    owner.set(sold.setLeader("b").setAdjustments(1));
    owner.set(sold.setTurn(1));
    a.send(join("'lots':['']"));
    expect(a, "standing 1 v5", "lot 1 v5");
    owner.change(sold.clearTurn());
    expect(a, "outbid 1 v5");
    expectNothing(a);
  }

  @Test
  void aLaterJoinEndsTheWatchesThatItLeavesOut() throws IOException {
    BlockingStream a = joined("'lots':['1']", "lot 1 v1");
    a.send(join("'lots':['2']"));
    expect(a, "lot 2 v1");
    owner.change(lot("1", 2));
    owner.change(lot("2", 2));
    expect(a, "update v2");
    expectNothing(a);
  }

  @Test
  void aBadTokenOrAMissingLotStopsNothingElseAndABadJoinChangesNothing() throws IOException {
    BlockingStream a = joined("'token':'forged','lots':['1']", "unauthorized", "lot 1 v1");
    a.send(join("'lots':['1','9']"));
    expect(a, "no_such_lot 9");
    for (String bad : List.of("'lots':['2'],'versions':[]", "'lots':[2]", "'follow':['']")) {
      a.send(join(bad));
      expect(a, "invalid");
    }
    owner.change(lot("1", 2));
    expect(a, "update v2");
  }

  @Test
  void aFollowedLotThatWasRefusedAsMissingCanBeWatchedOnceItExists() throws IOException {
    BlockingStream a = joined("'lots':['1'],'follow':['9']", "lot 1 v1");
    a.send(join("'lots':['9'],'follow':['9']"));
    expect(a, "no_such_lot 9");
    owner.set(lot("9", 1));
    a.send(join("'lots':['9'],'follow':['9']"));
    expect(a, "lot 9 v1");
  }

  @Test
  void aReadIsAnsweredAsOverHttpUnderTheStreamsToken() throws IOException {
    BlockingStream a = stream();
    a.send(get(1, "/v1/sales/s/my/bids"));
    assertThat(read(a).get("status").asInt()).isEqualTo(401);
    a.send(join(token("a")), get(2, "/v1/me"));
    expect(a, "signed_in");
    assertThat(read(a).at("/body/name").asString()).isEqualTo("a");
    a.send(get(3, "/v1/sales/s/lots/2"));
    assertThat(a.receive()).startsWith(json("{'type':'answer','id':3,'status':200,'body':{'sale'"));
  }

  @Test
  void aReadThatAStreamCannotCarryIsRefusedUnderItsId() throws IOException {
    BlockingStream a = stream();
    owner.set(lot("2", 2).setTitle("x".repeat(70_000)));
    List<String> codes = new ArrayList<>();
    for (String path : List.of("/metrics", "/v1/stream", "/v1/a b", "/v1/sales/s/lots/2")) {
      a.send(get(4, path));
      JsonNode answer = read(a);
      assertThat(answer.get("id").asInt()).isEqualTo(4);
      codes.add(answer.at("/body/code").asString());
    }
    assertThat(codes).containsExactly("invalid", "not_found", "invalid", "use_http");

    owner.hold();
    a.send(IntStream.range(0, 17).mapToObj(n -> get(n, "/v1/sales/s")).toArray(String[]::new));
    assertThat(a.receive()).contains(json("'id':16,'status':429"));
    owner.resume();
  }
}
