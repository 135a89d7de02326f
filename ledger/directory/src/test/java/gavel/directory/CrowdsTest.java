package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Steer;
import gavel.protocol.directory.Targets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ten cells of 40 gateways fill up for 30 s, by lists that are as old as real ones. */
class CrowdsTest {
  private static final int CELLS = 10;
  private static final int LEDGERS = Integer.getInteger("gavel.nodes", 40);
  private static final int GATEWAYS = 400;
  private static final int CAPACITY = 10_000;
  private static final int STEP_MILLIS = 250;
  private static final int STEPS = 120;

  private final ToyCluster cluster =
      new ToyCluster(3, 3, 3, index -> "c" + index * CELLS / LEDGERS);
  private final double[] clients = new double[GATEWAYS];
  private final Map<Integer, Targets> lists = new HashMap<>();
  private final Map<Integer, Set<String>> used = new TreeMap<>();
  private int step;

  CrowdsTest() {
    cluster.setFormat(Release.FORMAT);
    cluster.add(LEDGERS - 3);
    run(60, _ -> 0);
  }

  /** Every ledger node is asked for every cell's list once a second. */
  private void run(int steps, IntToDoubleFunction arrivals) {
    for (int end = step + steps; step < end; step++) {
      for (int gateway = step % 8; gateway < GATEWAYS; gateway += 8) {
        var offer = GatewayOffer.newBuilder().setName("g" + gateway).setUrl("" + gateway);
        offer
            .setCell("c" + gateway * CELLS / GATEWAYS)
            .setCapacity(CAPACITY)
            .setClients((int) clients[gateway]);
        ask(gateway * LEDGERS / GATEWAYS, Ask.newBuilder().setOffer(offer), _ -> {});
      }
      IntStream.range(0, CELLS).forEach(cell -> arrive(cell, arrivals.applyAsDouble(cell)));
      cluster.run(STEP_MILLIS);
    }
  }

  private void arrive(int cell, double crowd) {
    for (int node = step % 4; node < LEDGERS; node += 4) {
      ask(
          node,
          Ask.newBuilder().setSteer(Steer.newBuilder().setCell("c" + cell)),
          answer -> lists.put(cell, answer.getTargets()));
    }
    var targets = lists.getOrDefault(cell, Targets.getDefaultInstance()).getTargetsList();
    long total = targets.stream().mapToLong(Targets.Target::getWeight).sum();
    for (Targets.Target target : crowd > 0 ? targets : List.<Targets.Target>of()) {
      clients[Integer.parseInt(target.getUrl())] += crowd * target.getWeight() / total;
      used.computeIfAbsent(cell, _ -> new HashSet<>()).add(target.getUrl());
    }
  }

  private void ask(int node, Ask.Builder ask, Consumer<Answer> done) {
    var link =
        new ToyCluster.Wire(
            Link.Role.GATEWAY, reply -> done.accept(reply.getControl().getAnswer()));
    cluster.node(node).agent.received(link, Control.newBuilder().setAsk(ask).build());
  }

  private void fill(double share, double inFirstCell) {
    double all = share * GATEWAYS * CAPACITY / STEPS;
    run(STEPS, cell -> all * ((1 - inFirstCell) / CELLS + (cell == 0 ? inFirstCell : 0)));
    System.out.printf(
        "MEASURED fill %.2f, hot %.2f: fullest %.0f, gateways used %s%n",
        share, inFirstCell, fullest(), used.values().stream().map(Set::size).toList());
  }

  private double fullest() {
    return Arrays.stream(clients).max().orElseThrow();
  }

  @Test
  void cellsThatAreAllNearlyFullKeepTheirOwnClients() {
    fill(0.95, 0);
    assertThat(used.values()).allMatch(gateways -> gateways.size() == GATEWAYS / CELLS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.4, 0.7})
  void aLotWithAThirdOfAllClientsOverfillsNoGatewayAndDrawsBack(double share) {
    fill(share, 1.0 / 3);
    assertThat(fullest()).isLessThan(CAPACITY);
    assertThat(used.values().stream().skip(1))
        .allMatch(gateways -> gateways.size() == GATEWAYS / CELLS);

    Arrays.fill(clients, share * CAPACITY * 2 / 3);
    run(24, _ -> 0);
    assertThat(lists.values()).allMatch(list -> list.getTargetsCount() == GATEWAYS / CELLS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void noLenderBorrowsInTurnWheneverTheCrowdBegins(int steps) {
    run(steps, _ -> 0);
    fill(0.7, 1.0 / 3);
    assertThat(fullest()).isLessThan(CAPACITY);
    assertThat(used.values().stream().skip(1))
        .allMatch(gateways -> gateways.size() == GATEWAYS / CELLS);
  }

  @Test
  void theOwnerIsAskedForListsOnlyByItsNeighboursInTheTree() {
    cluster.nodes.values().forEach(node -> node.askedToSteerBy.clear());
    run(40, _ -> 0);
    assertThat(cluster.nodes.values()).allMatch(node -> node.askedToSteerBy.size() <= 10);
  }
}
