package gavel.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Keeps one gateway sick until it is cured. Each method that harms it returns the remedy. */
final class SickGateway {
  /** TCP's first wait before it sends a packet again. Each further one is twice as long. */
  private static final long RETRANSMIT_MILLIS = 200;

  private static final int MAX_RETRANSMITS = 5;

  private final World world;
  private final Cluster cluster;
  private final SimNetwork network;
  private final int index;
  private final String name;
  private final Runnable remedy;

  SickGateway(Cluster cluster, int index, Sickness sickness) {
    this.cluster = cluster;
    this.index = index;
    network = cluster.network;
    world = network.world;
    name = gateway().process.name;
    world.note(() -> name + " falls sick: " + sickness);
    gateway().sickened = true;
    gateway().gravelySickened |= sickness.isGrave();
    remedy = begin(sickness);
  }

  void cure() {
    world.note(() -> name + " is cured");
    remedy.run();
  }

  private Runnable begin(Sickness sickness) {
    int all = cluster.machines.size();
    return switch (sickness) {
      case FREEZES_300_MS -> inSpells(world, this::freeze, () -> 300, 700);
      case FREEZES_1200_MS -> inSpells(world, this::freeze, () -> 1200, 300);
      case FREEZES_1700_MS -> inSpells(world, this::freeze, () -> 1700, 200);
      case FREEZES_2000_MS -> inSpells(world, this::freeze, () -> 2000, 1000);
      case FROZEN -> freeze();
      case BUSY -> inSpells(world, this::freeze, () -> world.spread(3, 100), 10);
      case STARVED -> inSpells(world, this::freeze, () -> world.spread(10, 2000), 50);
      case CRASH_LOOP -> inSpells(world, this::kill, () -> 3000, 1000);
      case CANNOT_START -> failEachStart();
      case REFUSES -> refuse();
      case LAGS_500_MS -> lag(network, name, 500);
      case LAGS_3000_MS -> lag(network, name, 3000);
      case LOSES_5_PERCENT -> lose(0.05);
      case LOSES_20_PERCENT -> lose(0.2);
      case LOSES_40_PERCENT -> lose(0.4);
      case LINK_FLAPS -> inSpells(world, () -> cutFrom(all), () -> 2000, 1000);
      case CUT_OUTBOUND -> cut(List.of(name), someLedgers(all));
      case CUT_INBOUND -> cut(someLedgers(all), List.of(name));
      case CUT_FROM_MINORITY -> cutFrom((all - 1) / 2);
      case CUT_FROM_MAJORITY -> cutFrom(all - 1);
    };
  }

  static Runnable inSpells(
      World world, Supplier<Runnable> harm, LongSupplier sickMillis, long wellMillis) {
    var spells =
        new Object() {
          Runnable undo = () -> {};
          boolean over;

          void begin() {
            if (!over) {
              undo = harm.get();
              long millis = sickMillis.getAsLong();
              world.after(millis, this::end);
              world.after(millis + wellMillis, this::begin);
            }
          }

          void end() {
            undo.run();
            undo = () -> {};
          }
        };
    spells.begin();
    return both(() -> spells.over = true, spells::end);
  }

  private Runnable freeze() {
    return freeze(gateway().process);
  }

  static Runnable freeze(SimProcess process) {
    process.pause();
    return process::resume;
  }

  private Runnable kill() {
    gateway().process.kill(true);
    return () -> cluster.restartGateway(index, true);
  }

  private Runnable failEachStart() {
    Supplier<Runnable> start =
        () -> {
          Gateway doomed = cluster.restartGateway(index, true);
          doomed.neverListen();
          return () -> doomed.process.kill(true);
        };
    return both(inSpells(world, start, () -> 300, 700), () -> cluster.restartGateway(index, true));
  }

  private Runnable refuse() {
    Gateway gateway = gateway();
    gateway.refusesBids = true;
    return () -> gateway.refusesBids = false;
  }

  /** The lag builds up as a queue does. A sudden one would be a silence. */
  static Runnable lag(SimNetwork network, String name, long millis) {
    World world = network.world;
    long began = world.time();
    LongSupplier lag = () -> Math.min(millis, (world.time() - began) / 2);
    return network.impair(name, new SimNetwork.Impairment(lag, () -> 0));
  }

  private Runnable lose(double share) {
    LongSupplier wait =
        () -> {
          long millis = 0;
          for (int lost = 0; lost < MAX_RETRANSMITS && world.chance(share); lost++) {
            millis += RETRANSMIT_MILLIS << lost;
          }
          return millis;
        };
    return network.impair(name, new SimNetwork.Impairment(wait, wait));
  }

  private Runnable cutFrom(int count) {
    List<String> ledgers = someLedgers(count);
    return both(cut(List.of(name), ledgers), cut(ledgers, List.of(name)));
  }

  private Runnable cut(List<String> from, List<String> to) {
    var cut = new SimNetwork.Cut(from, to);
    network.cut(cut);
    return () -> network.mend(cut);
  }

  private List<String> someLedgers(int count) {
    List<Machine> machines = new ArrayList<>(cluster.machines);
    Collections.shuffle(machines, world.split());
    return machines.stream().limit(count).map(machine -> machine.name).toList();
  }

  private Gateway gateway() {
    return cluster.gateways.get(index);
  }

  private static Runnable both(Runnable first, Runnable second) {
    return () -> {
      first.run();
      second.run();
    };
  }
}
