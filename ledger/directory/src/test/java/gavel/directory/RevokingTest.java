package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.ports.MemoryStore;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.ListRevocations;
import gavel.protocol.directory.Revocation;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RevokingTest {
  @Test
  void anyCopyListsRevocationsWithNoQuorumAndOnlyTheNewOnes() {
    ToyCluster cluster = cluster(Release.FORMAT);
    Revocation first = revoke(cluster, "one").getRevocation();
    long seen = list(cluster, 0, true).getFacts().getThrough();
    Revocation second = revoke(cluster, "two").getRevocation();
    assertThat(second.getAt()).as("on a clock that stands still").isGreaterThan(first.getAt());
    assertThat(revoke(cluster, "one").getRevocation()).isEqualTo(first);

    cluster.run(2_000);
    cluster.node(1).up = false;
    cluster.node(2).up = false;
    cluster.run(2_000);
    assertThat(list(cluster, 0, true).getStatus()).isEqualTo(Answer.Status.UNAVAILABLE);
    assertThat(revocations(list(cluster, 0, false).getFacts())).containsExactly(first, second);
    assertThat(revocations(list(cluster, seen, false).getFacts())).containsExactly(second);
  }

  @Test
  void aRetryAfterRevocationsOfEveryoneGetsItsFirstAnswer() {
    ToyCluster cluster = cluster(Release.FORMAT);
    Revocation first = revoke(cluster, alice("staff").setStaff(true)).getRevocation();
    Revocation all = revoke(cluster, everyone("all")).getRevocation();
    Revocation again = revoke(cluster, everyone("again")).getRevocation();
    Facts before = list(cluster, 0, true).getFacts();

    assertThat(revoke(cluster, alice("staff").setStaff(true)).getRevocation()).isEqualTo(first);
    assertThat(revoke(cluster, everyone("all")).getRevocation()).isEqualTo(all);
    assertThat(revoke(cluster, everyone("again")).getRevocation()).isEqualTo(again);
    assertThat(revocations(list(cluster, 0, true).getFacts())).isEqualTo(revocations(before));
    assertThat(revoke(cluster, alice("new").setStaff(true)).getRevocation().getAt())
        .isGreaterThan(again.getAt());
  }

  @Test
  void onlyTheNewestSupersededKeysAreKept() {
    List<Revocation> deleted = new ArrayList<>();
    for (int at = SupersededKeys.MOST + 1; at > 0; at--) {
      deleted.add(alice("k" + at).setAt(at).build());
    }
    Revocation all = SupersededKeys.addTo(everyone("all").build(), deleted);
    Fact fact = Fact.newBuilder().setRevocation(all).build();
    assertThat(SupersededKeys.find(fact, alice("k1").build())).isNull();
    assertThat(SupersededKeys.find(fact, alice("k2").build())).isNotNull();
  }

  @Test
  void aCopySaysWhenItIsOutOfTouchWithTheOwner() {
    ToyCluster cluster = cluster(Release.FORMAT);
    assertThat(list(cluster, 0, false).getOutOfTouch()).isFalse();
    cluster.node(1).up = false;
    cluster.node(2).up = false;
    cluster.run(3_000);
    assertThat(list(cluster, 0, false).getOutOfTouch()).isTrue();
  }

  @Test
  void aNewRevocationIsDatedWithoutReadingThePersonsPastOnes() {
    var records = new DirectoryRecords(new MemoryStore());
    var past = Revocation.newBuilder().setHouse("h").setName("ann").setKey("k").setAt(5).build();
    records.write(Fact.newBuilder().setRevocation(past));
    assertThat(records.revocations().lastRevokedAt(past, 5)).isEqualTo(5);
    assertThat(records.revocations().lastRevokedAt(past, 6)).isZero();
  }

  @Test
  void aNodeWithNoCopyDoesNotSayThatThereAreNone() {
    var cluster = new ToyCluster(3, 3, 1);
    cluster.node(1).up = false;
    cluster.node(2).up = false;
    assertThat(list(cluster, 0, false).getStatus()).isEqualTo(Answer.Status.UNAVAILABLE);
  }

  @Test
  void copiesLeaveAParentWhoseOwnIsFrozenAndThatOneSaysSo() {
    ToyCluster cluster = cluster(Release.FORMAT);
    cluster.add(3);
    cluster.run(60_000);
    String parent = cluster.group(0).voters.first();
    cluster.group(0).leader = cluster.group(0).voters.last();
    cluster.group(0).fencingToken++;
    cluster.run(5_000);
    cluster.node(parent).frozen = true;

    revoke(cluster, "one");
    cluster.run(4_000);
    assertThat(cluster.nodes.values())
        .filteredOn(node -> !node.frozen)
        .allMatch(node -> node.agent.revocationsSince(0).getFactsCount() == 1);

    cluster.run(10_000);
    assertThat(cluster.nodes.values())
        .allMatch(it -> it.agent.status().getCopyIsStale() == it.frozen);
  }

  @Test
  void aRevocationIsSpreadingUntilMostNodesOfEachOfTheHousesShardsHaveIt() {
    ToyCluster cluster = cluster(Release.FORMAT);
    cluster.locate(0, "spring", true, "h");
    cluster.run(2_000);
    List<ToyNode> others =
        cluster.nodes.values().stream()
            .filter(it -> !it.settings.name().equals(cluster.group(0).leader))
            .toList();
    others.forEach(node -> node.frozen = true);
    Answer spreading = revoke(cluster, "one");
    assertThat(spreading.getSpreading()).isTrue();
    assertThat(spreading.getSpreadingToList()).hasSize(2);

    others.getFirst().frozen = false;
    Answer again = revoke(cluster, "one");
    assertThat(again.hasRevocation() && !again.getSpreading()).isTrue();
  }

  @Test
  void aProcessWithNoReplicaConfirmsNothingForItsShard() {
    ToyCluster cluster = cluster(Release.FORMAT);
    int shard = cluster.locate(0, "spring", true, "h").getShard();
    cluster.run(2_000);
    cluster.nodes.values().forEach(node -> node.held.remove(shard));
    assertThat(revoke(cluster, "one").getSpreadingToList()).hasSize(3);

    cluster.nodes.values().forEach(node -> node.held.add(shard));
    Answer again = revoke(cluster, "one");
    assertThat(again.hasRevocation() && !again.getSpreading()).isTrue();
  }

  @Test
  void aNodeThatReachesOnlyOneFellowOfItsShardGetsARevocation() {
    ToyCluster cluster = cluster(Release.FORMAT);
    cluster.setFormat(Release.FORMAT);
    cluster.add(27);
    cluster.run(120_000);
    var directory = cluster.group(0).voters;
    List<String> pair =
        cluster.nodes.values().stream()
            .flatMap(node -> node.held.stream())
            .map(
                shard ->
                    cluster.group(shard).voters.stream()
                        .filter(it -> !directory.contains(it))
                        .toList())
            .filter(outsiders -> outsiders.size() > 1)
            .findFirst()
            .orElseThrow();
    ToyNode cutOff = cluster.node(pair.getFirst());
    cutOff.hears = pair.getLast()::equals;

    revoke(cluster, "one");
    cluster.run(5_000);
    assertThat(cutOff.agent.revocationsSince(0).getFactsCount()).isOne();
  }

  @Test
  void aReceiverOfThePreviousReleaseHoldsTheUpgradeBackAsAGatewayDoes() {
    ToyCluster cluster = cluster(Release.PREVIOUS_FORMAT);
    Agent agent = cluster.node(0).agent;
    agent.setReleases(new PeerReleases(cluster.node(0).loop()));
    var ask = Ask.newBuilder().setListRevocations(ListRevocations.getDefaultInstance());

    agent.received(
        new ToyCluster.Wire(Link.Role.TOOL, Release.PREVIOUS_FORMAT, "operator", _ -> {}),
        Control.newBuilder().setAsk(ask).build());

    assertThat(agent.status().getOldGatewaysList()).containsExactly("the accounts receiver");
  }

  @Test
  void nothingIsRevokedUntilTheUpgradeIsComplete() {
    ToyCluster cluster = cluster(3);
    assertThat(revoke(cluster, "one").getUpgrading()).isTrue();
    assertThat(revocations(list(cluster, 0, true).getFacts())).isEmpty();
  }

  @Test
  void datesAndKeysOutlastAVouchAndARestore() {
    var store = new MemoryStore();
    apply(store, 77, List.of(Change.newBuilder().setRevoke(alice("one")).build()));
    Revocation kept = alice("one").setAt(77).build();
    long seen = new DirectoryRecords(store).revision();

    apply(store, 88, List.of(Change.newBuilder().setRenew(1).build()));
    assertThat(revocations(new DirectoryRecords(store).revocationsSince(0))).containsExactly(kept);

    var restored = new MemoryStore();
    List<Fact> backup = new DirectoryRecords(store).since(0).getFactsList();
    apply(
        restored,
        99,
        Recoveries.rebuild(2, Instant.EPOCH, backup, Recoveries.NewCluster.on("n", "c")));
    apply(restored, 99, List.of(Change.newBuilder().setRevoke(alice("one")).build()));
    assertThat(revocations(new DirectoryRecords(restored).revocationsSince(seen)))
        .containsExactly(kept);
  }

  @Test
  void aHouseAtItsCapCanStillRetryAndRevokeEveryoneWhichMakesRoom() {
    ToyCluster cluster = cluster(Release.FORMAT);
    Agent owner = cluster.node(cluster.group(0).leader).agent;
    for (int n = 0; n < RevocationRecords.MOST; n++) {
      var ask = Ask.newBuilder().setRevoke(alice("k" + n)).setDirect(true);
      owner.received(
          new ToyCluster.Wire(Link.Role.GATEWAY, Release.FORMAT, "gateway", _ -> {}),
          Control.newBuilder().setAsk(ask).build());
    }
    cluster.run(5_000);
    assertThat(revoke(cluster, "more").getDetail()).isEqualTo("too_large");
    assertThat(revoke(cluster, "k0")).matches(Answer::hasRevocation);
    Revocation others = revoke(cluster, alice("more").setHouse("rival")).getRevocation();
    assertThat(revoke(cluster, alice("gateway's").clearBy())).matches(Answer::hasRevocation);

    assertThat(revoke(cluster, alice("thief").setStaff(true))).matches(Answer::hasRevocation);

    var forgetting = Ask.newBuilder().setRevoke(everyone("first")).setForgetBidders(true);
    owner.received(
        new ToyCluster.Wire(Link.Role.GATEWAY, Release.FORMAT, "gateway", _ -> {}),
        Control.newBuilder().setAsk(forgetting).build());
    cluster.run(1_000);
    Revocation all = revoke(cluster, everyone("second")).getRevocation();
    assertThat(revoke(cluster, everyone("second")).getRevocation()).isEqualTo(all);
    Revocation later = revoke(cluster, "more").getRevocation();
    assertThat(later.getAt()).isGreaterThan(all.getAt());
    cluster.run(5_000);
    for (ToyNode node : cluster.nodes.values()) {
      assertThat(revocations(node.agent.revocationsSince(0))).containsExactly(others, all, later);
    }
  }

  @Test
  void revokingEveryoneKeepsBiddersRevokedInEveryCopy() {
    ToyCluster cluster = cluster(Release.FORMAT);
    Revocation bidder = revoke(cluster, "bidder").getRevocation();
    revoke(cluster, alice("staff").setStaff(true));
    revoke(cluster, everyone("first"));
    Revocation all = revoke(cluster, everyone("second")).getRevocation();
    cluster.run(5_000);
    for (ToyNode node : cluster.nodes.values()) {
      assertThat(revocations(node.agent.revocationsSince(0))).containsExactly(bidder, all);
    }
  }

  @Test
  void aCopyThatMissedTheForgettingOfBiddersLearnsOfItFromTheNext() {
    var store = new MemoryStore();
    var copy = new DirectoryRecords(new MemoryStore());
    apply(store, 10, changes(alice("forgotten")));
    copy.merge(new DirectoryRecords(store).since(0));
    apply(store, 20, changes(everyone("first"), alice("kept")));
    apply(store, 30, changes(everyone("second").setKeepsBiddersAfter(0)));
    copy.merge(new DirectoryRecords(store).since(copy.revision()));

    assertThat(revocations(copy.revocationsSince(0)))
        .map(Revocation::getKey)
        .containsExactly("kept", "second");
  }

  @Test
  void revokingEveryoneLeavesNoRowOfWhatItSupersedes() {
    var store = new MemoryStore();
    apply(store, 10, changes(everyone("first")));
    int rows = rows(store);
    apply(store, 20, changes(alice("one"), alice("two"), alice("three")));
    Facts late = new DirectoryRecords(store).since(0);
    apply(store, 20, changes(everyone("second"), alice("written back").clearBy().setAt(21)));
    new DirectoryRecords(store).merge(late);

    assertThat(rows(store)).isEqualTo(rows);
    assertThat(revocations(new DirectoryRecords(store).revocationsSince(0)))
        .containsExactly(everyone("second").setAt(23).build());
  }

  @Test
  void thoseThatEndTokensFromAFastClockOutlastItAndDoNotRaiseItsDate() {
    var store = new MemoryStore();
    Revocation.Builder raised = alice("from 20 to 500 bidder alice").clearBy().setAt(500);
    Revocation.Builder far = alice("only 9000 20 bidder alice").clearBy().setAt(20);
    apply(store, 30, changes(raised, far, everyone("k")));
    assertThat(revocations(new DirectoryRecords(store).revocationsSince(0)))
        .containsExactly(raised.build(), far.build(), everyone("k").setAt(30).build());
  }

  @Test
  void aRestoresRevocationOfAllKeepsTheHousesOwnAndTheirKeys() {
    var store = new MemoryStore();
    apply(store, 10, changes(alice("one"), everyone("k").setHouse("rival")));
    Revocation all = Recoveries.revocationOfAll(Instant.ofEpochMilli(50)).getRevocation();
    apply(store, 20, changes(all.toBuilder(), alice("one"), alice("two")));
    assertThat(revocations(new DirectoryRecords(store).revocationsSince(0)))
        .containsExactly(
            alice("one").setAt(10).build(),
            everyone("k").setHouse("rival").setAt(10).build(),
            all,
            alice("two").setAt(51).build());
  }

  @Test
  void aMereRetryGetsItsKeysAnswerAndRecordsNothingElse() {
    ToyCluster cluster = cluster(Release.FORMAT);
    var bar = HouseChange.newBuilder().setHouse("h").setBy("ann").setKey("k");
    bar.getBidderBuilder().setBidder("ivy ").setStatus(HouseBidder.Status.BARRED);
    for (Ask.Builder ask :
        List.of(Ask.newBuilder().setRevoke(alice("k")), Ask.newBuilder().setChangeHouse(bar))) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(cluster.ask(0, Link.Role.GATEWAY, ask.setOnlyRetry(true)).getDetail())
            .isEqualTo("new_key");
      }
      Answer first = cluster.ask(0, Link.Role.GATEWAY, ask.setOnlyRetry(false));
      assertThat(first.getStatus()).isEqualTo(Answer.Status.OK);
      assertThat(cluster.ask(0, Link.Role.GATEWAY, ask.setOnlyRetry(true))).isEqualTo(first);
    }
  }

  @Test
  void everyoneIsRevokedOnlyOnceTheUpgradeIsComplete() {
    assertThat(revoke(cluster(5), everyone("k")).getUpgrading()).isTrue();
  }

  private static int rows(MemoryStore store) {
    List<byte[]> keys = new ArrayList<>();
    store.scan(new byte[] {0}, new byte[] {Byte.MAX_VALUE}, (key, _) -> keys.add(key));
    return keys.size();
  }

  private static List<Change> changes(Revocation.Builder... revocations) {
    return Stream.of(revocations).map(it -> Change.newBuilder().setRevoke(it).build()).toList();
  }

  private static Revocation.Builder everyone(String key) {
    return alice(key).clearName().setEveryone(true);
  }

  private static void apply(MemoryStore store, long stamp, List<Change> changes) {
    new DirectoryMachine(store)
        .apply(1, stamp, changes.stream().map(Change::toByteString).toList());
  }

  private static ToyCluster cluster(int format) {
    var cluster = new ToyCluster(3, 3, 1);
    cluster.nodes.values().forEach(node -> node.agent.setFormat(format));
    cluster.run(30_000);
    return cluster;
  }

  private static Revocation.Builder alice(String key) {
    return Revocation.newBuilder().setHouse("h").setName("alice").setBy("ann").setKey(key);
  }

  private static Answer revoke(ToyCluster cluster, String key) {
    return revoke(cluster, alice(key));
  }

  private static Answer revoke(ToyCluster cluster, Revocation.Builder asked) {
    return cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setRevoke(asked));
  }

  private static Answer list(ToyCluster cluster, long since, boolean confirmed) {
    var news = ListRevocations.newBuilder().setSince(since).setConfirmed(confirmed);
    return cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setListRevocations(news));
  }

  /** As they are answered. */
  private static List<Revocation> revocations(Facts page) {
    return page.getFactsList().stream()
        .map(fact -> fact.getRevocation().toBuilder().clearSuperseded().build())
        .toList();
  }
}
