package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ledger.archive.Holdings;
import gavel.ledger.archive.ShardLoader;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * What an archive costs the store: its snapshots, requests and listings, and how long it is kept.
 */
class ArchiveUpkeepTest {
  @Test
  void aRestartOfAnIdleClusterTakesNoSnapshot() {
    var sale = new ArchivedSale(5, 3);
    sale.awaitArchived();
    sale.world.run(A_WHILE_MILLIS);
    List<String> before = snapshots(sale);
    sale.cutPower();
    sale.machines.forEach(Machine::start);
    sale.settleOne();
    sale.awaitArchived();

    assertThat(snapshots(sale)).isEqualTo(before);
  }

  private static List<String> snapshots(ArchivedSale sale) {
    return sale.store.objects.keySet().stream().filter(it -> it.contains("/snapshots/")).toList();
  }

  @Test
  void oldObjectsExpireAndEveryTimeSinceCanBeRestored() throws IOException {
    long keep = 20_000;
    var sale =
        new ArchivedSale(
            11, 3, it -> Objects.requireNonNull(it.machines.getFirst().store).keepMillis = keep);
    sale.bid();
    Set<String> early = Set.copyOf(sale.store.objects.keySet());
    for (int i = 0; i < 60; i++) {
      sale.bid();
      sale.world.run(1000);
      if (i % 20 == 0) {
        Machine owner = sale.owner();
        owner.stop(true);
        owner.start();
      }
    }

    assertThat(sale.store.objects.keySet())
        .filteredOn(early::contains)
        .isNotEmpty()
        .allMatch(it -> it.contains("/control/") || it.startsWith("clusters/"));
    for (long ago = 0; ago <= keep; ago += 1000) {
      long until = sale.world.time() - ago;
      Holdings holdings = sale.holdings(until);
      assertThat(holdings.sources()).hasSize(4);
      var loader = new ShardLoader(sale.store, new MemoryDatabase().workspace(1));
      long reached = 0;
      for (var source : holdings.sources().entrySet()) {
        reached = Math.max(reached, loader.load(source.getKey(), source.getValue()).stamp());
      }
      assertThat(reached).isBetween(until - 2000, until);
    }
  }

  @Test
  void anObjectThatCannotBeDeletedHoldsUpNoOther() {
    var sale =
        new ArchivedSale(
            11, 3, it -> Objects.requireNonNull(it.machines.getFirst().store).keepMillis = 20_000);
    sale.bid();
    List<String> early = snapshots(sale);
    String stuck =
        sale.store.objects.keySet().stream()
            .filter(it -> it.contains("/log/"))
            .findFirst()
            .orElseThrow();
    sale.store.undeletable = stuck::equals;
    sale.world.run(60_000);
    assertThat(snapshots(sale)).doesNotContainAnyElementsOf(early);
    assertThat(sale.store.objects).containsKey(stuck);

    sale.store.undeletable = _ -> false;
    sale.await(() -> !sale.store.objects.containsKey(stuck));
  }

  @Test
  void anIdleNodeMakesARequestEveryFewSeconds() {
    var sale = new ArchivedSale(6, 3);
    sale.awaitArchived();
    sale.world.run(A_WHILE_MILLIS);
    long before = sale.store.requests;
    sale.world.run(60_000);

    assertThat(sale.store.requests - before).isBetween(1L, 3 * 40L);
  }

  @Test
  void noListingGrowsWithTheArchive() throws IOException {
    var sale =
        new ArchivedSale(
            13, 3, it -> Objects.requireNonNull(it.machines.getFirst().store).keepMillis = 20_000);
    String log = sale.machines.getFirst().affiliation().getId() + "/log/";
    long future = sale.world.time() + 1_000_000;
    for (int i = 0; i < 250_000; i++) {
      long time = i < 125_000 ? 1 : future;
      sale.store.objects.put(log + "%016x/%016x-%016x-0-0".formatted(1, i, time), ByteString.EMPTY);
    }
    sale.store.objects.put(log + "%016x/0-1-0-0".formatted(2), ByteString.EMPTY);
    sale.world.run(3000);
    sale.holdings(0);

    assertThat(sale.store.objects.keySet().stream().filter(it -> it.endsWith("-0-0")).count())
        .isEqualTo(125_000);
    assertThat(sale.store.longestListing).isEqualTo(ObjectStore.PAGE);
  }
}
