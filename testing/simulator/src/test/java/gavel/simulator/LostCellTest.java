package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.directory.Vouching;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cell that has the sale is lost, and restored into the running cluster. */
class LostCellTest {
  enum Stage {
    WATCH(replica -> replica.getArchive().getStillMs() > 5000),
    LOADING(replica -> replica.getApplied() > 0),
    HOLD(ReplicaStatus::getOwner);

    @SuppressWarnings("ImmutableEnumChecker")
    final Predicate<ReplicaStatus> shown;

    Stage(Predicate<ReplicaStatus> shown) {
      this.shown = shown;
    }
  }

  private static final class Site {
    final ArchivedSale sale;
    final World world;
    final List<Machine> lost;
    final List<Machine> others;
    final List<String> names;
    final List<Machine> setAside = new ArrayList<>();

    /** With two cells, the lost one has the directory too. */
    Site(int seed, int cells) {
      this(seed, cells, 3);
    }

    Site(int seed, int cells, int nodesEach) {
      sale =
          new ArchivedSale(seed, Scenario.calm(3, nodesEach * cells, CellPlan.of(cells)), _ -> {});
      world = sale.world;
      world.allow(10);
      world.run(5000);
      String cell = sale.owner().cell;
      lost = sale.machines.stream().filter(it -> it.cell.equals(cell)).toList();
      others = sale.machines.stream().filter(it -> !lost.contains(it)).toList();
      names = lost.stream().map(it -> it.name).toList();
      lost.forEach(machine -> machine.seeds = List.of(others.getFirst().name));
      assertThat(cells > 2 || lost.stream().anyMatch(Cluster::ownsDirectory)).isTrue();
    }

    void replace() {
      lost.forEach(machine -> machine.stop(false));
      lost.forEach(sale::empty);
      world.run(3000);
    }

    void vouchFor(int millis) {
      long end = world.time() + millis;
      sale.operator.vouch(names, () -> world.time() < end);
    }

    /** The command dies once some replacement has got so far. */
    void vouchUntil(Stage stage) {
      var running = new AtomicBoolean(true);
      sale.operator.vouch(names, running::get);
      for (int millis = 0; replicas().stream().noneMatch(stage.shown); millis += 5) {
        assertThat(millis).isLessThan(30_000);
        world.run(5);
      }
      running.set(false);
    }

    /** As a real node does, it starts again empty if it finds that its commits were given up. */
    void bringBack(Machine machine, Machine.Snapshot old) {
      machine.revertTo(old);
      machine.start();
      SimProcess process = Objects.requireNonNull(machine.running()).process();
      process.onDamage =
          _ -> {
            setAside.add(machine);
            process.pause();
            world.after(0, () -> sale.empty(machine));
          };
    }

    List<ReplicaStatus> replicas() {
      return lost.stream()
          .flatMap(machine -> Cluster.replicasOn(machine).stream())
          .filter(replica -> replica.getShard() != 0)
          .toList();
    }

    /** Damages every snapshot of the shard that has the sale. */
    void damageTheSalesShard() {
      int shard =
          replicas().stream().filter(it -> it.getOpenLots() > 0).findAny().orElseThrow().getShard();
      sale.store.unreadable = Pattern.compile("/runs/0*%x/".formatted(shard)).asPredicate();
    }

    void requireKept(long price, Lot settled) {
      assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
      assertThat(Messages.isClosed(sale.view(settled).getStatus())).isTrue();
    }

    void requireWhole(long price, Lot settled) {
      requireKept(price, settled);
      sale.resume();
      sale.bid();
      sale.settleOne();
      sale.open("another");
      sale.awaitArchived();
      sale.cluster.requireEqualReplicas();
      ArchiveAudit.of(sale.store).requireCloses(sale.cluster.receiver.export());
    }
  }

