package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** No connection is shown an older version after a newer one, and each ends on the newest. */
class StreamOrderTest extends GatewayFixture {
  @Test
  void everyWatcherOnEveryLaneRisesToTheCloseThroughLateAndRepeatedUpdates() throws IOException {
    restart(3, Limits.DEFAULT);
    List<BlockingStream> watchers = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      watchers.add(watching(stream(), "1"));
    }
    var random = new Random(1);
    for (int version = 2; version < 500; version++) {
      owner.change(lot("1", version));
      owner.push(lot("1", 1 + random.nextInt(version)));
    }
    owner.change(lot("1", 500).setStatus(LotStatus.SOLD));
    owner.push(lot("1", 499));
    for (BlockingStream watcher : watchers) {
      readRisingUntilSold(watcher);
      expectNothing(watcher);
    }
  }

  @Test
  void aCrowdGetsTheLastChangeOfABurstThoughNothingFollowsIt() throws IOException {
    List<BlockingStream> watchers = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      watchers.add(watching(stream(), "1"));
    }
    for (int version = 2; version < 40; version += 2) {
      owner.change(lot("1", version));
      expect(watchers.getFirst(), "lot 1 v" + version);
      owner.change(lot("1", version + 1));
      expect(watchers.getFirst(), "lot 1 v" + (version + 1));
    }
    for (BlockingStream watcher : watchers.subList(1, watchers.size())) {
      long version = 1;
      while (version < 39) {
        long next = read(watcher).get("version").asLong();
        assertThat(next).isGreaterThan(version);
        version = next;
      }
      expectNothing(watcher);
    }
  }

  @Test
  void aSlowReaderSkipsVersionsAndEndsOnTheCloseWithoutHoldingOthersUp() throws IOException {
    BlockingStream slow = watching(stream(), "1");
    BlockingStream quick = watching(stream(), "1");
    String title = "x".repeat(1000);
    for (int version = 2; version < 2000; version++) {
      owner.change(lot("1", version).setTitle(title));
      expect(quick, "lot 1 v" + version);
    }
    owner.change(lot("1", 2000).setStatus(LotStatus.SOLD));
    expect(quick, "lot 1 v2000");
    assertThat(readRisingUntilSold(slow)).isLessThan(200);
  }

  @Test
  void aFirstSnapshotIsConfirmedThoughTheGatewayHoldsAnOlderOne() throws IOException {
    BlockingStream early = watching(stream(), "1");
    owner.set(lot("1", 9));
    BlockingStream late = stream();
    late.send(watch("1"));
    expect(late, "lot 1 v9");
    expect(early, "lot 1 v9");
  }

  @Test
  void anUpdateDoesNotStandInForTheConfirmation() throws Exception {
    BlockingStream early = watching(stream(), "1");
    owner.hold();
    owner.set(lot("1", 9));
    BlockingStream late = stream();
    late.send(watch("1"));
    owner.heldRequests.acquire();
    owner.push(lot("1", 5));
    expect(early, "lot 1 v5");
    expectNothing(late);
    owner.resume();
    expect(late, "lot 1 v9");
  }

  @Test
  void nothingOlderThanSinceIsSent() throws IOException {
    BlockingStream stream = stream();
    stream.send(json("{'type':'watch','sale':'s','lot':'1','since':7}"));
    BlockingStream other = watching(stream(), "1");
    owner.change(lot("1", 6));
    expect(other, "lot 1 v6");
    owner.change(lot("1", 7));
    expect(stream, "lot 1 v7");
  }

  @Test
  void noLotThatFollowsARefusalOrAReceiptIsOlderThanIt() throws IOException {
    BlockingStream stream = watching(bidder("a"), "1");
    BlockingStream other = watching(stream(), "1");
    owner.withholdUpdates();
    owner.set(lot("1", 5));
    stream.send(bid("1", 1));
    expect(stream, "too_low 1 v5");
    owner.push(lot("1", 4));
    expect(other, "lot 1 v4");
    expectNothing(stream);

    stream.send(bid("1", 50));
    expect(stream, "receipt 1 v6");
    owner.push(lot("1", 5));
    expect(other, "lot 1 v5");
    owner.push(lot("1", 6).setLeader("a"));
    expect(stream, "lot 1 v6");
    expectNothing(stream);
  }

  @Test
  void theCurrentLotMovesOnAndNeverBack() throws IOException {
    owner.set(lot("1", 8).setTurn(1));
    BlockingStream stream = stream();
    stream.send(watch(""));
    expect(stream, "lot 1 v8");
    owner.change(lot("2", 2).setTurn(2));
    expect(stream, "lot 2 v2");
    owner.push(lot("1", 9).setTurn(1));
    owner.change(lot("2", 3).setTurn(2));
    expect(stream, "lot 2 v3");
  }

  @Test
  void aLotWatchedBothByNameAndAsCurrentNeverGoesBack() throws IOException {
    owner.set(lot("1", 1).setTurn(1));
    BlockingStream stream = watching(watching(stream(), ""), "1");
    BlockingStream byName = watching(stream(), "1");
    BlockingStream asCurrent = watching(stream(), "");
    owner.push(lot("1", 5));
    expect(stream, "lot 1 v5");
    owner.push(lot("1", 4).setTurn(1));
    expect(asCurrent, "lot 1 v4");
    expectNothing(stream);
    owner.push(lot("1", 7).setTurn(1));
    expect(stream, "lot 1 v7");
    expect(byName, "lot 1 v5");
    owner.push(lot("1", 6));
    expect(byName, "lot 1 v6");
    expectNothing(stream);
  }

  @Test
  void aReadThatOvertakesAnUpdateBindsEveryWatchOfItsLots() throws IOException {
    for (int listed : new int[] {1, 20}) {
      String id = "lot" + listed;
      owner.change(lot(id, 1));
      owner.set(lot(id, 1).setTurn(listed));
      BlockingStream reader = watching(watching(stream(), ""), id);
      BlockingStream byName = watching(stream(), id);
      BlockingStream asCurrent = watching(stream(), "");
      owner.set(lot(id, 3).setTurn(listed));
      var page = Result.newBuilder();
      for (int i = 0; i < listed; i++) {
        page.getLotsBuilder().addLotsBuilder().setView(lot(i == 0 ? id : "other" + i, 3));
      }
      owner.queryResult = page.build();
      reader.send(json("{'type':'read','id':1,'path':'/v1/sales/s/lots'}"));
      assertThat(read(reader).at("/body/lots/0/version").asLong()).isEqualTo(3);
      owner.push(lot(id, 2));
      owner.push(lot(id, 2).setTurn(listed));
      expect(byName, "lot " + id + " v2");
      assertThat(next(asCurrent)).startsWith("lot " + id);
      owner.push(lot(id, 3).setTurn(listed));
      owner.push(lot(id, 3));
      expect(reader, "lot " + id + " v3", "lot " + id + " v3");
    }
  }

  @Test
  void aNoticeThatComesWithNoStateBindsTheCurrentLotWatch() throws IOException {
    owner.set(lot("1", 2).setLeader("a"));
    owner.set(lot("1", 2).setLeader("a").setTurn(1));
    BlockingStream a = watching(bidder("a"), "");
    expect(a, "leading 1 v2");
    BlockingStream other = watching(stream(), "");
    owner.push(lot("1", 4).setLeader("b"));
    expect(a, "outbid 1 v4");
    owner.push(lot("1", 3).setLeader("b").setTurn(1));
    expect(other, "lot 1 v3");
    owner.push(lot("1", 4).setLeader("b").setTurn(1));
    expect(a, "lot 1 v4");
  }

  @Test
  void anAnswerAboutALaterLotBindsTheCurrentLotWatch() throws IOException {
    owner.set(lot("1", 1).setTurn(1));
    BlockingStream stream = watching(bidder("a"), "");
    BlockingStream other = watching(stream(), "");
    owner.set(lot("2", 5));
    stream.send(bid("2", 1));
    expect(stream, "too_low 2 v5");
    owner.push(lot("2", 4).setTurn(2));
    expect(other, "lot 2 v4");
    owner.push(lot("2", 5).setTurn(2));
    expect(stream, "lot 2 v5");
  }

  @Test
  void aQuietOwnerMakesTheLotStaleUntilItIsSentAgain() throws IOException {
    BlockingStream stream = watching(stream(), "1");
    owner.goQuiet();
    time.passForRequests(Duration.ofMillis(1_001));
    expect(stream, "stale 1");
    BlockingStream late = stream();
    late.send(watch("1"));
    expect(late, "stale 1");
    owner.resume();
    expect(stream, "lot 1 v1");
    expect(late, "lot 1 v1");
  }

  @Test
  void aLeaderWhoWatchesAgainInAnOutageIsToldAgainThatTheLotIsStale() throws IOException {
    owner.set(lot("1", 2).setLeader("a"));
    BlockingStream a = watching(bidder("a"), "1");
    expect(a, "leading 1 v2");
    owner.goQuiet();
    time.passForRequests(Duration.ofMillis(1_001));
    expect(a, "stale 1");
    a.send(json("{'type':'unwatch','sale':'s','lot':'1'}"), watch("1"));
    expect(a, "stale 1");
  }

  @Test
  void aLotThatARecoveryLostEndsItsWatchesAndIsNotShownAgain() throws IOException {
    BlockingStream a = bidder("a");
    a.send(bid("1", 20));
    expect(a, "receipt 1 v2");
    BlockingStream watcher = watching(stream(), "1");
    owner.goQuiet();
    time.passForRequests(Duration.ofMillis(1_001));
    expect(watcher, "stale 1");
    owner.lose("1");
    owner.resume();
    expect(watcher, "no_such_lot 1");
    expect(a, "no_such_lot 1");
    watcher.send(watch("1"));
    expect(watcher, "no_such_lot 1");
  }

  @Test
  void errorsUnderOneKeyNameTheirBidsAmounts() throws IOException {
    BlockingStream a = bidder("a");
    var reused = Refusal.newBuilder().setCode("key_reused").setStatus(422);
    owner.result = Result.newBuilder().setRefusal(reused).build();
    a.send(bid("1", 20).replace("k20", "k"));
    assertThat(a.receive()).contains(json("'key':'k','amount':20"));
    a.send(auth("forged"), bid("1", 30).replace("k30", "k"));
    expect(a, "unauthorized");
    assertThat(a.receive()).contains(json("'key':'k','amount':30"));
  }

  @Test
  void aFollowOfAMissingLotEnds() throws IOException {
    BlockingStream stream = stream();
    stream.send(json("{'type':'join','sale':'s','follow':['3']}"));
    expect(stream, "no_such_lot 3");
  }

  @Test
  void unwatchEndsUpdatesOfThatLotOnly() throws IOException {
    BlockingStream stream = watching(watching(stream(), "1"), "2");
    stream.send(json("{'type':'unwatch','sale':'s','lot':'1'}"));
    expectNothing(stream);
    owner.change(lot("1", 2));
    owner.change(lot("2", 2));
    expect(stream, "lot 2 v2");
    stream.send(watch("1"));
    expect(stream, "lot 1 v2");
  }

  @Test
  void oneStreamWatchesTwoThousandLotsAndNoMore() throws IOException {
    BlockingStream stream = stream();
    List<String> expected = new ArrayList<>(List.of("too_many_watches 2"));
    List<String> messages = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      owner.set(lot("n" + i, 1));
      messages.add(watch("n" + i));
      expected.add("lot n" + i + " v1");
    }
    messages.add(watch("2"));
    sendInBackground(stream, messages);
    List<String> got = new ArrayList<>();
    while (got.size() < expected.size()) {
      got.add(next(stream));
    }
    assertThat(got.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
  }

  /** Returns how many versions came. */
  private static int readRisingUntilSold(BlockingStream stream) throws IOException {
    long last = 1;
    for (int count = 1; ; count++) {
      JsonNode lot = read(stream);
      assertThat(lot.get("version").asLong()).isGreaterThan(last);
      last = lot.get("version").asLong();
      if (lot.get("status").asString().equals("sold")) {
        return count;
      }
    }
  }
}
