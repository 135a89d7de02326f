package gavel.routing;

import static java.util.stream.Collectors.toSet;

import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.ports.RelayedLink;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.LedgerList;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Relayed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps links open to every ledger node at which the lane is at home, since an owner waits only for
 * lanes that it knows of, and to those of other cells while they are wanted. A node that stays
 * silent, or no longer hears this lane, is also tried by way of the others. If most of the lane's
 * cell does so, a few nodes of other cells are linked to for that.
 *
 * <p>A host name can lead to another node while a cache holds its old address. Such a link is used
 * for what it is, but only the node that was wanted can end the search for it.
 */
final class LedgerLinks {
  /** Enough nodes to outlive one and to outvote its clock. */
  private static final int ENOUGH = 3;

  private static final long REDIAL_MILLIS = 200;
  private static final long LINGER_MILLIS = 60_000;

  /** Some nodes may be cut off with this lane, and there is no time to try them one by one. */
  private static final int CARRIERS_AT_ONCE = 4;

  /**
   * After about ten seconds of these, relays to a node are tried seldom, since they cost its
   * fellows.
   */
  private static final int QUICK_RELAY_ROUNDS = 16;

  private static final long SLOW_RELAY_MILLIS = 10_000;

  /**
   * A lane that has reached no owner for this long may have been given up, with one gap. Its
   * bidders must be told now, to reach another gateway within that gap.
   */
  static final long CUT_OFF_MILLIS = Deadlines.SILENCE;

  private final Loop loop;
  private final Network network;
  private final List<String> seeds;
  private final Cell cell;
  private final BiConsumer<Link, Message> onMessage;
  private final Consumer<Link> onClosed;
  private final Map<String, Ledger> byAddress = new LinkedHashMap<>();
  private final Map<Long, RelayedLink> relayed = new LinkedHashMap<>();
  private final Map<String, Long> heartbeatsAt = new HashMap<>();
  private final long startedAt;
  private LedgerList lastLedgerList = LedgerList.getDefaultInstance();

  /** The nodes of other cells, in the last list that had any. */
  private List<Node> foreign = List.of();

  private List<Node> spares = List.of();

  private long firstForeignCarrier;
  private long foreignCarriersDueAt;
  private long lastRelayed;
  private long heardAt;
  private long ownerHeardAt;
  private long homeOwnerHeardAt;
  private int turn;

  LedgerLinks(
      Loop loop,
      Network network,
      long lane,
      List<String> seeds,
      Cell cell,
      BiConsumer<Link, Message> onMessage,
      Consumer<Link> onClosed) {
    this.loop = loop;
    this.network = network;
    startedAt = loop.millis();
    heardAt = startedAt;
    ownerHeardAt = startedAt;
    homeOwnerHeardAt = startedAt;
    // Other lanes' numbers lie far off.
    lastRelayed = Long.reverse(lane) ^ lane;
    firstForeignCarrier = lane;
    foreignCarriersDueAt = startedAt + Deadlines.RELAY;
    this.seeds = List.copyOf(seeds);
    this.cell = cell;
    this.onMessage = onMessage;
    this.onClosed = onClosed;
  }

  void start() {
    seeds.forEach(this::link);
  }

  /** Links to these nodes, until a minute passes in which nobody wants them. */
  void want(List<Node> nodes) {
    want(nodes, LINGER_MILLIS);
  }

  private void want(List<Node> nodes, long millis) {
    for (Node node : nodes) {
      if (!node.getAddress().isEmpty()) {
        Ledger ledger = link(node.getAddress());
        ledger.name = node.getName();
        ledger.wantedUntil = Math.max(ledger.wantedUntil, loop.millis() + millis);
      }
    }
  }

  /** Takes these nodes as spares if few are known, until enough others answer. */
  void consider(List<Node> nodes) {
    if (byAddress.size() < ENOUGH) {
      want(nodes, 0);
    }
  }

  /** How many nodes its cell has, as far as it has been told. */
  int homeNodes() {
    return lastLedgerList.getNodesCount();
  }

  /** The next responsive node in turn, for a question that any can answer. */
  @Nullable Link next() {
    List<Link> links = responsive();
    return links.isEmpty() ? null : links.get(Math.floorMod(turn++, links.size()));
  }