  @ParameterizedTest
  @CsvSource({"0,2", "1,3"})
  void itComesBackWithAllThatWasArchivedAndNeedsNoBookings(int seed, int cells) {
    var site = new Site(seed, cells);
    long price = site.sale.bid();
    Lot settled = site.sale.settleOne();
    Lot pending = site.sale.pendingClose();
    site.replace();
    site.sale.cluster.receiver.health = Receiver.Health.UP;
    site.vouchFor(30_000);

    site.requireWhole(price, settled);
    assertThat(site.sale.isBooked(pending)).isTrue();
  }

  /** One replacement is still reading of the old members when another asks it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itComesBackThoughMostOfItsMembersAreNewerThanItsSnapshot(int seed) {
    var site = new Site(seed, 2, 5);
    for (int i = 0; i < 20; i++) {
      site.sale.bid();
      site.sale.awaitArchived();
    }
    List<String> voters =
        site.replicas().stream()
            .filter(it -> it.getOpenLots() > 0)
            .findFirst()
            .orElseThrow()
            .getVotersList();
    for (Machine old :
        site.lost.stream().filter(it -> voters.contains(it.name)).limit(2).toList()) {
      site.sale.operator.drain(old.name, true);
      site.sale.await(() -> Cluster.replicasOn(old).isEmpty());
    }
    long price = site.sale.bid();
    Lot settled = site.sale.settleOne();
    site.sale.awaitArchived();
    site.replace();
    site.sale.store.extraMillis = 200;
    site.vouchFor(40_000);

    site.requireWhole(price, settled);
  }

  @ParameterizedTest
  @EnumSource
  void aVouchThatDiesWithAReplacementIsRunAgain(Stage stage) {
    var site = new Site(2, 3);
    long price = site.sale.bid();
    Lot settled = site.sale.settleOne();
    site.replace();
    site.vouchUntil(stage);
    site.sale.empty(site.lost.getFirst());
    site.lost.get(1).stop(false);
    site.lost.get(1).start();
    site.world.run(3000);
    site.vouchFor(30_000);

    site.requireWhole(price, settled);
  }

  @ParameterizedTest
  @CsvSource({"2,LOADING", "3,LOADING", "1,HOLD", "2,HOLD"})
  void oldMachinesThatReturnInTheMidstOfItLoseNoSettledClose(int returning, Stage stage) {
    var site = new Site(3, 3);
    long price = site.sale.bid();
    Lot settled = site.sale.settleOne();
    List<Machine.Snapshot> frozen = site.lost.stream().map(Machine::snapshot).toList();
    site.replace();
    site.vouchUntil(stage);
    for (int i = 0; i < returning; i++) {
      site.bringBack(site.lost.get(i), frozen.get(i));
    }
    site.vouchFor(30_000);

    site.requireWhole(price, settled);
  }

  /** No leader can tell them, since the one replacement that is left is no quorum. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void oldMachinesWithCommitsThatItGaveUpFindThatOutWithNoLeader(int unarchivedBids) {
    var site = new Site(3, 3);
    long price = site.sale.bid();
    Lot settled = site.sale.settleOne();
    site.sale.awaitArchived();
    site.sale.store.unwritable = _ -> true;
    for (int i = 0; i <= unarchivedBids; i++) {
      site.sale.bid();
    }
    List<Machine.Snapshot> frozen = site.lost.stream().map(Machine::snapshot).toList();
    site.replace();
    site.sale.store.unwritable = _ -> false;
    site.vouchUntil(Stage.HOLD);
    site.world.run(unarchivedBids == 1 ? 5000 : 0);
    for (int i = 0; i < 2; i++) {
      site.bringBack(site.lost.get(i), frozen.get(i));
    }
    site.world.run(A_WHILE_MILLIS);
    assertThat(site.setAside).hasSize(2);

    site.vouchFor(30_000);

    site.requireWhole(price, settled);
  }

  /** If they saw no absence, they are like a cell that was cut off and now reaches the store. */
  @ParameterizedTest
  @CsvSource({"4,true", "4,false"})
  void oldMachinesThatWakeAfterItStopServingForGood(int seed, boolean sawAbsence) {
    var site = new Site(seed, 3);
    site.sale.awaitArchived();
    List<Machine.Snapshot> frozen = site.lost.stream().map(Machine::snapshot).toList();
    site.replace();
    site.vouchFor(30_000);
    site.sale.resume();
    site.sale.bid();
    site.sale.awaitArchived();
    site.sale.cutPower();
    for (int i = 0; i < frozen.size(); i++) {
      site.lost.get(i).revertTo(frozen.get(i));
      site.lost.get(i).stop(!sawAbsence);
      site.lost.get(i).start();
    }
    site.sale.cluster.restartGateway(0, true);
    site.sale.cluster.restartGateway(1, true);
    site.world.run(sawAbsence ? 0 : 5000);
    List<Result> answers = new ArrayList<>();
    site.sale.bid(answers::add);
    for (int millis = 0; millis < A_WHILE_MILLIS; millis += 5) {
      site.world.run(5);
      assertThat(site.replicas()).isNotEmpty().noneMatch(ReplicaStatus::getOwner);
    }

    assertThat(answers).noneMatch(Result::hasReceipt);
  }

