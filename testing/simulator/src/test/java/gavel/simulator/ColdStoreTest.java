package gavel.simulator;

import static gavel.simulator.PastSite.PAST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.ledger.disk.ShardPacks;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Export;
import gavel.protocol.directory.FindLostSales;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.Retention;
import gavel.routing.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A past sale is kept only in the store, and each test tries one way to lose it. */
class ColdStoreTest {
  private static PastSite cold(int seed, Consumer<SimStore> more) {
    var site = new PastSite(seed, 3, more.andThen(store -> store.cold = true));
    awaitCold(site);
    return site;
  }

  private static PastSite cold(int seed) {
    return cold(seed, _ -> {});
  }

  private static void awaitCold(PastSite site) {
    site.sale.await(() -> !shelved(site, "/past/").isEmpty());
    site.world.run(8000);
    site.sale.await(() -> site.holders().isEmpty() && site.cluster.unrest() == null);
  }

  private static Map<String, ByteString> shelved(PastSite site, String part) {
    Map<String, ByteString> objects = new TreeMap<>(site.sale.store.objects);
    objects.keySet().removeIf(name -> !name.contains(part));
    return objects;
  }

  private static boolean lacksPacks(PastSite site, Machine machine) {
    return site.replicaOn(machine).filter(ReplicaStatus::getLacksPacks).isPresent();
  }

  private static void restart(Machine machine) {
    machine.stop(true);
    machine.start();
  }

  private static void restartInTurn(PastSite site) {
    for (Machine machine : site.machines) {
      restart(machine);
      site.sale.await(() -> site.cluster.unrest() == null && site.cluster.isWhole());
    }
  }

  private static void requireUnavailable(PastSite site) {
    ByteString query = Messages.query(Query.Kind.LOT, new Lot(PAST, "7")).build().toByteString();
    Gateway gateway = site.cluster.gateways.getFirst();
    Outcome<ByteString> read =
        site.sale.answer(
            done -> gateway.request((router, it) -> router.query(PAST, query, it), done));
    assertThat(read).isEqualTo(new Outcome.Done<>(AuctionMachine.PACK_MISSING));
  }

  @Test
  void nothingIsDroppedUnlessItHasBeenReadBack() {
    var site = new PastSite(1, 3, store -> store.cold = true);
    SimStore store = site.sale.store;
    store.unreadable = name -> name.contains("/past/");
    site.retired().world.run(15_000);
    assertThat(shelved(site, "/past/")).isNotEmpty();
    assertThat(site.holders()).hasSize(3);
    site.cluster.requireEqualReplicas();

    // The store fails over, and forgets them.
    store.objects.keySet().removeIf(name -> name.contains("/past/"));
    store.unreadable = _ -> false;
    awaitCold(site);
    assertThat(site.read()).isEqualTo(site.before);
  }

  @Test
  void withNoWordOnTheStoreTheLedgersKeepEverything() {
    PastSite site = new PastSite(1, 3).retired();
    site.world.run(15_000);
    assertThat(site.holders()).hasSize(3);
    assertThat(shelved(site, "/past/")).isEmpty();
  }

  @Test
  void withTheStoreDownBidsGoOnAndAColdSaleIsUnavailable() {
    PastSite site = cold(2);
    site.sale.store.health = SimStore.Health.DOWN;
    requireUnavailable(site);
    site.sale.bid();
    restartInTurn(site);
    site.sale.bid();
    assertThat(backUp(site)).isEmpty();

    site.sale.store.health = SimStore.Health.UP;
    assertThat(site.read()).isEqualTo(site.before);
    site.adjustAndAwaitBooking();
  }

  /** Empty if it broke off. */
  private static Optional<List<ByteString>> backUp(PastSite site) {
    List<ByteString> pairs = new ArrayList<>();
    var export = Export.newBuilder().setShard(site.shard());
    var ask = Ask.newBuilder().setExport(export.clone().setFirst(true));
    List<Answer> answers = new ArrayList<>();
    Predicate<Answer> hasMore = answer -> answer.hasPairs() && !answer.getPairs().getLast();
    site.sale.operator.askWhile(
        site.machines.getFirst().name,
        ask,
        answer -> {
          ask.setExport(export);
          return answers.add(answer) && hasMore.test(answer);
        });
    site.sale.await(() -> !answers.isEmpty() && !hasMore.test(answers.getLast()));
    for (Answer answer : answers) {
      for (int i = 0; i < answer.getPairs().getKeysCount(); i++) {
        pairs.addAll(List.of(answer.getPairs().getKeys(i), answer.getPairs().getValues(i)));
      }
    }
    return Optional.of(pairs).filter(_ -> answers.getLast().hasPairs());
  }

