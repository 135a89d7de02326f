package gavel.simulator;

import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ReplicaWait;
import gavel.protocol.directory.ReplicaWait.Stage;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard serves soon after a quorum runs, and a node is ready only once it could be in one. */
class ServingQuorumTest {
  private static final int ABSENT_MILLIS = 8000;
  private static final Scenario CALM = Scenario.calm(3);

  /** Logs stay in memory, so that a replica catches up by entries and not by a snapshot. */
  private static final Scenario ROOMY =
      new Scenario(
          3,
          CALM.ledgers(),
          CALM.cells(),
          600_000,
          200_000_000,
          200_000_000,
          50_000,
          CALM.calm(),
          false,
          0,
          0,
          0,
          List.of());

  private static final class Trio {
    final ArchivedSale sale;
    final Machine a;
    final Machine b;
    final Machine c;

    Trio(int seed, Consumer<Cluster> beforeTheStart) {
      sale = new ArchivedSale(seed, ROOMY, beforeTheStart);
      a = sale.machines.get(seed % 3);
      b = sale.machines.get((seed + 1) % 3);
      c = sale.machines.get((seed + 2) % 3);
      sale.machines.forEach(Machine::stopFounding);
      sale.bid();
    }

    Trio(int seed) {
      this(seed, _ -> {});
    }

    void run(long millis) {
      sale.world.run(millis);
    }

    void log(int megabytes) {
      String text = "x".repeat(10_000);
      for (int list = 0; list < 10 * megabytes; list++) {
        var put = Command.newBuilder();
        for (int lot = 0; lot < 10; lot++) {
          put.getPutLotsBuilder()
              .addLotsBuilder()
              .setLot(list + "-" + lot)
              .setTitle("Vase")
              .setDescription(text)
              .setOpening(100)
              .setEndsAt(sale.world.time() + 100_000_000);
        }
        sale.clients.staff(LOT.sale(), put, Staff::requireAccepted);
        run(20);
      }
      sale.await(sale.clients::isIdle);
    }

    void assertReceiptWithin(long millis) {
      long began = sale.world.time();
      sale.bid();
      assertThat(sale.world.time() - began).isLessThan(millis);
    }

    /** Stops at the very moment. */
    void awaitReady(Machine machine) {
      for (int millis = 0; !isReady(machine); millis++) {
        assertThat(millis).as("%s", Cluster.replicasOn(machine)).isLessThan(60_000);
        run(1);
      }
    }
  }

  private static boolean isReady(Machine machine) {
    return Objects.requireNonNull(machine.running()).node().agent().ready();
  }

  private static List<ReplicaWait> waitsOn(Machine machine) {
    return Cluster.replicasOn(machine).stream().map(ReplicaStatus::getWait).toList();
  }

  private static long applied(Machine machine) {
    return Cluster.replicasOn(machine).stream().mapToLong(ReplicaStatus::getApplied).sum();
  }

  private static void removeArchive(Cluster cluster) {
    cluster.machines.forEach(machine -> machine.store = null);
  }

