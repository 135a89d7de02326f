package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.FindLostSales;
import gavel.protocol.directory.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Past sales are changed while their cluster is recovered in every way, in a random order. Each
 * must read as it last did, no sound one may be called lost, and no disk may fill.
 */
class PastRecoveriesTest {
  private static final int SALES = 12;
  private static final long DISK_BYTES = 2_200_000;

  private enum Step {
    ADJUST,
    ERASE,
    RESEND,
    BID_LATE,
    RESTART,
    LOSE_A_DISK,
    LOSE_A_MOUNT,
    RENEW,
    VOUCH,
    RESTORE
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("past.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRecoveryLosesAPastSale(int seed) throws IOException {
    var run = new Run(seed);
    List<Step> steps = new ArrayList<>(List.of(Step.values()));
    Collections.shuffle(steps, new Random(seed));
    for (Step step : steps) {
      run.take(step);
    }
    run.requireEverySale();
  }

  private static final class Run {
    final LongPast past;
    final ArchivedSale site;
    final World world;
    final boolean isCold;
    final Map<String, Result> settlements = new HashMap<>();

    Run(int seed) {
      isCold = seed % 2 == 0;
      past = new LongPast(seed, SALES, isCold, 6000);
      site = past.site;
      world = past.world;
      past.sales.forEach(sale -> settlements.put(sale, settlement(sale)));
      if (isCold) {
        past.awaitCold();
        past.limitDisks(DISK_BYTES);
      }
    }

    Result settlement(String sale) {
      return past.read(Messages.query(Query.Kind.SETTLEMENT, new Lot(sale, "1")));
    }

    void take(Step step) throws IOException {
      world.note(step::toString);
      String sale = world.pick(past.sales);
      Machine machine = world.pick(past.machines);
      switch (step) {
        case ADJUST -> adjust(sale);
        case ERASE -> past.eraseDealer();
        case RESEND -> past.sales.forEach(past::resend);
        case BID_LATE -> past.sales.forEach(past::bidLate);
        case RESTART -> {
          machine.stop(world.chance(0.5));
          machine.start();
        }
        case LOSE_A_DISK -> site.empty(machine);
        case LOSE_A_MOUNT -> loseMount(sale);
        case RENEW -> {
          past.askOwner(0, Ask.newBuilder().setRenewArchive(Ask.Empty.newBuilder()));
          world.run(3000);
          site.awaitArchived();
        }
        case VOUCH -> vouchForOneThatIsCopying(sale, machine);
        case RESTORE -> {
          site.awaitArchived();
          site.loseEverythingAndRestore();
          site.resume();
        }
      }
      past.await(() -> site.cluster.isWhole());
      past.awaitSettled();
      site.bid();
      assertThat(past.mostBytes).as("%s", step).isLessThan(DISK_BYTES);
    }

    void adjust(String sale) {
      past.adjust(sale, "1");
      past.awaitSettled();
      settlements.put(sale, settlement(sale));
    }

    /** One ledger in turn sees an empty store, and reads a sale if it owns any. */
    void loseMount(String sale) {
      for (Machine machine : isCold ? past.machines : List.<Machine>of()) {
        site.store.hiddenFrom = machine.name;
        var query = Messages.query(Query.Kind.HISTORY, new Lot(sale, "2"));
        site.clients.query(query, _ -> {});
        world.run(10_000);
        var find = FindLostSales.newBuilder().setShard(past.shardOf(sale));
        assertThat(
                past.askOwner(find.getShard(), Ask.newBuilder().setFindLostSales(find))
                    .getRemarksList())
            .isEmpty();
        site.store.hiddenFrom = "";
        past.await(() -> site.clients.isIdle() && site.cluster.unrest() == null);
      }
    }

    /** The sale's newest packs are then in the archive only as the steps that made them. */
    void vouchForOneThatIsCopying(String sale, Machine survivor) {
      adjust(sale);
      world.run(world.between(7000, 13_000));
      site.awaitArchived();
      site.cluster.network.losesPacks = true;
      int shards = Cluster.replicasOn(survivor).size();
      site.empty(survivor);
      past.await(
          () ->
              Cluster.replicasOn(survivor).stream().filter(ReplicaStatus::getProven).count()
                  == shards);
      List<Machine> lost = past.machines.stream().filter(it -> !it.equals(survivor)).toList();
      lost.forEach(it -> it.stop(false));
      lost.forEach(it -> it.seeds = List.of(survivor.name));
      lost.forEach(site::empty);
      site.cluster.network.losesPacks = false;
      world.run(3000);
      boolean[] wanted = {true};
      site.operator.vouch(lost.stream().map(it -> it.name).toList(), () -> wanted[0]);
      past.await(() -> site.cluster.isWhole());
      wanted[0] = false;
      site.resume();
    }

    void requireEverySale() {
      past.awaitErasure();
      for (String sale : past.sales) {
        assertThat(settlement(sale)).isEqualTo(settlements.get(sale));
        assertThat(past.dealersName(sale)).isEmpty();
      }
      site.awaitArchived();
      ArchiveAudit.of(site.store).requireCloses(site.cluster.receiver.export());
    }
  }
}