  /** The links that have lately worked both ways. */
  List<Link> responsive() {
    List<Link> links = new ArrayList<>();
    long since = loop.millis() - Deadlines.QUIET_NODE;
    for (Ledger ledger : byAddress.values()) {
      if (ledger.link != null
          && ledger.heartbeatAt >= since
          && !ledger.echoes.areMissingSince(since)) {
        links.add(ledger.link);
      }
    }
    return links;
  }

  /**
   * Dials again to nodes that have fallen silent, and keeps whichever link speaks first. A node
   * that was only busy answers on the old one, so nothing is sent to it twice.
   *
   * @param lacksAnOwner whether a node that has long seemed dead may be the owner that is missing
   */
  void tick(boolean lacksAnOwner) {
    long now = loop.millis();
    for (Ledger ledger : byAddress.values()) {
      // A node that has taken a connection is slow, and every fresh handshake would slow it more.
      boolean isTaken = ledger.second != null && ledger.second.isConnected();
      if (ledger.everHeard && ledger.link != null && now > ledger.secondDueAt && !isTaken) {
        ledger.closeSecond();
        ledger.second = network.dial(ledger.address, ledger);
        ledger.secondDueAt = now + ledger.dialMillis();
      }
      boolean seemsDead = !lacksAnOwner && ledger.relayRounds >= QUICK_RELAY_ROUNDS;
      if (now > ledger.relayDueAt + (seemsDead ? SLOW_RELAY_MILLIS : 0)) {
        ledger.relay();
      }
    }
    if (!(foreign.isEmpty() && spares.isEmpty()) && now >= foreignCarriersDueAt) {
      seekMoreCarriers(now);
    }
  }

  /** Keeps to the same few while one answers, since the whole cell may be down for long. */
  private void seekMoreCarriers(long now) {
    Set<String> answering = responsive().stream().map(Link::peer).collect(toSet());
    Predicate<Node> answers = node -> answering.contains(node.getName());
    List<Node> home = lastLedgerList.getNodesList();
    if (home.isEmpty() || 2 * home.stream().filter(answers).count() > home.size()) {
      return;
    }
    foreignCarriersDueAt = now + Deadlines.CONNECT;
    want(spares, 2L * Deadlines.CONNECT);
    if (foreign.isEmpty()) {
      return;
    }
    firstForeignCarrier += foreign.stream().anyMatch(answers) ? 0 : CARRIERS_AT_ONCE;
    for (int i = 0; i < CARRIERS_AT_ONCE; i++) {
      Node carrier = foreign.get(Math.floorMod(firstForeignCarrier + i, foreign.size()));
      want(List.of(carrier), 2L * Deadlines.CONNECT);
    }
  }

  /** Whether this lane has long heard no node, or only a minority in which none owns a shard. */
  boolean isCutOff() {
    long since = loop.millis() - CUT_OFF_MILLIS;
    return heardAt <= since
        || (ownerHeardAt <= since && isCutOffFrom(lastLedgerList.getNodesList()));
  }

  /** Likewise for the nodes of its own cell, whatever it hears from others. */
  boolean isCutOffFromHome() {
    return homeOwnerHeardAt <= loop.millis() - CUT_OFF_MILLIS
        && isCutOffFrom(lastLedgerList.getNodesList());
  }

  /**
   * Whether it has long heard no majority of these nodes. An owner is in touch with a majority of
   * its replicas, so a lane that hears one too has a node that can relay.
   */
  boolean isCutOffFrom(List<Node> nodes) {
    long since = loop.millis() - CUT_OFF_MILLIS;
    long heard =
        nodes.stream()
            .filter(n -> heartbeatsAt.getOrDefault(n.getName(), startedAt) > since)
            .count();
    return !nodes.isEmpty() && 2 * heard <= nodes.size();
  }

  boolean isHome(ShardRoute shard) {
    return cell.isHome(shard.cell);
  }

  boolean isLinking() {
    return byAddress.isEmpty() || byAddress.values().stream().anyMatch(ledger -> !ledger.tried);
  }

