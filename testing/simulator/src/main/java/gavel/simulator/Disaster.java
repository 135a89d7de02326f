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
  private List<SimNetwork.Cut> cuts = List.of();
  private boolean over;

  /** Begins at once. {@code badDisks} are those that may be lost at the moment of asking. */
  Disaster(Cluster cluster, Operator operator, Supplier<List<Machine>> badDisks) {
    this.world = cluster.network.world;
    this.cluster = cluster;
    this.operator = operator;
    this.badDisks = badDisks;
    isolateOne();
    later(500, this::strike);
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
    if (world.chance(0.5)) {
      isolateOne();
      later(4000, this::reconnect);
    }
    for (Machine machine : cluster.machines) {
      if (!machine.equals(lost) || world.chance(0.5)) {
        later(300, machine::start);
      }
    }
    operator.vouch(List.of(lost.name), () -> !over && badDisks.get().contains(lost));
  }

  private void isolateOne() {
    cuts = isolate(cluster, world.pick(cluster.machines));
    world.note(cuts::toString);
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
