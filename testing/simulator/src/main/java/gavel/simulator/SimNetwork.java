package gavel.simulator;

import gavel.ports.Link;
import gavel.protocol.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Connects processes, and holds the conditions that every link obeys. */
final class SimNetwork {
  private static final long DIAL_TIMEOUT_MILLIS = 1000;

  /**
   * What happens to messages.
   *
   * @param delayMicros the most that a message is ordinarily delayed
   * @param loss the share of messages that are lost
   * @param disorder the share of messages that come late, and the share that come twice
   */
  record Weather(int delayMicros, double loss, double disorder) {}

  /** Nothing passes from any of one list to any of the other. */
  record Cut(List<String> from, List<String> to) {
    boolean stops(String sender, String receiver) {
      return from.contains(sender) && to.contains(receiver);
    }
  }

  /** How many milliseconds each packet from a node, and each packet to it, is held up. */
  record Impairment(LongSupplier outbound, LongSupplier inbound) {}

  /** Sees each message as it is delivered. */
  interface Tap {
    void delivered(String from, String to, Message message);
  }

  final World world;
  final Geography geography;
  Weather weather;
  Tap tap = (_, _, _) -> {};

  /** The node, if any, whose peer heartbeats are all lost. */
  String peerHeartbeatsLostFrom = "";

  /** The gateway, if any, whose requests are all lost, though its watermarks arrive. */
  String requestsLostFrom = "";

  /** Whether ledger nodes get no packs from each other, except those that a request waits for. */
  boolean losesPacks;

  /**
   * Whether a link hears a peer that runs only between two of its ticks, as real ones do. Otherwise
   * a starved process loses its links as well, which is the harsher fault.
   */
  boolean hearsBetweenPauses;

  /** What one ledger node can send another, or 0 for no limit. */
  int megabitsBetweenLedgers;

  private final Map<List<String>, Long> wireFreeAt = new HashMap<>();
  private final Map<String, SimProcess> processes = new LinkedHashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final Map<List<String>, Long> slowed = new HashMap<>();
  private final Map<String, Impairment> impaired = new HashMap<>();
  private final Map<String, Long> strandedUntil = new HashMap<>();
  private final CutOffs cutOffs = new CutOffs();

  SimNetwork(World world, Weather weather) {
    this.world = world;
    geography = new Geography(world);
    this.weather = weather;
  }

  void add(SimProcess process) {
    beforeChange();
    processes.put(process.name, process);
  }

  void cut(Cut cut) {
    beforeChange();
    cuts.add(cut);
  }

  void mend(Cut cut) {
    beforeChange();
    cuts.remove(cut);
    processes.values().forEach(process -> process.links.forEach(SimLink::retransmit));
  }

  /** Call before anything changes who can reach whom. */
  void beforeChange() {
    noteStranded();
    var running = processes.values().stream().filter(SimProcess::isRunning).toList();
    cutOffs.add(new CutOffs.Stretch(world.time(), running, List.copyOf(cuts)));
  }

  /** Who could reach whom, up to now. */
  CutOffs cutOffs() {
    beforeChange();
    return cutOffs;
  }

  private void noteStranded() {
    List<SimProcess> gateways =
        processes.values().stream().filter(p -> p.role == Link.Role.GATEWAY).toList();
    if (gateways.stream().anyMatch(this::reachesALedger)) {
      gateways.stream()
          .filter(gateway -> !reachesALedger(gateway))
          .forEach(gateway -> strandedUntil.put(gateway.name, world.time()));
    }
  }

  /** When a gateway last reached no ledger node while some other gateway did. */
  long strandedAt(String gateway) {
    noteStranded();
    return strandedUntil.getOrDefault(gateway, 0L);
  }

  private boolean reachesALedger(SimProcess gateway) {
    return gateway.isRunning()
        && gateway.dialled.keySet().stream()
            .map(processes::get)
            .filter(p -> p != null && p.role == Link.Role.LEDGER && p.isRunning())
            .anyMatch(l -> passes(gateway.name, l.name) && passes(l.name, gateway.name));
  }

  boolean passes(String from, String to) {
    for (Cut cut : cuts) {
      if (cut.stops(from, to)) {
        return false;
      }
    }
    return true;
  }

  /** Whether {@code asker} can reach a newer process in the place of {@code old}. */
  boolean hasRestarted(SimProcess old, SimProcess asker) {
    return !old.equals(processes.get(old.name))
        && passes(asker.name, old.name)
        && passes(old.name, asker.name);
  }

  /** From now on, adds this to the time that messages take in one direction. */
  void slow(String from, String to, long millis) {
    slowed.put(List.of(from, to), millis * World.MILLI);
  }

  long slowedNanos(String from, String to) {
    return slowed.isEmpty() ? 0 : slowed.getOrDefault(List.of(from, to), 0L);
  }

  /** Queues a message between two ledger nodes, and returns how long it takes to leave. */
  long queuedNanos(String from, String to, Message message) {
    if (megabitsBetweenLedgers == 0) {
      return 0;
    }
    long sending = message.getSerializedSize() * 8_000L / megabitsBetweenLedgers;
    long now = world.nanos();
    return wireFreeAt.merge(
            List.of(from, to), now + sending, (free, _) -> Math.max(free, now) + sending)
        - now;
  }

  /** Impairs all of a node's links, and returns what undoes that. */
  Runnable impair(String node, Impairment impairment) {
    impaired.put(node, impairment);
    return () -> impaired.remove(node, impairment);
  }

  /** Draws how long impairments hold up one packet. */
  long heldNanos(String from, String to) {
    Impairment sender = impaired.get(from);
    Impairment receiver = impaired.get(to);
    long outbound = sender == null ? 0 : sender.outbound().getAsLong();
    long inbound = receiver == null ? 0 : receiver.inbound().getAsLong();
    return (outbound + inbound) * World.MILLI + geography.journeyNanos(from, to);
  }

  long delayNanos() {
    return world.between(30, weather.delayMicros()) * 1000L;
  }

  Link dial(SimProcess from, String address, Link.Listener listener) {
    SimLink link = new SimLink(this, from, listener);
    long distance = geography.roundTripMillis(from.name, address) * World.MILLI;
    world.afterNanos(3 * (delayNanos() + distance), () -> connect(from, link, address));
    return link;
  }

  private void connect(SimProcess from, SimLink link, String address) {
    SimProcess to = processes.get(address);
    boolean reachable = passes(from.name, address) && passes(address, from.name);
    if (reachable && (to == null || !to.isAlive())) {
      link.close();
    } else if (reachable && to != null && !to.isRunning() && from.role != Link.Role.TOOL) {
      link.takenBy(to);
      to.run(() -> connect(from, link, address));
    } else if (reachable && from.isAlive() && to != null && to.isRunning() && to.acceptor != null) {
      if (to.acceptor.admitsRelease(from.role, from.format)) {
        link.join(new SimLink(this, to, to.acceptor));
      } else {
        link.close();
      }
    } else if (!link.isConnected()) {
      world.after(DIAL_TIMEOUT_MILLIS, link::close);
    }
  }
}
