package gavel.simulator;

import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.ledger.archive.ClusterLineage;
import gavel.ports.Deadlines;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a restore must find out before it seals anything, and what it tells the operator. */
class ArchiveRefusalTest {
  @Test
  void aShardWithSalesAndNoSnapshotIsMissingHoweverLateItWasMade() throws IOException {
    var sale = new ArchivedSale(8, 3);
    sale.awaitArchived();
    int shard = shardOfTheSale(sale);
    sale.store.objects.keySet().removeIf(it -> it.contains("/runs/%016x/".formatted(shard)));
    String policy =
        sale.store.objects.keySet().stream()
            .filter(it -> it.contains("/policy-"))
            .findFirst()
            .orElseThrow();
    sale.store.objects.put(
        policy.replaceFirst("[0-9a-f]+$", "1"), sale.store.objects.remove(policy));

    assertThat(sale.holdings(0).missing()).containsExactly(shard);
    assertThat(sale.holdings(0).missingSales()).containsExactly(LOT.sale());
  }

  private static int shardOfTheSale(ArchivedSale sale) throws IOException {
    return sale.holdings(0).facts().stream()
        .filter(Fact::hasSale)
        .findFirst()
        .orElseThrow()
        .getSale()
        .getShard();
  }

  @Test
  void aTimeInAnOutageThatOutgrewTheLogIsAGap() throws IOException {
    var sale = new ArchivedSale(9, 3);
    sale.awaitArchived();
    long before = sale.world.time();
    sale.world.run(20_000);
    sale.store.health = SimStore.Health.DOWN;
    for (int i = 0; i < 20_000; i++) {
      sale.bid(_ -> {});
      sale.world.run(2);
    }
    long during = sale.world.time() - 1000;
    sale.store.health = SimStore.Health.UP;
    sale.awaitArchived();

    assertThat(sale.holdings(during).gaps()).anyMatch(it -> it.contains("between"));
    assertThat(sale.holdings(before).gaps()).isEmpty();
    assertThat(sale.holdings(sale.world.time()).gaps()).isEmpty();
  }

  @Test
  void aRenewalLeavesNoGapInAQuietShard() throws IOException {
    var sale = new ArchivedSale(10, 3);
    sale.awaitArchived();
    sale.world.run(5000);
    long until = sale.world.time();
    sale.world.run(30_000);
    var renew = Ask.newBuilder().setRenewArchive(Ask.Empty.getDefaultInstance());
    sale.operator.ask(sale.owner().name, renew, _ -> {});
    sale.world.run(5000);
    sale.awaitArchived();

    assertThat(sale.holdings(until).gaps()).isEmpty();
  }

  @Test
  void theBooksShowThatTheNewestObjectsAreGone() throws IOException {
    var sale = new ArchivedSale(11, 3);
    sale.awaitArchived();
    Set<String> older = Set.copyOf(sale.store.objects.keySet());
    Lot settled = sale.settleOne();
    long closedAt = Objects.requireNonNull(sale.cluster.receiver.bookingFor(settled)).getClosedAt();
    var latest = Map.of(shardOfTheSale(sale), Instant.ofEpochMilli(closedAt));

    assertThat(sale.holdings(0).unarchived(latest)).isEmpty();
    sale.store.objects.keySet().retainAll(older);
    assertThat(sale.holdings(0).unarchived(latest)).hasSize(1);
  }

  @Test
  void aTimeAfterARestoreDoesNotNeedThatRestoresPlan() throws IOException {
    var sale = new ArchivedSale(12, 3);
    sale.awaitArchived();
    sale.loseEverythingAndRestore();
    sale.awaitArchived();
    sale.store.objects.keySet().stream()
        .filter(it -> it.contains("/restores/"))
        .forEach(sale.store.damaged::add);

    assertThat(sale.holdings(sale.world.time()).missing()).isEmpty();
  }

  @Test
  void aClusterThatIsNamedIsNotMistakenForACopyOfItsBackup() throws IOException {
    var sale = new ArchivedSale(13, 3);
    sale.awaitArchived();
    var lineage = new ClusterLineage(sale.store);
    String real = lineage.latest("");
    sale.store.objects.put("clusters/copy-" + real, ByteString.EMPTY);

    assertThat(lineage.named(real)).isEqualTo(real);
    assertThatThrownBy(() -> lineage.latest(real)).hasMessageContaining("--cluster");
  }

  @Test
  void aBookingOfALotThatIsLeftOutIsReportedToTheCommand() throws IOException {
    var sale = new ArchivedSale(14, 3);
    sale.awaitArchived();
    long until = sale.world.time();
    sale.world.run(1000);
    Lot lost = sale.settleOne();
    sale.machines.forEach(machine -> machine.stop(false));
    sale.machines.forEach(sale::empty);
    var lineage = new ClusterLineage(sale.store);
    RestorePlan plan =
        sale.plan(sale.machines, until).toBuilder()
            .addAllBookings(sale.cluster.receiver.export())
            .build();
    sale.finish(sale.machines, lineage.claim(plan, Optional.empty()));

    assertThat(lineage.remarks(plan))
        .singleElement()
        .asString()
        .contains("not restored", lost.id());
  }

  @Test
  void aNodeLoadsNoPlanOfAnotherRelease() throws IOException {
    var sale = new ArchivedSale(15, 3);
    sale.awaitArchived();
    sale.machines.forEach(machine -> machine.stop(false));
    sale.machines.forEach(sale::empty);
    RestorePlan plan = sale.plan(sale.machines, 0).toBuilder().clearFormat().build();
    sale.world.run(500);
    sale.order(sale.machines, new ClusterLineage(sale.store).claim(plan, Optional.empty()));
    sale.world.run(3000);

    assertThat(sale.operator.waitingOf(sale.machines.getFirst().name)).contains("another release");
  }

  @Test
  void aClusterAnswersThroughTheStoreWhileItRuns() throws IOException {
    var sale = new ArchivedSale(16, 3);
    sale.awaitArchived();
    var lineage = new ClusterLineage(sale.store);
    String cluster = lineage.latest("");
    for (boolean running : List.of(true, false)) {
      String call = lineage.call(cluster, sale.world.split());
      sale.world.run(Deadlines.ARCHIVE_WAIT);

      assertThat(lineage.isAnswered(cluster, call)).isEqualTo(running);
      sale.machines.forEach(machine -> machine.stop(false));
      sale.world.run(100);
    }
  }
}
