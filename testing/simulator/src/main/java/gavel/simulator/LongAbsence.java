package gavel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * C is cut off until it is logged as absent. Then A reboots, perhaps on an old or empty disk, and
 * perhaps after it has gone on with C in place of B.
 */
final class LongAbsence {
  static final int LONGEST_MILLIS = 18_000;

  private final World world;
  private final Cluster cluster;
  private final Operator operator;
  private final BooleanSupplier mayLoseDisk;
  private final Machine a;
  private final Machine b;
  private final Machine c;
  private final List<SimDisk.Image> copies = new ArrayList<>();
  private List<SimNetwork.Cut> cuts = List.of();
  private boolean over;

  /** Begins at once. */
  LongAbsence(Cluster cluster, Operator operator, Machine a, BooleanSupplier mayLoseDisk) {
    this.world = cluster.network.world;
    this.cluster = cluster;
    this.operator = operator;
    this.mayLoseDisk = mayLoseDisk;
    this.a = a;
    List<Machine> others = new ArrayList<>(cluster.machines);
    others.remove(a);
    b = world.pick(others);
    others.remove(b);
    c = world.pick(others);
    copies.add(a.disk.backUp());
    isolateOnly(c);
    later(world.between(4500, 7000), this::strike);
  }

  boolean isOver() {
    return over;
  }

  void end() {
    over = true;
    reconnect();
    refuse(_ -> false);
    a.start();
    b.start();
  }

  private void strike() {
    copies.add(a.disk.backUp());
    switch (world.between(0, 5)) {
      case 0 -> rebootA();
      case 1 -> a.shutDown(operator, this::rebootA);
      case 2 -> {
        b.stop(false);
        later(world.spread(1, 3000), b::start);
        rebootA();
      }
      case 3 -> {
        // B goes while the absence is ending.
        reconnect();
        later(world.spread(1, 700), this::swap);
      }
      default -> swap();
    }
  }

  private void swap() {
    isolateOnly(b);
    // What is archived would give the old disk away.
    refuse(name -> !name.contains("/absences/"));
    later(
        world.between(1000, 4000),
        () -> {
          isolateOnly(c);
          rebootA();
        });
  }

  private void rebootA() {
    a.stop(false);
    if (!over && mayLoseDisk.getAsBoolean() && world.chance(0.8)) {
      if (world.chance(0.3)) {
        a.disk.wipe();
      } else {
        a.disk.restore(world.pick(copies));
      }
    }
    world.after(world.spread(1, 1000), a::start);
  }

  private void refuse(Predicate<String> names) {
    if (a.store != null) {
      a.store.unwritable = names;
    }
  }

  private void isolateOnly(Machine machine) {
    reconnect();
    cuts = Disaster.isolate(cluster, machine);
    world.note(cuts::toString);
  }

  private void reconnect() {
    cuts.forEach(cluster.network::mend);
    cuts = List.of();
  }

  private void later(long millis, Runnable step) {
    world.after(
        millis,
        () -> {
          if (!over) {
            step.run();
          }
        });
  }
}