  @Test
  void aBackupHasTheColdSales() {
    PastSite site = cold(3);
    var pairs = Cluster.withColdPacks(backUp(site).orElseThrow(), null);
    pairs.keySet().removeIf(key -> !ShardPacks.isPack(key.toByteArray()));
    assertThat(pairs.values())
        .isNotEmpty()
        .containsExactlyElementsOf(shelved(site, "/past/").values());
  }

  @Test
  void aNodeHasThePastOnItsDiskAsSoonAsItSaysSo() {
    PastSite site = cold(4);
    site.sale.store.cold = false;
    for (Machine machine : site.machines) {
      restart(machine);
      site.sale.await(() -> site.replicaOn(machine).filter(it -> it.getProven()).isPresent());
      site.sale.await(() -> !lacksPacks(site, machine));
    }
    site.machines.forEach(machine -> machine.stop(true));
    site.sale.store.objects.clear();
    site.machines.forEach(machine -> machine.store = null);
    site.machines.forEach(Machine::start);
    site.world.run(15_000);
    assertThat(site.machines).noneMatch(machine -> lacksPacks(site, machine));
    assertThat(site.read()).isEqualTo(site.before);
  }

  @Test
  void aNodeThatNoLongerTrustsTheStoreTakesThePastBack() {
    PastSite site = cold(4);
    site.sale.store.cold = false;
    restartInTurn(site);
    site.machines.forEach(machine -> machine.store = null);
    site.sale.store.objects.clear();
    restartInTurn(site);
    assertThat(site.read()).isEqualTo(site.before);
  }

  @Test
  void aNodeThatIsGivenAnotherStoreIsNotReadyUntilThePastIsThere() {
    PastSite site = cold(5);
    var other = new SimStore(site.world);
    other.cold = true;
    other.address = "other";
    for (Machine machine : site.machines) {
      machine.store = other;
      restart(machine);
      site.world.run(5000);
      assertThat(lacksPacks(site, machine)).isTrue();
    }
    site.renew();
    requireUnavailable(site);

    other.objects.putAll(shelved(site, "/past/"));
    site.sale.await(() -> site.cluster.unrest() == null);
    assertThat(site.read()).isEqualTo(site.before);
  }

  @Test
  void aNewSecretHasEveryPackWrittenAgainBeforeItsNodeIsReady() {
    PastSite site = cold(6);
    site.sale.store.edition = "2";
    restartInTurn(site);
    site.sale.store.unreadable = name -> name.contains("/past/1/");
    assertThat(site.holders()).isEmpty();
    assertThat(site.read()).isEqualTo(site.before);
  }

  @Test
  void aRestoredClusterComesToNeedOnlyItsOwnFolder() throws IOException {
    PastSite site = cold(7);
    site.renew();
    site.sale.awaitArchived();
    String lost = site.machines.getFirst().affiliation().getId();
    var parents = shelved(site, lost + "/past/");
    site.sale.store.damaged.add(parents.keySet().iterator().next());
    assertThatThrownBy(() -> ArchiveAudit.of(site.sale.store)).hasMessageContaining("past sales");
    site.sale.store.damaged.clear();

    site.sale.loseEverythingAndRestore();
    site.sale.resume();
    site.sale.bid();
    site.sale.awaitArchived();
    assertThat(site.holders()).isEmpty();
    assertThat(shelved(site, lost + "/past/")).isEqualTo(parents);
    site.sale.store.objects.keySet().removeAll(parents.keySet());
    site.requireSameHistory();

    awaitCold(site);
    var before = Cluster.contents(site.owner(), site.shard());
    assertThat(site.giveBookings().getStatus()).isEqualTo(Answer.Status.OK);
    assertThat(packIds(Cluster.contents(site.owner(), site.shard())))
        .as("no booking revives it")
        .isEqualTo(packIds(before));
    site.adjustAndAwaitBooking();
  }

  private static List<ByteString> packIds(List<ByteString> contents) {
    return contents.stream().filter(it -> it.size() == 25 && it.byteAt(0) == '}').toList();
  }

