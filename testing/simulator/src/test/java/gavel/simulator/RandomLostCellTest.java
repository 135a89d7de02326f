package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.ReplicaStatus;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cells are lost and restored in turn, each just after sales were made that the archive and the
 * other cells may not have heard of. {@code -Dgavel.seeds=N} runs more seeds.
 */
class RandomLostCellTest {
  private static final int LOSSES = 2;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("gavel.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void otherCellsKeepEverySaleAndEachLossBeginsAnEpoch(int seed) {
    int cells = seed % 3 == 2 ? 3 : 2;
    var site = new ArchivedSale(seed, Scenario.calm(3, 3 * cells, CellPlan.of(cells)), _ -> {});
    World world = site.world;
    world.allow(20);
    world.run(5000);
    var losses = new Losses(site, world, new TreeMap<>());
    String cell = world.pick(site.machines).cell;
    for (int loss = 0; loss < LOSSES; loss++) {
      site.awaitArchived();
      losses.lose(world.chance(0.7) ? cell : world.pick(site.machines).cell);
    }
    site.awaitArchived();
    site.cluster.requireEqualReplicas();
  }

  /** {@code kept} has the sales that no loss can have touched, with their shards. */
  private record Losses(ArchivedSale site, World world, Map<String, Integer> kept) {
    void lose(String cell) {
      List<Machine> lost = site.machines.stream().filter(it -> it.cell.equals(cell)).toList();
      List<Machine> others = site.machines.stream().filter(it -> !lost.contains(it)).toList();
      List<String> names = lost.stream().map(it -> it.name).toList();
      lost.forEach(machine -> machine.seeds = List.of(others.getFirst().name));

      var cut = new SimNetwork.Cut(names, others.stream().map(it -> it.name).toList());
      site.cluster.network.cut(cut);
      site.store.health = world.chance(0.8) ? SimStore.Health.DOWN : SimStore.Health.UP;
      makeSales();
      Map<Integer, Long> epochs = ownersEpochs(lost);
      kept.values().removeAll(epochs.keySet());
      lost.forEach(machine -> machine.stop(false));
      world.run(world.between(0, 3000));
      site.store.health = SimStore.Health.UP;
      site.cluster.network.mend(cut);

      lost.forEach(site::empty);
      world.run(3000);
      long end = world.time() + 30_000;
      site.operator.vouch(names, () -> world.time() < end);
      world.run(30_000);

      Map<Integer, Long> after = ownersEpochs(lost);
      epochs.forEach((shard, epoch) -> assertThat(after.get(shard)).isGreaterThan(epoch));
      IntStream.range(0, site.cluster.gateways.size())
          .forEach(gateway -> site.cluster.restartGateway(gateway, true));
      kept.keySet().forEach(sale -> assertThat(read(sale).hasSale()).as(sale).isTrue());
    }

    private void makeSales() {
      List<String> made = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        String sale = site.clients.newKey();
        var put = Command.newBuilder().setPutSale(PlainSale.terms(sale, true));
        site.clients.attempt(
            site.clients.fromStaff(sale, put),
            outcome -> {
              if (outcome instanceof Outcome.Done<ByteString>(ByteString answer)
                  && Messages.parse(Result.parser(), answer).hasSale()) {
                made.add(sale);
              }
            });
      }
      world.run(world.between(50, 1000));
      for (String sale : made) {
        site.machines.stream()
            .flatMap(machine -> Stream.ofNullable(machine.running()))
            .flatMap(it -> Stream.ofNullable(it.node().agent().placementOf(sale)))
            .forEach(placement -> kept.put(sale, placement.getShard()));
      }
    }

    private Result read(String sale) {
      var query = Messages.query(Query.Kind.SALE, new Lot(sale, ""));
      return site.answer(done -> site.clients.query(query, done));
    }
  }

  private static Map<Integer, Long> ownersEpochs(List<Machine> machines) {
    Map<Integer, Long> epochs = new TreeMap<>();
    machines.stream()
        .flatMap(machine -> Cluster.replicasOn(machine).stream())
        .filter(replica -> replica.getShard() != 0)
        .filter(ReplicaStatus::getOwner)
        .forEach(owner -> epochs.put(owner.getShard(), Epoch.of(owner.getFencingToken())));
    return epochs;
  }
}
