package gavel.simulator;

import java.util.List;
import java.util.function.Supplier;

/**
 * A power cut destroys one disk while another node lags, and an operator vouches. Meanwhile a node
 * may be cut off from its peers, though not from the operator.
 */
final class Disaster {
  private final World world;
  private final Cluster cluster;
  private final Operator operator;
  private final Supplier<List<Machine>> badDisks;
  private final Machine laggard;
  private final boolean aimed;
  private List<SimNetwork.Cut> cuts = List.of();
  private boolean over;

  /**
   * Begins at once.
   *
   * @param badDisks those that may be lost at the moment of asking
   * @param aimed whether the lag is long, and a node that has what the laggard lacks is then cut
   *     off
   */
  Disaster(Cluster cluster, Operator operator, Supplier<List<Machine>> badDisks, boolean aimed) {
    this.world = cluster.network.world;
    this.cluster = cluster;
    this.operator = operator;
    this.badDisks = badDisks;
    this.aimed = aimed;
    laggard = isolateOneOf(cluster.machines);
    later(aimed ? 2000 : 500, this::strike);
  }

  void end() {
    over = true;
    reconnect();
    cluster.machines.forEach(Machine::start);
  }

  private void strike() {
    Machine lost = world.pick(badDisks.get());
    if (world.chance(0.5)) {
      cluster.stopFounding(lost);
    }
    cluster.machines.forEach(machine -> machine.stop(false));
    lost.disk.wipe();
    reconnect();
    if (aimed) {
      isolateOneOf(
          cluster.machines.stream().filter(m -> !m.equals(lost) && !m.equals(laggard)).toList());
    } else if (world.chance(0.5)) {
      isolateOneOf(cluster.machines);
      later(4000, this::reconnect);
    }
    for (Machine machine : cluster.machines) {
      if (!machine.equals(lost) || world.chance(0.5)) {
        later(300, machine::start);
      }
    }
    operator.vouch(List.of(lost.name), () -> !over && badDisks.get().contains(lost));
  }

  private Machine isolateOneOf(List<Machine> machines) {
    Machine one = world.pick(machines);
    cuts = isolate(cluster, one);
    world.note(cuts::toString);
    return one;
  }

  /** Cuts a node off from the other ledger nodes, both ways. */
  static List<SimNetwork.Cut> isolate(Cluster cluster, Machine one) {
    List<String> alone = List.of(one.name);
    List<String> others = cluster.machines.stream().map(machine -> machine.name).toList();
    var cuts = List.of(new SimNetwork.Cut(alone, others), new SimNetwork.Cut(others, alone));
    cuts.forEach(cluster.network::cut);
    return cuts;
  }

  private void reconnect() {
    cuts.forEach(cluster.network::mend);
    cuts = List.of();
  }

  private void later(int atMostMillis, Runnable step) {
    world.after(
        world.between(1, atMostMillis),
        () -> {
          if (!over) {
            step.run();
          }
        });
  }
}