  /** Only that shard's archive might show that the cell is alive, as the next test has it. */
  @Test
  @Tag("known-limit")
  void oneUnreadableShardStillKeepsTheOthersWaiting() {
    var site = new Site(5, 3);
    long price = site.sale.bid();
    Lot settled = site.sale.settleOne();
    site.sale.awaitArchived();
    site.damageTheSalesShard();
    site.replace();
    site.vouchFor(30_000);
    site.world.run(30_000);
    assertThat(site.replicas()).isNotEmpty().noneMatch(ReplicaStatus::getOwner);

    site.sale.store.unreadable = _ -> false;
    site.vouchFor(30_000);
    site.requireWhole(price, settled);
  }

  @Test
  void noIdleShardIsGivenUpWhileALiveCellsBusyOneIsUnreadable() {
    var site = new Site(5, 3);
    site.sale.awaitArchived();
    site.damageTheSalesShard();
    watchACellThatIsOnlyCutOff(site);
  }

  @Test
  void nothingIsGivenUpWhileTheCellIsOnlyCutOffAndStillArchives() {
    var site = new Site(5, 3);
    var cuts = watchACellThatIsOnlyCutOff(site);
    assertThat(Cluster.replicasOn(site.lost.getFirst()))
        .anyMatch(it -> it.getArchive().getLastStamp() > 0);

    cuts.forEach(site.sale.cluster.network::mend);
    site.sale.bid();
    site.sale.settleOne();
  }

  /** A name is an address here, so two old machines run on beside one replacement. */
  private static List<SimNetwork.Cut> watchACellThatIsOnlyCutOff(Site site) {
    Machine replacement = site.lost.getFirst();
    List<String> cutOff = site.names.subList(1, 3);
    List<String> rest = new ArrayList<>(List.of("operator", replacement.name));
    site.others.forEach(machine -> rest.add(machine.name));
    var cuts = List.of(new SimNetwork.Cut(cutOff, rest), new SimNetwork.Cut(rest, cutOff));
    cuts.forEach(site.sale.cluster.network::cut);
    site.sale.empty(replacement);
    site.world.run(3000);

    Operator operator = site.sale.operator;
    Operator.Survey survey = site.sale.answer(operator::survey);
    Vouching vouching = operator.plan(site.names, survey);
    assertThat(vouching.absentees(survey.statuses).orElseThrow()).contains("on empty folders");
    for (long end = site.world.time() + 60_000; site.world.time() < end; ) {
      survey = site.sale.answer(operator::survey);
      operator.tell(replacement.name, vouching.request(survey.statuses).orElseThrow());
    }
    assertThat(vouching.archiveEnds()).isEmpty();
    assertThat(site.replicas()).noneMatch(it -> Epoch.isVouched(it.getFencingToken()));
    return cuts;
  }
}