  /** Lets go of nodes that nobody wants, unless they are among the last that answer. */
  void prune() {
    if (responsive().isEmpty()) {
      start();
    }
    byAddress.values().stream()
        .map(ledger -> ledger.ledgerList)
        .distinct()
        .toList()
        .forEach(list -> want(list.getNodesList()));
    for (Ledger ledger : List.copyOf(byAddress.values())) {
      if (ledger.isUnwanted()
          && responsive().stream().filter(link -> !link.equals(ledger.link)).count() >= ENOUGH) {
        ledger.drop();
      }
    }
  }

  private Ledger link(String address) {
    Ledger ledger = byAddress.get(address);
    if (ledger == null) {
      ledger = new Ledger(address);
      byAddress.put(address, ledger);
      ledger.dial();
    }
    return ledger;
  }

  private final class Ledger implements Link.Listener {
    final String address;
    String name = "";
    @Nullable Link link;

    /** The lane's home nodes, as this one last named them on its present link. */
    LedgerList ledgerList = LedgerList.getDefaultInstance();

    /** An attempt to replace {@link #link} while that is silent. */
    @Nullable Link second;

    /** Others, by way of nodes that answer. */
    final List<Link> detours = new ArrayList<>();

    /** Its last, which names its fellow replicas. Most of them reach it while it owns a shard. */
    GatewayHeartbeat heartbeat = GatewayHeartbeat.getDefaultInstance();

    int relayRounds;
    long relayDueAt = loop.millis() + Deadlines.RELAY;
    long wantedUntil = Long.MIN_VALUE;
    long secondDueAt;

    /** Until then a call may be waiting that has already lost a silent link's time. */
    long waryUntil = Long.MIN_VALUE;

    /** Of {@link #link}. */
    Echoes echoes = new Echoes();

    long heartbeatAt = Long.MIN_VALUE;
    boolean everHeard;
    boolean tried;
    boolean dropped;

    Ledger(String address) {
      this.address = address;
    }

    /**
     * A lane with a cell lets go of a seed that is dead or elsewhere, or all lanes would dial it.
     */
    boolean isUnwanted() {
      return loop.millis() > wantedUntil
          && !carriesARelay()
          && !(seeds.contains(address)
              && (cell.name().isEmpty()
                  || (everHeard ? cell.isHome(heartbeat.getCell()) : !tried)));
    }

    private boolean carriesARelay() {
      Link own = link;
      return own != null
          && byAddress.values().stream()
              .anyMatch(other -> other.link instanceof RelayedLink inner && inner.isCarriedBy(own));
    }

    /** How long an attempt is given before the next. */
    long dialMillis() {
      return Deadlines.DIAL_AFRESH + new Distance(heartbeat.getDistanceMs()).dial();
    }

    boolean worked() {
      return heartbeatAt != Long.MIN_VALUE;
    }

    void dial() {
      if (!dropped && link == null) {
        link = network.dial(address, this);
        secondDueAt = loop.millis() + dialMillis();
      }
    }

    void drop() {
      dropped = true;
      byAddress.remove(address);
      heartbeatsAt.remove(name);
      closeSecond();
      closeDetours();
      if (link != null) {
        link.close();
      }
    }

    /** Tries each other node twice, since the first try may only make it dial this one. */
    void relay() {
      relayDueAt = loop.millis() + dialMillis();
      closeDetours();
      List<Link> answering = responsive();
      // Its own link may lead to another node, but is closed as soon as a detour speaks.
      List<Link> carriers =
          answering.stream()
              .filter(other -> !(other instanceof RelayedLink) && !other.equals(link))
              .sorted(Comparator.comparing(other -> !isFellow(other.peer())))
              .toList();
      if (name.isEmpty()
          || carriers.isEmpty()
          || answering.stream().anyMatch(other -> other.peer().equals(name))) {
        return;
      }
      int first = relayRounds++ / 2 * CARRIERS_AT_ONCE;
      for (int i = 0; i < Math.min(CARRIERS_AT_ONCE, carriers.size()); i++) {
        relayThrough(carriers.get(Math.floorMod(first + i, carriers.size())));
      }
    }

    private boolean isFellow(String node) {
      return heartbeat.getOwnedList().stream()
          .flatMap(owned -> owned.getReplicasList().stream())
          .anyMatch(replica -> replica.getName().equals(node));
    }