  @Test
  void onlyARevivedSalesObjectsExpireAndARefusedDeleteIsRepeated() {
    PastSite site = cold(8, store -> store.keepMillis = 8000);
    var first = shelved(site, "/past/");
    site.world.run(25_000);
    assertThat(shelved(site, "/past/")).isEqualTo(first);

    var register = Command.newBuilder().setPutBidder(BidderSpec.newBuilder().setBidder("late"));
    Staff.requireAccepted(site.sale.answer(done -> site.sale.clients.staff(PAST, register, done)));
    site.world.run(9000);
    assertThat(shelved(site, "/past/")).as("a restore may go back").containsAllEntriesOf(first);
    site.sale.store.locked = true;
    site.world.run(15_000);
    assertThat(shelved(site, "/past/")).containsAllEntriesOf(first);
    site.sale.store.locked = false;
    site.world.run(10_000);
    assertThat(shelved(site, "/past/").keySet())
        .hasSize(packIds(Cluster.contents(site.owner(), site.shard())).size())
        .doesNotContainAnyElementsOf(first.keySet());
    assertThat(site.read()).isEqualTo(site.before);
  }

  @Test
  void anObjectThatTheStoreLosesIsNoticedAndSoIsItsReturn() {
    PastSite site = cold(9);
    site.forgetTheLog();
    var objects = shelved(site, "/past/");
    site.sale.store.objects.remove(objects.keySet().iterator().next());
    site.sale.await(() -> site.machines.stream().allMatch(it -> lacksPacks(site, it)));
    site.sale.bid();
    site.sale.store.objects.putAll(objects);
    site.sale.await(() -> site.cluster.unrest() == null);
  }

  @Test
  void aLongPageComesWithoutARetry() {
    PastSite site = cold(20);
    site.addLots(PastSite.LOTS + 1, 100);
    awaitCold(site);
    site.machines.forEach(it -> it.retireAfterMillis = 3_600_000);
    restartInTurn(site);
    // A member's answer would hurry the write too, if it came after the store's.
    site.sale.store.extraMillis = 20;
    ByteString query =
        Messages.query(Query.Kind.LOTS, new Lot(PAST, "")).setLimit(1000).build().toByteString();
    Gateway gateway = site.cluster.gateways.getFirst();
    Outcome<ByteString> read =
        site.sale.answer(
            done -> gateway.request((router, it) -> router.query(PAST, query, it), done));
    assertThat(read).isInstanceOf(Outcome.Done.class);
    assertThat(read).isNotEqualTo(new Outcome.Done<>(AuctionMachine.PACK_MISSING));
  }

  @Test
  void damageThatNobodyReadsIsNoticed() {
    PastSite site = cold(14);
    site.forgetTheLog();
    site.sale.store.unreadable = name -> name.contains("/past/");
    site.sale.await(() -> site.machines.stream().allMatch(it -> lacksPacks(site, it)));
  }

  @Test
  void aLostPackIsMadeAgainWhileTheArchiveHasItsRows() {
    PastSite site = cold(15);
    site.renew();
    site.sale.awaitArchived();
    site.sale.store.damaged.addAll(shelved(site, "/past/").keySet());
    assertThat(site.read()).isEqualTo(site.before);
    site.sale.await(() -> !readsAsLacking(site) && site.cluster.unrest() == null);
  }

  /** Has the owner read its store, as a renewal does. */
  private static boolean readsAsLacking(PastSite site) {
    var read = FindLostSales.newBuilder().setShard(site.shard()).setReadStore(true);
    boolean lacks = false;
    do {
      String owner = site.owner().name;
      Answer page =
          site.sale.answer(
              done -> site.sale.operator.ask(owner, Ask.newBuilder().setFindLostSales(read), done));
      assertThat(page.getStatus()).isEqualTo(Answer.Status.OK);
      lacks |= page.getLacksPacks();
      read.setAfter(page.getNext());
    } while (!read.getAfter().isEmpty());
    return lacks;
  }

  private static SimStore copyOfThePast(PastSite site, String address) {
    var other = new SimStore(site.world);
    other.cold = true;
    other.address = address;
    other.objects.putAll(shelved(site, "/past/"));
    return other;
  }

  private static void moveTo(PastSite site, SimStore store) {
    for (Machine machine : site.machines) {
      machine.store = store;
      restart(machine);
      site.world.run(5000);
    }
  }

