package gavel.simulator;

import gavel.ports.Link;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When each gateway was one that an owner cannot tell from a dead one, so that its bids are known
 * to be lost. That is while it is stalled, or has no way to a possible owner that another gateway
 * has, and while it links again after a long such time. What the nodes believe plays no part.
 */
final class Absences {
  /** An owner gives a gateway up after 1.5 s, and may last have heard it well before it left. */
  private static final long LONG_MILLIS = 1000;

  private static final long RELINK_MILLIS = 1500;

  private final SimNetwork network;
  private final Collection<SimProcess> processes;
  private final int replicas;
  private final Map<SimProcess, Long> awaySince = new HashMap<>();
  private final Map<SimProcess, Long> excusedUntil = new HashMap<>();
  private long notedAt;

  Absences(SimNetwork network, Collection<SimProcess> processes, int replicas) {
    this.network = network;
    this.processes = processes;
    this.replicas = replicas;
  }

  /** Notes how things have stood until now. Call before anything changes who can reach whom. */
  void note() {
    long now = network.world.time();
    if (now == notedAt) {
      return;
    }
    List<SimProcess> gateways = all(Link.Role.GATEWAY);
    List<SimProcess> ledgers =
        all(Link.Role.LEDGER).stream().filter(SimProcess::isRunning).toList();
    for (SimProcess gateway : gateways) {
      if (!gateway.isRunning() || isStranded(gateway, gateways, ledgers)) {
        long length = now - awaySince.computeIfAbsent(gateway, _ -> notedAt);
        excusedUntil.merge(gateway, now + (length >= LONG_MILLIS ? RELINK_MILLIS : 0), Math::max);
      } else {
        awaySince.remove(gateway);
      }
    }
    notedAt = now;
  }

  boolean anySince(SimProcess gateway, long time) {
    note();
    return !gateway.isRunning() || excusedUntil.getOrDefault(gateway, 0L) >= time;
  }

  private boolean isStranded(
      SimProcess gateway, List<SimProcess> gateways, List<SimProcess> ledgers) {
    return ledgers.stream()
        .filter(ledger -> !hasAWay(gateway, ledger, ledgers))
        .filter(ledger -> gateways.stream().anyMatch(other -> hasAWay(other, ledger, ledgers)))
        .anyMatch(ledger -> ledgers.stream().filter(p -> talk(ledger, p)).count() > replicas / 2);
  }

  /** Directly, or by way of another node. Either way it must first reach one that it knows of. */
  private boolean hasAWay(SimProcess gateway, SimProcess ledger, List<SimProcess> ledgers) {
    return gateway.isRunning()
        && ledgers.stream()
            .filter(via -> gateway.dialled.contains(via.name) && talk(gateway, via))
            .anyMatch(via -> talk(gateway, ledger) || talk(via, ledger));
  }

  private boolean talk(SimProcess one, SimProcess other) {
    return one.equals(other)
        || (network.passes(one.name, other.name) && network.passes(other.name, one.name));
  }

  private List<SimProcess> all(Link.Role role) {
    return processes.stream().filter(process -> process.role == role).toList();
  }
}