    private void relayThrough(Link carrier) {
      var heading = Relayed.newBuilder().setLink(++lastRelayed);
      heading.getNodeBuilder().setName(name).setAddress(address);
      var attempt = new RelayedLink(loop, carrier, heading.build(), this);
      relayed.put(heading.getLink(), attempt);
      attempt.send(Message.getDefaultInstance());
      detours.add(attempt);
    }

    void closeDetours() {
      detours.forEach(Link::close);
      detours.clear();
    }

    void closeSecond() {
      if (second != null) {
        second.close();
        second = null;
      }
    }

    @Override
    public void opened(Link opened) {
      // Its first heartbeat, which follows at once, is what makes it useful.
    }

    @Override
    public void received(Link from, Message message) {
      long now = loop.millis();
      if (from.equals(link)) {
        echoes.received(message, now);
      }
      if (isAtTheEndOf(from)) {
        reachedBy(from, now);
      } else if (!from.equals(link)) {
        from.close();
        return;
      }
      heardAt = now;
      if (message.hasHeartbeat()) {
        heartbeat = message.getHeartbeat();
        relayRounds = 0;
        heartbeatAt = now;
        heartbeatsAt.put(from.peer(), now);
        if (heartbeat.getOwnedCount() > 0) {
          ownerHeardAt = now;
          homeOwnerHeardAt = cell.isHome(heartbeat.getCell()) ? now : homeOwnerHeardAt;
        }
        everHeard = true;
        tried = true;
      }
      if (message.hasLedgerList()) {
        List<Node> listed = message.getLedgerList().getNodesList();
        List<Node> home = listed.stream().filter(node -> cell.isHome(node.getCell())).toList();
        if (home.size() < listed.size()) {
          foreign = listed.stream().filter(node -> !cell.isHome(node.getCell())).toList();
        }
        spares = message.getLedgerList().getSparesList();
        // Nodes nearly always agree, and then share one list, which is walked once.
        if (!home.equals(lastLedgerList.getNodesList())) {
          lastLedgerList = LedgerList.newBuilder().addAllNodes(home).build();
        }
        ledgerList = lastLedgerList;
        want(home);
      } else if (message.hasRelayed()) {
        RelayedLink inner = relayed.get(message.getRelayed().getLink());
        if (inner != null) {
          inner.received(message.getRelayed());
        }
      } else {
        onMessage.accept(from, message);
      }
    }

    /** A node that gives this address as its own has replaced the one that was wanted here. */
    private boolean isAtTheEndOf(Link open) {
      return open.peer().equals(name) || name.isEmpty() || open.peerAddress().equals(address);
    }

    private void reachedBy(Link from, long now) {
      if (!from.equals(link)) {
        waryUntil = from.equals(second) && worked() ? now + Deadlines.CALL : waryUntil;
        adopt(from);
      } else if (echoes.areMissingSince(now - Deadlines.QUIET_NODE)) {
        return;
      }
      closeDetours();
      // An echo is missed only two heartbeats after the node last heard the lane, whose lease is
      // running
      // out.
      relayDueAt =
          echoes.areMissingSince(now)
              ? echoes.missingSince() + Deadlines.QUIET_NODE
              : now + Deadlines.RELAY;
      // A link that is relayed gives way to a direct one as soon as that can be had.
      if (!(from instanceof RelayedLink)) {
        closeSecond();
        secondDueAt = now + (now < waryUntil ? Deadlines.MISSED_HEARTBEATS : Deadlines.SECOND_LINK);
      }
    }

    /** Puts an attempt that has spoken in the place of the link. */
    private void adopt(Link attempt) {
      Link old = link;
      link = attempt;
      echoes = new Echoes();
      second = attempt.equals(second) ? null : second;
      detours.remove(attempt);
      if (old != null) {
        onClosed.accept(old);
        old.close();
      }
    }

    @Override
    public void closed(Link closed) {
      relayed.values().removeIf(closed::equals);
      relayed.values().stream().filter(inner -> inner.isCarriedBy(closed)).forEach(Link::close);
      if (!closed.equals(link)) {
        return;
      }
      loop.schedule(worked() ? 0 : REDIAL_MILLIS * 1_000_000, this::dial);
      link = null;
      echoes = new Echoes();
      tried = true;
      ledgerList = LedgerList.getDefaultInstance();
      heartbeatAt = Long.MIN_VALUE;
      closeSecond();
      onClosed.accept(closed);
    }
  }
}