  private static void scatter(Cluster cluster) {
    cluster.network.geography.scatter(CALM.ledgers());
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "2,true", "0,false", "1,false", "2,false"})
  void aNodeRebootsBesideOneWhoseDiskHangs(int seed, boolean archived) {
    var trio = archived ? new Trio(seed) : new Trio(seed, ServingQuorumTest::removeArchive);
    trio.c.disk.stall();
    trio.run(ABSENT_MILLIS);
    trio.sale.bid();

    trio.a.shutDown(trio.sale.operator, trio.a::start);
    trio.run(4000);

    trio.assertReceiptWithin(5000);
    assertThat(isReady(trio.c)).isFalse();
    assertThat(waitsOn(trio.c)).allMatch(it -> it.getStage() == Stage.DISK);
  }

  @Test
  void aNodeThatKeepsStartingAndNeverSyncsIsAbsent() {
    var trio = new Trio(0);
    trio.c.disk.stall();
    for (int start = 0; start < 12; start++) {
      trio.c.stop(true);
      trio.run(200);
      trio.c.start();
      trio.run(700);
    }
    trio.c.stop(true);

    trio.a.stop(false);
    trio.a.start();

    trio.assertReceiptWithin(5000);
  }

  @Test
  void aDiskThatSyncsAgainEndsItsAbsence() {
    var trio = new Trio(0);
    trio.c.disk.stall();
    trio.run(ABSENT_MILLIS);
    assertThat(Cluster.replicasOn(trio.a)).allMatch(it -> it.getAbsentList().contains(trio.c.name));

    trio.c.disk.unstall();
    trio.run(ABSENT_MILLIS);

    assertThat(trio.sale.replicas()).allMatch(it -> it.getAbsentCount() == 0 && !it.hasWait());
  }

  /** One reply takes 0.7 s on this link, and the whole log 8 s. */
  @Test
  void anEmptyDiskFetchesTheLogOverANarrowLink() {
    var trio = new Trio(0);
    trio.log(3);
    trio.c.stop(false);
    trio.run(ABSENT_MILLIS);
    trio.sale.cluster.network.megabitsBetweenLedgers = 3;

    trio.sale.empty(trio.a);

    trio.run(8000);
    assertThat(waitsOn(trio.a))
        .anyMatch(it -> it.getStage() == Stage.FETCH && it.getNodesList().contains(trio.b.name));
    trio.assertReceiptWithin(8000);
  }

  /** At 256 KiB a round trip, that would take 17 s. */
  @Test
  void anEmptyDiskFetchesTheLogFromFarAway() {
    var trio = new Trio(2, ServingQuorumTest::scatter);
    trio.log(16);
    trio.c.stop(false);
    trio.run(ABSENT_MILLIS + 2000);

    trio.sale.empty(trio.a);

    trio.assertReceiptWithin(12_000);
  }

  /** The link would take 21 s for the whole log. */
  @Test
  void aNodeFetchesOnlyWhatItsOwnDiskLacks() {
    var trio = new Trio(0);
    trio.c.stop(false);
    trio.run(ABSENT_MILLIS);
    SimDatabase.Contents state = trio.a.disk.backUp().state();
    trio.log(8);
    SimWal.Contents log = trio.a.disk.backUp().log();
    trio.run(3000);
    trio.sale.bid();
    trio.sale.cluster.network.megabitsBetweenLedgers = 3;

    trio.a.stop(false);
    trio.a.disk.restore(new SimDisk.Image(log, state));
    trio.a.start();

    trio.assertReceiptWithin(6000);
  }

  /** London and Hong Kong are 280 ms apart, so two appends a round trip would take 13 s. */
  @Test
  void aReplicaThatTheQuorumNeedsCatchesUpAsFastAsItsLinkAllows() {
    var trio =
        new Trio(
            0,
            cluster -> {
              scatter(cluster);
              removeArchive(cluster);
            });
    trio.c.stop(true);
    trio.log(24);
    trio.c.start();
    trio.run(1000);

    trio.b.stop(true);

    trio.assertReceiptWithin(6000);
  }

  /**
   * The link needs 6.4 s. A whole window would hold up the other shards' heartbeats for as long.
   */
  @Test
  void thatDoesNotFloodANarrowLink() {
    var trio = new Trio(0, ServingQuorumTest::removeArchive);
    trio.c.stop(true);
    trio.log(16);
    trio.sale.cluster.network.megabitsBetweenLedgers = 20;
    trio.b.stop(true);
    trio.c.start();
    trio.run(2500);
    List<Long> tokens = trio.sale.replicas().stream().map(ReplicaStatus::getFencingToken).toList();

    trio.assertReceiptWithin(7000);

    assertThat(trio.sale.replicas().stream().map(ReplicaStatus::getFencingToken)).isEqualTo(tokens);
  }

  @Test
  void aNodeIsNotReadyUntilItHasCaughtUp() {
    var trio = new Trio(0, ServingQuorumTest::removeArchive);
    trio.c.stop(true);
    trio.log(4);
    trio.sale.cluster.network.megabitsBetweenLedgers = 20;
    long missed = applied(trio.a);

    trio.c.start();
    trio.awaitReady(trio.c);

    assertThat(applied(trio.c)).isGreaterThanOrEqualTo(missed);
  }

  @Test
  void nodesStayReadyUnderBids() {
    var sale = new CalmSale(0, 3, false);
    for (int look = 0; look < 1000; look++) {
      sale.world.run(7);
      assertThat(sale.cluster.machines).allMatch(ServingQuorumTest::isReady);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void onceARebootedNodeIsReadyItsFellowMayCrash(int seed) {
    var trio = new Trio(seed, ServingQuorumTest::scatter);
    trio.c.stop(false);
    trio.run(ABSENT_MILLIS + 2000);
    trio.b.stop(false);
    trio.run(3000);
    trio.b.start();
    trio.awaitReady(trio.b);

    trio.a.stop(false);
    trio.a.start();

    trio.assertReceiptWithin(10_000);
    trio.awaitReady(trio.a);
  }

  /** A leader of format 6 does not say that it is about to replace a spent absence. */
  @Test
  void underAnOlderLeaderANodeIsReadyOnlyOnceTheAbsenceHasStoodForAWhile() {
    var trio = new Trio(0, cluster -> cluster.machines.forEach(machine -> machine.format = 6));
    trio.c.stop(false);
    trio.run(ABSENT_MILLIS + 2000);
    trio.b.stop(false);
    trio.run(3000);
    trio.b.format = 7;
    trio.b.start();
    trio.awaitReady(trio.a);
    assertThat(Cluster.replicasOn(trio.b)).anyMatch(it -> it.getLeader().equals(trio.a.name));

    trio.run(1000);
    assertThat(isReady(trio.b)).isFalse();
    trio.run(1500);
    assertThat(isReady(trio.b)).isTrue();
  }

  /** Each reboot falls in another step of binding its fellow again, which had been released. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aNodeThatRebootsInALoopNeedsNoAbsentOne(int seed) {
    var trio = new Trio(seed, ServingQuorumTest::scatter);
    trio.c.stop(false);
    trio.run(ABSENT_MILLIS + 2000);
    for (int delay = 0; delay <= 1200; delay += 150) {
      trio.a.stop(false);
      trio.run(3000);
      trio.a.start();
      trio.sale.await(
          () -> Cluster.replicasOn(trio.b).stream().anyMatch(ReplicaStatus::getChanging));
      trio.run(delay);
    }
    trio.assertReceiptWithin(10_000);

    trio.awaitReady(trio.a);
    trio.awaitReady(trio.b);
    trio.b.stop(false);
    trio.b.start();
    trio.assertReceiptWithin(10_000);
  }

  @Test
  void aLeaveIsRefusedWhileNoAbsenceCanBeLogged() {
    var trio = new Trio(0, cluster -> cluster.machines.forEach(machine -> machine.format = 5));
    Ask.Builder leave = Ask.newBuilder().setLeave(Ask.Empty.getDefaultInstance());
    Supplier<Answer> ask =
        () -> trio.sale.answer(done -> trio.sale.operator.ask(trio.a.name, leave, done));
    assertThat(ask.get().getStatus()).isEqualTo(Answer.Status.OK);

    trio.c.stop(false);
    trio.run(2000);

    assertThat(ask.get().getDetail()).contains("would wait for " + trio.c.name);
  }

  @Test
  void afterAPowerCutNodesBelieveEachOthersLateAnswers() {
    var trio = new Trio(0, ServingQuorumTest::removeArchive);
    trio.sale.cutPower();
    for (String from : CALM.ledgers()) {
      CALM.ledgers().forEach(to -> trio.sale.cluster.network.slow(from, to, 300));
    }

    trio.sale.machines.forEach(Machine::start);
    trio.run(8000);

    assertThat(trio.sale.replicas()).isNotEmpty().allMatch(ReplicaStatus::getProven);
  }

  @Test
  void aSurveyNamesWhomItAwaitsAndForHowLong() {
    var trio = new Trio(0, ServingQuorumTest::removeArchive);
    trio.sale.cutPower();
    trio.a.start();
    trio.b.start();

    trio.run(10_000);

    assertThat(waitsOn(trio.a))
        .isNotEmpty()
        .allMatch(it -> it.getStage() == Stage.SURVEY && it.getStalledMs() > 5000)
        .allMatch(it -> it.getNodesList().equals(List.of(trio.c.name)));
  }

  /** To apply them all again would take 12 s. */
  @Test
  void aRestartDoesNotApplyOldBidsAgain() {
    var trio = new Trio(0, ServingQuorumTest::removeArchive);
    for (int bid = 0; bid < 3000; bid++) {
      trio.sale.bid(_ -> {});
      trio.run(3);
    }
    trio.run(5000);
    for (Machine machine : trio.sale.machines) {
      machine.disk.keepUndurableState(false);
      machine.stop(true);
      machine.applyMicros = 4000;
    }

    trio.sale.machines.forEach(Machine::start);

    trio.assertReceiptWithin(4000);
  }

  /** The first by name wins each election, and would take 9 s to apply a few bytes. */
  @Test
  void aLeaderThatIsSlowToApplyHandsOverToAVoterThatHasFinished() {
    var trio = new Trio(0, ServingQuorumTest::removeArchive);
    for (int bid = 0; bid < 300; bid++) {
      trio.sale.bid(_ -> {});
      trio.run(3);
    }
    trio.sale.await(() -> trio.sale.clients.isIdle() && trio.sale.cluster.unrest() == null);
    trio.a.disk.keepUndurableState(false);
    trio.sale.machines.forEach(machine -> machine.stop(true));
    trio.a.applyMicros = 30_000;

    trio.sale.machines.forEach(Machine::start);

    trio.assertReceiptWithin(4000);
  }

  /**
   * Each stream's last segment is repeated for five hours' worth. One listing of them takes 10 s.
   */
  @Test
  void aPowerCutDoesNotWaitForAListingOfTheDaysSegments() {
    var trio = new Trio(0);
    trio.sale.awaitArchived();
    trio.sale.cutPower();
    trio.run(100);
    NavigableMap<String, ByteString> objects = trio.sale.store.objects;
    Map<String, String> lastByStream = new TreeMap<>();
    objects.keySet().stream()
        .filter(name -> name.contains("/log/"))
        .forEach(name -> lastByStream.put(name.substring(0, name.lastIndexOf('/') + 1), name));
    lastByStream.forEach(
        (stream, last) -> {
          String rest = last.substring(stream.length() + 16);
          long number = HexFormat.fromHexDigitsToLong(last, stream.length(), stream.length() + 16);
          for (int later = 1; later <= 100_000; later++) {
            objects.put(
                stream + HexFormat.of().toHexDigits(number + later) + rest, objects.get(last));
          }
        });
    trio.sale.store.listingMillis = 100;

    trio.sale.machines.forEach(Machine::start);

    trio.assertReceiptWithin(8000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoNodesShutDownHalfASecondApartBesideADeadOne(int seed) {
    var trio = new Trio(seed);
    trio.c.stop(false);
    trio.run(ABSENT_MILLIS);

    trio.a.shutDown(trio.sale.operator, () -> {});
    trio.run(500);
    trio.b.shutDown(trio.sale.operator, () -> {});
    trio.sale.await(() -> trio.a.running() == null && trio.b.running() == null);
    trio.a.start();
    trio.b.start();

    trio.assertReceiptWithin(5000);
  }

  @Test
  void aNodeThatCannotWriteToTheStoreIsNotBound() {
    var trio = new Trio(0);
    trio.sale.store.readOnlyFor = trio.a.name;
    List<SimNetwork.Cut> cuts = Disaster.isolate(trio.sale.cluster, trio.c);
    trio.run(ABSENT_MILLIS);

    trio.b.stop(false);
    cuts.forEach(trio.sale.cluster.network::mend);

    trio.assertReceiptWithin(5000);
    trio.awaitReady(trio.a);
  }
}
