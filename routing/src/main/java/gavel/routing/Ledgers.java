package gavel.routing;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps links open to the seeds, and to whichever other ledger nodes are wanted. */
final class Ledgers {
  /** Enough nodes to outlive one and to outvote its clock. */
  private static final int ENOUGH = 3;

  private static final long REDIAL_MILLIS = 200;
  private static final long LINGER_MILLIS = 60_000;

  /** A node beats every 200 ms, so one that is quiet for this long is a poor one to ask. */
  private static final long QUIET_MILLIS = 600;

  /** Leaves time to send calls again, which waiting for the link to time out would not. */
  private static final long SECOND_LINK_MILLIS = 800;

  /** TCP would take a second to repeat a lost request for a connection. */
  private static final long DIAL_AFRESH_MILLIS = 600;

  private final Loop loop;
  private final Network network;
  private final List<String> seeds;
  private final BiConsumer<Link, Message> onMessage;
  private final Consumer<Link> onClosed;
  private final Map<String, Ledger> byAddress = new LinkedHashMap<>();
  private final Set<Link> spare = new HashSet<>();
  private int turn;

  Ledgers(
      Loop loop,
      Network network,
      List<String> seeds,
      BiConsumer<Link, Message> onMessage,
      Consumer<Link> onClosed) {
    this.loop = loop;
    this.network = network;
    this.seeds = List.copyOf(seeds);
    this.onMessage = onMessage;
    this.onClosed = onClosed;
  }

  void start() {
    seeds.forEach(this::want);
  }

  /** Links to these nodes, until a minute passes in which nobody wants them. */
  void want(List<Node> nodes) {
    for (Node node : nodes) {
      want(node.getAddress());
    }
  }

  /** Takes these nodes as spares if few are known. */
  void consider(List<Node> nodes) {
    if (byAddress.size() < ENOUGH) {
      want(nodes);
    }
  }

  /** The next responsive node in turn, for a question that any can answer. */
  @Nullable Link next() {
    List<Link> links = responsive();
    return links.isEmpty() ? null : links.get(Math.floorMod(turn++, links.size()));
  }

  /** The links on which a Beat has come lately. */
  List<Link> responsive() {
    List<Link> links = new ArrayList<>();
    long since = loop.millis() - QUIET_MILLIS;
    for (Ledger ledger : byAddress.values()) {
      if (ledger.link != null && ledger.beatAt >= since) {
        links.add(ledger.link);
      }
    }
    return links;
  }

  /**
   * Dials again to nodes that have fallen silent, and keeps whichever link speaks first. A node
   * that was only busy answers on the old one, so nothing is sent to it twice.
   */
  void tick() {
    long now = loop.millis();
    for (Ledger ledger : byAddress.values()) {
      if (ledger.everHeard && ledger.link != null && now > ledger.secondDueAt) {
        ledger.closeSecond();
        ledger.second = network.dial(ledger.address, ledger);
        ledger.secondDueAt = now + DIAL_AFRESH_MILLIS;
      }
    }
  }

  /** Whether {@link #prune} may soon close this link. */
  boolean isSpare(Link link) {
    return spare.contains(link);
  }

  /** Lets go of nodes that nobody wants, unless they are among the last that answer. */
  void prune() {
    spare.clear();
    for (Ledger ledger : List.copyOf(byAddress.values())) {
      if (ledger.link != null && ledger.isUnwantedFor(LINGER_MILLIS / 2)) {
        spare.add(ledger.link);
      }
      if (ledger.isUnwantedFor(LINGER_MILLIS)
          && responsive().stream().filter(link -> !link.equals(ledger.link)).count() >= ENOUGH) {
        ledger.drop();
      }
    }
  }

  private void want(String address) {
    if (address.isEmpty()) {
      return;
    }
    Ledger ledger = byAddress.get(address);
    if (ledger == null) {
      ledger = new Ledger(address);
      byAddress.put(address, ledger);
      ledger.dial();
    }
    ledger.wantedAt = loop.millis();
  }

  private final class Ledger implements Link.Listener {
    final String address;
    @Nullable Link link;

    /** An attempt to replace {@link #link} while that is silent. */
    @Nullable Link second;

    long wantedAt;
    long secondDueAt;
    long beatAt = Long.MIN_VALUE;
    boolean everHeard;
    boolean dropped;

    Ledger(String address) {
      this.address = address;
    }

    boolean isUnwantedFor(long millis) {
      return loop.millis() - wantedAt > millis && !seeds.contains(address);
    }

    boolean worked() {
      return beatAt != Long.MIN_VALUE;
    }

    void dial() {
      if (!dropped) {
        link = network.dial(address, this);
        secondDueAt = loop.millis() + DIAL_AFRESH_MILLIS;
      }
    }

    void drop() {
      dropped = true;
      byAddress.remove(address);
      closeSecond();
      if (link != null) {
        link.close();
      }
    }

    void closeSecond() {
      if (second != null) {
        second.close();
        second = null;
      }
    }

    @Override
    public void opened(Link opened) {
      // Its first Beat, which follows at once, is what makes it useful.
    }

    @Override
    public void received(Link from, Message message) {
      if (link != null && from.equals(second)) {
        // The silent link takes the loser's place, and is closed below.
        second = link;
        link = from;
        onClosed.accept(second);
      }
      closeSecond();
      long now = loop.millis();
      secondDueAt = now + SECOND_LINK_MILLIS;
      if (message.hasBeat()) {
        beatAt = now;
        everHeard = true;
      }
      onMessage.accept(from, message);
    }

    @Override
    public void closed(Link closed) {
      if (!closed.equals(link)) {
        return;
      }
      loop.schedule(worked() ? 0 : REDIAL_MILLIS * 1_000_000, this::dial);
      link = null;
      beatAt = Long.MIN_VALUE;
      closeSecond();
      onClosed.accept(closed);
    }
  }
}