  @Test
  void aStoreUnderTheSameNameIsTrustedOnlyOnceItHasBeenRead() {
    PastSite site = cold(16);
    SimStore other = copyOfThePast(site, site.sale.store.address);
    var late = other.objects.pollLastEntry();
    moveTo(site, other);
    assertThat(readsAsLacking(site)).isTrue();

    other.objects.put(late.getKey(), late.getValue());
    site.sale.await(() -> !lacksPacks(site, site.owner()));
    assertThat(readsAsLacking(site)).isFalse();
  }

  @Test
  void aCopyThatWasCutShortLeavesEveryNodeUnready() {
    PastSite site = cold(17);
    SimStore other = copyOfThePast(site, "other");
    other.objects.compute(other.objects.lastKey(), (_, pack) -> pack.substring(0, 10));
    moveTo(site, other);
    assertThat(site.machines).allMatch(it -> lacksPacks(site, it));
  }

  @Test
  void aCheckNamesTheFolderThatHasTheOnlySoundCopy() throws IOException {
    PastSite site = cold(18);
    site.forgetTheLog();
    var parents = shelved(site, "/past/").keySet();
    String lost = site.machines.getFirst().affiliation().getId();
    site.sale.loseEverythingAndRestore();
    site.sale.awaitArchived();
    assertThat(ArchiveAudit.of(site.sale.store).otherFolders).isEmpty();

    var own = shelved(site, "/past/").keySet();
    own.removeAll(parents);
    site.sale.store.damaged.add(own.iterator().next());
    assertThat(ArchiveAudit.of(site.sale.store).otherFolders).containsExactly(lost + "/past/1/");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnerWithTheWrongStoreOrSecretCallsNoSaleLost(boolean isTheSecret) {
    PastSite site = cold(19);
    site.forgetTheLog();
    Machine owner = site.owner();
    site.sale.store.hiddenFrom = owner.name;
    site.sale.store.showsNames = isTheSecret;
    assertThat(readsAsLacking(site)).isTrue();
    site.world.run(15_000);
    assertThat(site.owner()).isEqualTo(owner);
    assertThat(findLost(site, true).getStatus()).isEqualTo(Answer.Status.UNAVAILABLE);

    site.sale.store.hiddenFrom = "";
    assertThat(site.read()).isEqualTo(site.before);
  }

  private static Answer findLost(PastSite site, boolean giveUp) {
    return findLost(site, giveUp, PAST);
  }

  private static Answer findLost(PastSite site, boolean giveUp, String counted) {
    var find =
        FindLostSales.newBuilder().setShard(site.shard()).setGiveUp(giveUp).addCounted(counted);
    String owner = site.owner().name;
    return site.sale.answer(
        done -> site.sale.operator.ask(owner, Ask.newBuilder().setFindLostSales(find), done));
  }

  @Test
  void aSaleIsGivenUpOnlyOnceEveryoneHasSaidThatItIsLost() {
    PastSite site = cold(10);
    site.forgetTheLog();
    assertThat(findLost(site, true).getRemarksList()).isEmpty();
    site.sale.store.objects.remove(shelved(site, "/past/").keySet().iterator().next());
    site.sale.await(() -> site.machines.stream().allMatch(it -> lacksPacks(site, it)));

    site.sale.store.health = SimStore.Health.DOWN;
    site.world.run(5000);
    assertThat(findLost(site, true).getStatus()).isEqualTo(Answer.Status.UNAVAILABLE);
    site.sale.store.health = SimStore.Health.UP;
    Machine away =
        site.machines.stream().filter(it -> !it.equals(site.owner())).findAny().orElseThrow();
    away.stop(true);
    site.world.run(5000);
    assertThat(findLost(site, true).getStatus()).isEqualTo(Answer.Status.UNAVAILABLE);
    away.start();
    site.world.run(8000);
    assertThat(findLost(site, false).getRemarksList()).containsExactly(PAST);
    assertThat(findLost(site, true, "another").getRemarksList())
        .as("it was lost after the operator's count")
        .isEmpty();
    assertThat(site.isDeleted()).isFalse();

    assertThat(findLost(site, true).getRemarksList()).containsExactly(PAST);
    assertThat(site.isDeleted()).isTrue();
    site.sale.awaitArchived();
    assertThat(backUp(site)).isPresent();
    assertThat(site.giveBookings().getStatus()).isEqualTo(Answer.Status.OK);
    site.sale.settleOne();
    var _ = ArchiveAudit.of(site.sale.store);
  }

  private static void keep(PastSite site, Retention.Builder periods) {
    var change = HouseChange.newBuilder().setHouse(Messages.HOUSE).setBy("staff");
    change.setKey(site.sale.clients.newKey()).setRetention(periods);
    Ask ask = Ask.newBuilder().setChangeHouse(change).build();
    Gateway gateway = site.cluster.gateways.getFirst();
    Outcome<Answer> outcome =
        site.sale.answer(done -> gateway.request((router, it) -> router.ask(ask, it), done));
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
  }

  private static boolean storeHas(PastSite site, String text) {
    return shelved(site, "/past/").values().stream()
        .anyMatch(it -> it.toStringUtf8().contains(text));
  }

  @Test
  void aHousesPeriodsReachTheStoreButNoSaleThatIsUnsettled() throws IOException {
    PastSite site = cold(11, store -> store.keepMillis = 8000);
    var named = BidderSpec.newBuilder().setBidder("zeb").setName("Zebulon");
    var register = Command.newBuilder().setPutBidder(named);
    Staff.requireAccepted(site.sale.answer(done -> site.sale.clients.staff(PAST, register, done)));
    site.sale.await(() -> storeHas(site, "Zebulon"));
    keep(site, Retention.newBuilder().setDetailsMs(1000));
    site.sale.await(() -> !storeHas(site, "Zebulon"));
    assertThat(site.read()).isEqualTo(site.before);

    site.cluster.receiver.health = Receiver.Health.DOWN;
    var adjust = Adjust.newBuilder().setLot("9").setBidder("zeb").setHammer(Staff.INCREMENT);
    var command = Command.newBuilder().setAdjust(adjust);
    Staff.requireAccepted(site.sale.answer(done -> site.sale.clients.staff(PAST, command, done)));
    keep(site, Retention.newBuilder().setSalesMs(1000));
    site.world.run(15_000);
    assertThat(site.isDeleted()).isFalse();
    site.cluster.receiver.health = Receiver.Health.UP;
    site.sale.await(site::isDeleted);
    assertThat(site.cluster.receiver.adjustments()).isOne();
    site.sale.await(() -> shelved(site, "/past/").isEmpty());

    site.sale.awaitArchived();
    site.sale.loseEverythingAndRestore();
    site.sale.resume();
    site.sale.settleOne();
    assertThat(site.isDeleted()).isTrue();
  }

  /** The restore may have lost a longer period, or be meant to undo a short one. */
  @Test
  void aPeriodDeletesNothingJustAfterARestore() throws IOException {
    PastSite site = cold(12);
    keep(site, Retention.newBuilder().setSalesMs(40_000));
    site.world.run(2000);
    site.sale.awaitArchived();
    site.sale.loseEveryDisk();
    site.world.run(40_000);
    site.sale.finish(site.sale.machines, site.sale.claim(site.sale.machines, 0));
    site.sale.resume();
    site.sale.settleOne();
    site.world.run(10_000);
    assertThat(site.isDeleted()).isFalse();
    site.sale.await(site::isDeleted);
  }

  @Test
  void aPeriodThatAVouchBringsBackDeletesNothingJustAfterIt() {
    PastSite site = cold(13);
    keep(site, Retention.newBuilder().setSalesMs(40_000));
    site.world.run(2000);
    Machine survivor = site.machines.getFirst();
    List<Machine> lost = site.machines.subList(1, 3);
    survivor.stop(true);
    site.sale.store.health = SimStore.Health.DOWN;
    site.world.run(3000);
    keep(site, Retention.newBuilder().setSalesMs(4_000_000));
    lost.forEach(machine -> machine.stop(false));
    site.world.run(40_000);

    site.sale.store.health = SimStore.Health.UP;
    survivor.start();
    lost.forEach(machine -> machine.seeds = List.of(survivor.name));
    lost.forEach(site.sale::empty);
    site.world.run(3000);
    site.sale.operator.vouch(lost.stream().map(it -> it.name).toList(), () -> true);
    site.world.run(20_000);
    assertThat(site.isDeleted()).isFalse();
    site.sale.await(site::isDeleted);
  }

  /** Faults fall at random moments of writing, dropping, fetching and deleting. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noFaultAtAnyStepLosesAnything(int seed) {
    PastSite site = cold(seed, store -> store.keepMillis = 8000);
    World world = site.world;
    for (int round = 0; round < 4; round++) {
      var register = BidderSpec.newBuilder().setBidder("b" + round);
      site.sale.clients.staff(
          PAST, Command.newBuilder().setPutBidder(register), Staff::requireAccepted);
      for (int fault = 0; fault < 3; fault++) {
        world.run(world.between(0, fault == 0 ? 200 : 4000));
        site.sale.store.health = world.pick(List.of(SimStore.Health.values()));
        Machine machine = world.pick(site.machines);
        if (world.chance(0.5)) {
          site.sale.empty(machine);
        } else {
          machine.stop(world.chance(0.5));
          machine.start();
        }
        world.run(world.between(0, 2000));
        site.sale.store.health = SimStore.Health.UP;
        site.sale.await(() -> site.cluster.isWhole() && site.cluster.unrest() == null);
      }
      site.sale.await(site.sale.clients::isIdle);
      assertThat(site.read()).isEqualTo(site.before);
    }
    awaitCold(site);
    site.cluster.requireEqualReplicas();
    site.sale.awaitArchived();
    ArchiveAudit.of(site.sale.store).requireCloses(site.cluster.receiver.export());
  }

  private static boolean isReady(Machine machine) {
    return Objects.requireNonNull(machine.running()).node().agent().ready();
  }

  @Test
  void aNodeIsNeverReadyOnAStoreUnderTheSameNameThatLacksAPack() {
    PastSite site = cold(21);
    SimStore other = copyOfThePast(site, site.sale.store.address);
    var late = other.objects.pollLastEntry();
    other.extraMillis = 2000;
    Machine moved = site.machines.getFirst();
    moved.store = other;
    restart(moved);
    assertThat(site.world.poll(() -> isReady(moved), 20_000)).isFalse();

    other.objects.put(late.getKey(), late.getValue());
    site.sale.await(() -> isReady(moved));
  }

  @Test
  void anOldDiskSaysAtOnceThatItsPacksHaveBeenDeleted() {
    PastSite site = cold(22, store -> store.keepMillis = 8000);
    Machine survivor = site.machines.getFirst();
    SimDisk.Image old = survivor.disk.backUp();
    var first = shelved(site, "/past/").keySet();
    site.adjustAndAwaitBooking();
    site.sale.await(() -> first.stream().noneMatch(site.sale.store.objects::containsKey));

    site.sale.cutPower();
    survivor.disk.restore(old);
    survivor.start();
    site.world.run(2000);
    assertThat(Cluster.replicasOn(survivor)).anyMatch(ReplicaStatus::getLacksPacks);
  }

  private static void setClocks(PastSite site, Duration ahead) {
    site.machines.forEach(it -> it.clockStep = ahead.toMillis());
    site.cluster.gateways.forEach(it -> it.clockError = ahead.toMillis());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clocksThatJumpYearsAheadDeleteNothingForAMonth(boolean atAStart) {
    PastSite site = cold(23);
    var replaced = shelved(site, "/past/").keySet();
    site.adjustAndAwaitBooking();
    keep(site, Retention.newBuilder().setSalesMs(Duration.ofDays(400).toMillis()));
    setClocks(site, Duration.ofHours(2));
    site.world.run(15_000);
    Set<String> before = site.sale.archivedObjects();
    assertThat(before).containsAll(replaced);

    Duration ahead = Duration.ofDays(1000);
    if (atAStart) {
      site.sale.cutPower();
    }
    setClocks(site, ahead);
    site.machines.stream().filter(it -> it.running() == null).forEach(Machine::start);
    site.world.run(15_000);
    assertThat(site.isDeleted()).isFalse();
    assertThat(site.sale.store.objects.keySet()).containsAll(before);

    for (int hours = 0; hours <= 31 * 24; hours += 40) {
      setClocks(site, ahead.plusHours(hours + 40));
      site.world.run(1000);
    }
    site.sale.await(site::isDeleted);
  }

  @Test
  @Tag("known-limit")
  void aJumpAcrossARestartInALedgersFirstHourStillDeletes() {
    PastSite site = cold(23);
    keep(site, Retention.newBuilder().setSalesMs(Duration.ofDays(400).toMillis()));
    site.sale.cutPower();
    setClocks(site, Duration.ofDays(1000));
    site.machines.forEach(Machine::start);
    site.world.run(15_000);
    site.sale.await(site::isDeleted);
  }
}
