package gavel.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Faults that strike a whole region, or the link between two. Each returns its remedy. */
record RegionFaults(Cluster cluster) {
  Runnable cutOneWay() {
    return cut(List.of(anyLink()));
  }

  Runnable flap() {
    World world = cluster.network.world;
    SimNetwork.Cut out = anyLink();
    List<SimNetwork.Cut> both = List.of(out, new SimNetwork.Cut(out.to(), out.from()));
    return SickGateway.inSpells(
        world, () -> cut(both), () -> world.spread(100, 3000), world.spread(100, 2000));
  }

  /** Its machines lose power together, and their connections are not reset. */
  Runnable lose(String region) {
    List<String> names = cluster.network.geography.processesIn(region);
    List<Runnable> remedies = new ArrayList<>();
    for (Machine machine : cluster.machines) {
      if (names.contains(machine.name)) {
        machine.stop(false);
        remedies.add(machine::start);
      }
    }
    for (int i = 0; i < cluster.gateways.size(); i++) {
      int index = i;
      SimProcess process = cluster.gateways.get(i).process;
      if (names.contains(process.name) && process.isAlive()) {
        process.kill(false);
        remedies.add(() -> cluster.restartGateway(index, false));
      }
    }
    return () -> remedies.forEach(Runnable::run);
  }

  private SimNetwork.Cut anyLink() {
    Geography geography = cluster.network.geography;
    List<String> regions = new ArrayList<>(Geography.REGIONS);
    Collections.shuffle(regions, cluster.network.world.split());
    return new SimNetwork.Cut(
        geography.processesIn(regions.get(0)), geography.processesIn(regions.get(1)));
  }

  private Runnable cut(List<SimNetwork.Cut> cuts) {
    cluster.network.world.note(cuts::toString);
    cuts.forEach(cluster.network::cut);
    return () -> cuts.forEach(cluster.network::mend);
  }
}
