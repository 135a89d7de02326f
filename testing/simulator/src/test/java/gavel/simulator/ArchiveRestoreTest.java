package gavel.simulator;

import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.ledger.archive.ClusterLineage;
import gavel.ledger.archive.ShardLoader;
import gavel.ports.Deadlines;
import gavel.ports.ObjectStore;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.auction.Query;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Revocation;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.Webhook;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk is lost, and running nodes load the archive. */
class ArchiveRestoreTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void itLosesUnderHalfASecondOfReceiptsAndNoSettledLot(int nodes) throws IOException {
    var sale = new ArchivedSale(nodes, nodes);
    Lot settled = sale.settleOne();
    var prices = new TreeMap<Long, Long>();
    for (int i = 0; i < 50; i++) {
      long price = sale.bid();
      prices.put(sale.world.time(), price);
    }
    long lostAt = sale.world.time();
    long version = sale.view(LOT).getVersion();
    sale.loseEverythingAndRestore();

    assertThat(sale.view(LOT).getPrice())
        .isGreaterThanOrEqualTo(prices.floorEntry(lostAt - 500).getValue());
    assertThat(sale.view(LOT).getVersion()).isGreaterThan(version);
    assertThat(Messages.isClosed(sale.view(settled).getStatus())).isTrue();
    sale.resume();
    sale.settleOne();
    sale.awaitArchived();
    sale.cluster.requireEqualReplicas();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 100, 150, 200, 250, 300, 350, 400, 500})
  void itGoesOnWhenNodesAreKilledAtAnyStep(int millis) throws IOException {
    var sale = new ArchivedSale(millis, 3);
    long price = sale.bid();
    sale.awaitArchived();
    sale.loseEveryDisk();
    sale.world.run(500);
    ClusterLineage.Claim claim = sale.claim(sale.machines, 0);
    sale.order(sale.machines, claim);
    sale.world.run(millis);
    List<Machine> killed = sale.machines.subList(0, 2);
    killed.forEach(machine -> machine.stop(millis % 100 == 0));
    sale.world.run(3000);
    killed.forEach(Machine::start);
    sale.world.run(3000);
    sale.finish(sale.machines, claim);

    assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
    sale.awaitArchived();
    sale.cluster.requireEqualReplicas();
  }

  @Test
  void aClusterThatIsStillRunningSettlesNothingOnceItIsSealed() throws IOException {
    var sale = new ArchivedSale(1, 3);
    sale.settleOne();
    sale.store.health = SimStore.Health.DOWN;
    Lot closed = sale.closeOne();
    sale.claim(sale.machines, 0);
    sale.store.health = SimStore.Health.UP;
    sale.world.run(10_000);

    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.owners()).isEmpty();
    assertThat(sale.operator.waitingOf(sale.machines.getFirst().name)).contains("sealed");
  }

  /** The bundled receiver would bar the restored cluster for any call. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFrozenClusterThatWakesSealedCallsNoReceiverOrWebhook(int seed) throws IOException {
    var sale = new ArchivedSale(seed, 3);
    addWebhook(sale);
    Lot closed = sale.pendingClose();
    List<SimProcess> frozen =
        sale.machines.stream().map(it -> Objects.requireNonNull(it.running()).process()).toList();
    frozen.forEach(SimProcess::pause);
    sale.claim(sale.machines, 0);
    sale.cluster.receiver.health = Receiver.Health.UP;
    sale.world.run(10_000);
    frozen.forEach(SimProcess::resume);
    sale.world.run(10_000);

    assertThat(sale.owners()).isEmpty();
    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.cluster.houseSystems.posted(LOT.sale())).isEmpty();
  }

  @Test
  void ofTwoRestoresThatBeginTogetherOneFails() throws IOException {
    var sale = new ArchivedSale(2, 3);
    sale.awaitArchived();
    RestorePlan rival = sale.plan(sale.machines, 0);
    ClusterLineage.Claim first = sale.claim(sale.machines, 0);

    assertThatThrownBy(() -> new ClusterLineage(sale.store).claim(rival, Optional.empty()))
        .hasMessageContaining("another restore claimed", first.plan().getClusterId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredClusterCanBeRestoredAndLeavesItsParentsObjectsWhole(boolean hasArchived)
      throws IOException {
    var sale = new ArchivedSale(3, 3);
    long price = sale.bid();
    sale.awaitArchived();
    sale.cutPower();
    sale.world.run(100);
    var parents = new TreeMap<>(sale.store.objects);
    sale.loseEverythingAndRestore();
    if (hasArchived) {
      sale.resume();
      price = sale.bid();
      sale.settleOne();
      sale.awaitArchived();
    } else {
      sale.awaitArchived();
      sale.cutPower();
      sale.world.run(100);
      sale.store.objects.keySet().removeIf(it -> it.contains("/runs/") && !parents.containsKey(it));
    }
    assertThat(sale.holdings(0).needsBookings()).isFalse();
    sale.loseEverythingAndRestore();

    assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
    assertThat(sale.store.objects).containsAllEntriesOf(parents);
  }

  @Test
  void anAbandonedShardNeedsNothingOfTheClusterBefore() throws IOException {
    var sale =
        new ArchivedSale(
            7, 4, it -> it.network.world.after(301, () -> it.machines.getLast().stop(false)));
    int shards = sale.owners().size();
    Machine newcomer = sale.machines.getLast();
    newcomer.start();
    for (int i = 0;
        i < 60_000 && sale.replicas().stream().allMatch(it -> it.getShard() < shards);
        i++) {
      sale.world.run(1);
    }
    newcomer.stop(false);
    sale.world.run(200_000);
    assertThat(sale.holdings(0).facts())
        .anyMatch(it -> it.getShard().getState() == ShardRecord.State.ABANDONED);
    String lost = new ClusterLineage(sale.store).latest("");
    sale.loseEverythingAndRestore();
    sale.awaitArchived();

    sale.store.objects.replaceAll(
        (name, content) -> name.startsWith(lost) ? ByteString.copyFromUtf8("?") : content);

    assertThat(sale.holdings(0).needsBookings()).isFalse();
  }

  @Test
  void aSaleThatTheDirectorysArchiveLacksIsFoundInItsShard() throws IOException {
    var sale = new ArchivedSale(4, 3);
    Set<String> before = sale.archivedObjects();
    List<String> sales = List.of("a", "b", "c", "d");
    sales.forEach(sale::open);
    sale.awaitArchived();
    stopWithTheDirectoryBehind(sale, before);
    assertThat(sale.holdings(0).facts()).filteredOn(Fact::hasSale).hasSize(1);
    sale.loseEverythingAndRestore();

    List<String> found = new ArrayList<>();
    for (String id : sales) {
      sale.clients.query(
          Messages.query(Query.Kind.LOT, new Lot(id, "1")),
          it -> found.add(it.getLot().getView().getSale()));
    }
    sale.await(() -> found.stream().filter(sales::contains).count() >= 2);
  }

  @Test
  void aHousesChangesThatTheDirectorysArchiveLacksAreFoundInItsShards() throws IOException {
    var sale = new ArchivedSale(4, 3);
    List.of("a", "b", "c", "d").forEach(sale::open);
    var endpoint = Endpoint.newBuilder().setUrl("https://house.example").setSecret("s");
    var webhook = Webhook.newBuilder().setEndpoint(endpoint);
    var bar = HouseBidder.newBuilder().setStatus(HouseBidder.Status.BARRED);
    change(sale, HouseChange.newBuilder().setBidder(bar.setBidder("ann")));
    change(sale, HouseChange.newBuilder().setWebhook(webhook.setId("old")));
    Set<String> before = sale.archivedObjects();
    change(sale, HouseChange.newBuilder().setBidder(bar.setBidder("ben")));
    change(sale, HouseChange.newBuilder().setWebhook(webhook.clone().setDeleted(true)));
    change(sale, HouseChange.newBuilder().setWebhook(webhook.setId("new")));
    change(sale, HouseChange.newBuilder().setAccounts(endpoint));
    sale.world.run(2000);
    sale.awaitArchived();
    stopWithTheDirectoryBehind(sale, before);
    assertThat(houseChanges(sale)).hasSize(2);
    sale.loseEverythingAndRestore();
    sale.awaitArchived();

    assertThat(houseChanges(sale))
        .containsExactlyInAnyOrder(
            "ann BARRED", "old", "ben BARRED", "old deleted", "new", "https://house.example");
  }

  private static void change(ArchivedSale sale, HouseChange.Builder change) {
    change.setHouse(Messages.HOUSE).setBy("staff").setKey(sale.clients.newKey());
    List<Answer> answers = new ArrayList<>();
    sale.operator.ask(
        sale.machines.getFirst().name, Ask.newBuilder().setChangeHouse(change), answers::add);
    sale.await(() -> answers.stream().anyMatch(Answer::hasHouse));
  }

  private static List<String> houseChanges(ArchivedSale sale) throws IOException {
    return sale.holdings(0).facts().stream()
        .filter(Fact::hasHouseChange)
        .map(Fact::getHouseChange)
        .map(
            it ->
                switch (it.getSubjectCase()) {
                  case BIDDER -> it.getBidder().getBidder() + " " + it.getBidder().getStatus();
                  case WEBHOOK ->
                      it.getWebhook().getId() + (it.getWebhook().getDeleted() ? " deleted" : "");
                  default -> it.getAccounts().getUrl();
                })
        .toList();
  }

  /** Of all that the directory's owner has archived, only these objects are left. */
  private static void stopWithTheDirectoryBehind(ArchivedSale sale, Set<String> kept)
      throws IOException {
    sale.cutPower();
    sale.world.run(100);
    String stream =
        sale.holdings(0).sources().firstEntry().getValue().getRun().replaceAll(".*-", "");
    sale.store.objects.keySet().removeIf(it -> it.contains(stream) && !kept.contains(it));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreToATimeLeavesOutWhatCameLaterAndNeedsTheBookings(boolean damaged)
      throws IOException {
    var sale = new ArchivedSale(5, 3);
    long price = sale.bid();
    sale.world.run(1000);
    long until = sale.world.time();
    Set<String> earlier = Set.copyOf(sale.store.objects.keySet());
    sale.world.run(1000);
    sale.bid();
    sale.awaitArchived();
    sale.store.objects.keySet().stream()
        .filter(it -> damaged && it.contains("/log/") && !earlier.contains(it))
        .forEach(sale.store.damaged::add);
    sale.loseEveryDisk();

    assertThat(sale.holdings(until).needsBookings()).isTrue();
    assertThatThrownBy(() -> sale.holdings(World.EPOCH)).hasMessageContaining("no snapshot");
    sale.finish(sale.machines, sale.claim(sale.machines, until));
    assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
  }

  @Test
  void aRestoreThatWentBackTooFarCanBeRepeatedWithALaterTime() throws IOException {
    var sale = new ArchivedSale(7, 3);
    var prices = new TreeMap<Long, Long>();
    for (int i = 0; i < 3; i++) {
      long price = sale.bid();
      sale.world.run(1000);
      prices.put(sale.world.time(), price);
      sale.world.run(1000);
    }
    for (var price : prices.entrySet()) {
      sale.awaitArchived();
      sale.loseEveryDisk();
      sale.finish(sale.machines, sale.claim(sale.machines, price.getKey()));

      assertThat(sale.view(LOT).getPrice()).isEqualTo(price.getValue());
    }
  }

  @Test
  void aLostClusterThatCannotReachTheStoreCallsNoReceiverOrWebhook() throws IOException {
    var sale = new ArchivedSale(1, 3);
    addWebhook(sale);
    Lot closed = sale.pendingClose();
    sale.store.health = SimStore.Health.DOWN;
    sale.claim(sale.machines, 0);
    sale.world.run(Deadlines.ARCHIVE_WAIT);
    sale.cluster.receiver.health = Receiver.Health.UP;
    sale.world.run(60_000);

    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.cluster.houseSystems.posted(LOT.sale())).isEmpty();
  }

  @Test
  void aLiveClusterCallsThemAgainOnceTheStoreAnswers() {
    var sale = new ArchivedSale(1, 3);
    addWebhook(sale);
    Lot closed = sale.pendingClose();
    sale.store.health = SimStore.Health.DOWN;
    sale.world.run(20_000);
    sale.cluster.receiver.health = Receiver.Health.UP;
    sale.store.health = SimStore.Health.UP;
    sale.world.run(20_000);

    assertThat(sale.isBooked(closed)).isTrue();
    assertThat(sale.cluster.houseSystems.posted(LOT.sale())).isNotEmpty();
  }

  @Test
  void aRevocationIsConfirmedOnlyOnceARestoreWouldHaveIt() throws IOException {
    var revocation = Revocation.newBuilder().setHouse(Messages.HOUSE).setName("ann").setKey("k");

    assertThat(archivedOnceConfirmed(Ask.newBuilder().setRevoke(revocation)))
        .anyMatch(Fact::hasRevocation);
  }

  @ParameterizedTest
  @CsvSource({"BARRED, false", "NONE, false", "NONE, true"})
  void soIsABarOrAnErasure(HouseBidder.Status status, boolean erases) throws IOException {
    var change = HouseChange.newBuilder().setHouse(Messages.HOUSE).setKey("k");
    change.getBidderBuilder().setBidder("ann").setStatus(status).setErases(erases);

    assertThat(archivedOnceConfirmed(Ask.newBuilder().setChangeHouse(change)))
        .anyMatch(Fact::hasHouseChange);
  }

  private static List<Fact> archivedOnceConfirmed(Ask.Builder ask) throws IOException {
    var sale = new ArchivedSale(1, 3);
    sale.awaitArchived();
    sale.store.health = SimStore.Health.DOWN;
    for (int i = 0; i < 10; i++) {
      assertThat(confirms(sale, ask)).isFalse();
    }
    sale.store.health = SimStore.Health.UP;
    sale.await(() -> confirms(sale, ask));
    return sale.holdings(0).facts();
  }

  private static boolean confirms(ArchivedSale sale, Ask.Builder ask) {
    List<Answer> answers = new ArrayList<>();
    sale.operator.ask(sale.machines.getFirst().name, ask, answers::add);
    sale.await(() -> !answers.isEmpty());
    Answer answer = answers.getFirst();
    return (answer.hasRevocation() || answer.hasHouse()) && !answer.getSpreading();
  }

  private static void addWebhook(ArchivedSale sale) {
    var endpoint = Endpoint.newBuilder().setUrl("https://house.example").setSecret("s");
    change(
        sale,
        HouseChange.newBuilder().setWebhook(Webhook.newBuilder().setId("w").setEndpoint(endpoint)));
  }

  /** Damage to one object at a time either does no harm or is reported. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noDamagedOrMissingObjectGivesAWrongRestore(boolean missing) throws IOException {
    var sale = new ArchivedSale(6, 3);
    for (int i = 0; i < 4000; i++) {
      sale.bid(_ -> {});
      sale.world.run(2);
    }
    sale.settleOne();
    sale.bid();
    sale.awaitArchived();
    sale.cutPower();
    sale.world.run(100);
    Map<Integer, RestorePlan.Source> sources = sale.holdings(0).sources();
    List<Long> whole = indexes(sale, sources);
    Set<String> refused = new TreeSet<>();
    Set<String> overcome = new TreeSet<>();
    for (var object : Map.copyOf(sale.store.objects).entrySet()) {
      String kind = object.getKey().split("/", 0)[1];
      if (missing) {
        sale.store.objects.remove(object.getKey());
      } else {
        sale.store.damaged.add(object.getKey());
      }
      try {
        assertThat(indexes(sale, sources)).as(object.getKey()).isEqualTo(whole);
        overcome.add(kind);
      } catch (ObjectStore.DamagedException _) {
        refused.add(kind);
      }
      sale.store.objects.put(object.getKey(), object.getValue());
      sale.store.damaged.clear();
    }

    assertThat(refused).contains("log", "runs");
    assertThat(overcome).contains("log", "runs", "snapshots");
  }

  private static List<Long> indexes(ArchivedSale sale, Map<Integer, RestorePlan.Source> sources)
      throws IOException {
    var loader = new ShardLoader(sale.store, new MemoryDatabase().workspace(1));
    List<Long> indexes = new ArrayList<>();
    for (var source : sources.entrySet()) {
      indexes.add(loader.load(source.getKey(), source.getValue()).index());
    }
    return indexes;
  }
}
