package gavel.ledger.peers;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Links to other ledger nodes, dialled on demand and closed when idle. Any message may be lost. */
public final class Peers {
  private static final long REDIAL_MILLIS = 100;
  private static final long IDLE_MILLIS = 30_000;
  private static final int MAX_HELD = 64;
  private static final int MOST_NEWCOMERS = 4;
  private static final long FIRST_RECHECK_MILLIS = 1000;
  private static final long LONGEST_RECHECK_MILLIS = 30_000;

  /**
   * For this long after its last peer heartbeat, a node keeps its name against one at another
   * address.
   */
  static final long TENURE_MILLIS = Deadlines.STALE;

  /** Another node. Both ends may dial at once, so it can have several links; the newest is used. */
  private static final class Peer {
    final List<Link> links = new ArrayList<>();
    String address = "";
    long usedAt;
    long heartbeatAt;
    @Nullable PeerHeartbeat peerHeartbeat;
  }

  /** An attempt to reach an address, and the messages that wait for it. */
  private record Dial(Link link, long startedAt, List<Message> held) {}

  /** The open link that a dial gave, and when a dial first and last led to that link's node. */
  private record Answer(Link link, long firstAt, long lastAt) {
    /**
     * A host name leads to a node of another address while a cache is stale. Each new link may cost
     * that node a few messages, so the waits double.
     */
    boolean isDueARecheck(String address, long now) {
      return !link.peerAddress().equals(address)
          && now - lastAt
              >= Math.clamp(lastAt - firstAt, FIRST_RECHECK_MILLIS, LONGEST_RECHECK_MILLIS);
    }
  }

  private final String self;
  private final Loop loop;
  private final Network network;
  private final Link.Listener listener;
  private final Function<String, @Nullable String> directory;
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private final Map<String, Dial> dials = new HashMap<>();
  private final Map<Link, String> dialling = new HashMap<>();
  private final Map<String, String> namesByAddress = new HashMap<>();

  /** By the address that was dialled, whoever answered. */
  private final Map<String, Answer> answered = new HashMap<>();

  /** Open links of a process that claims a name which another is using. */
  private final Set<Link> rivals = new LinkedHashSet<>();

  /** Open links of a process that is in another region than its name. */
  private final Set<Link> shunned = new HashSet<>();

  /** When each link was admitted, until a peer heartbeat on it is believed. */
  private final Map<Link, Long> unheard = new LinkedHashMap<>();

  public Peers(
      String self,
      Loop loop,
      Network network,
      Link.Listener listener,
      Function<String, @Nullable String> directory) {
    this.self = self;
    this.loop = loop;
    this.network = network;
    this.listener = listener;
    this.directory = directory;
  }

  public void send(String name, Message message) {
    if (!sendIfLinked(name, message)) {
      dial(node(name).getAddress(), message);
    }
  }

  /** Sends to a node that may be known only by its address. */
  public void send(Node to, Message message) {
    String name =
        to.getName().isEmpty() ? namesByAddress.getOrDefault(to.getAddress(), "") : to.getName();
    if (!sendIfLinked(name, message)) {
      dial(to.getAddress().isEmpty() ? node(name).getAddress() : to.getAddress(), message);
    }
  }

  /** Sends a control message to whoever is at an address, though another link has its name. */
  void sendToAddress(String address, Message message) {
    dial(address, message);
  }

  /** A node with its address as the directory has it, or else as its last link gave it. */
  public Node node(String name) {
    String address = directory.apply(name);
    if (address == null) {
      Peer peer = peers.get(name);
      address = peer == null ? "" : peer.address;
    }
    return Node.newBuilder().setName(name).setAddress(address).build();
  }

  /** A few linked nodes that the directory's copy lacks, as it does those who join during a cut. */
  public List<Node> newcomers() {
    return peers.entrySet().stream()
        .filter(peer -> !peer.getValue().links.isEmpty() && directory.apply(peer.getKey()) == null)
        .limit(MOST_NEWCOMERS)
        .map(peer -> node(peer.getKey()))
        .toList();
  }

  public void opened(Link link) {
    String dialled = dialling.remove(link);
    Dial dial = dialled == null ? null : dials.remove(dialled);
    Answer last = answered.get(dialled);
    if (last != null && leadToOneProcess(last.link(), link)) {
      answered.put(dialled, new Answer(last.link(), last.firstAt(), loop.millis()));
      link.close();
      return;
    }
    rivals.add(link);
    admits(link);
    if (dial != null) {
      namesByAddress.put(dialled, link.peer());
      answered.put(dialled, new Answer(link, loop.millis(), loop.millis()));
      dial.held().forEach(link::send);
    }
  }

  private static boolean leadToOneProcess(Link one, Link other) {
    return one.peer().equals(other.peer()) && one.peerAddress().equals(other.peerAddress());
  }

  /** Whether an open link speaks for its name. A rival's does once the other process is silent. */
  public boolean admits(Link link) {
    if (shunned.contains(link)) {
      return false;
    }
    if (!rivals.contains(link)) {
      return true;
    }
    // It may lead back to this very process, and would then take what is meant for a namesake.
    if (link.peer().equals(self)) {
      return false;
    }
    Peer peer = peers.computeIfAbsent(link.peer(), _ -> new Peer());
    if (!peer.links.isEmpty() && !peer.address.equals(link.peerAddress())) {
      if (loop.millis() - peer.heartbeatAt < TENURE_MILLIS
          && !link.peerAddress().equals(directory.apply(link.peer()))) {
        return false;
      }
      rivals.addAll(peer.links);
      peer.links.forEach(unheard::remove);
      peer.links.clear();
      peer.heartbeatAt = loop.millis();
    }
    rivals.remove(link);
    peer.links.add(link);
    peer.address = link.peerAddress();
    unheard.put(link, loop.millis());
    peer.usedAt = loop.millis();
    return true;
  }

  /** From now on the link speaks for no name, and so is sent nothing of any shard. */
  public void shun(Link link) {
    shunned.add(link);
    rivals.add(link);
    unheard.remove(link);
    Peer peer = peers.get(link.peer());
    if (peer != null) {
      peer.links.remove(link);
    }
  }

  public void sendOnEveryLink(Message message) {
    peers.values().forEach(peer -> peer.links.forEach(link -> link.send(message)));
    rivals.forEach(link -> link.send(message));
  }

  public void heardFrom(String name) {
    Peer peer = peers.get(name);
    if (peer != null) {
      peer.usedAt = loop.millis();
    }
  }

  public void heard(Link link, PeerHeartbeat heartbeat) {
    unheard.remove(link);
    Peer peer = peers.get(link.peer());
    if (peer != null) {
      peer.usedAt = loop.millis();
      peer.peerHeartbeat = heartbeat;
      peer.heartbeatAt = loop.millis();
    }
  }

  /** What a node last said of itself, or null if there is no link to it. */
  public @Nullable PeerHeartbeat lastPeerHeartbeat(String name) {
    Peer peer = peers.get(name);
    return peer == null || peer.links.isEmpty() ? null : peer.peerHeartbeat;
  }

  /** The newest shard format that a node was last heard to know, or 0. */
  public int format(String name) {
    Peer peer = peers.get(name);
    return peer == null || peer.peerHeartbeat == null ? 0 : peer.peerHeartbeat.getFormat();
  }

  /** Returns whether that was an open link, and the last one to its node. */
  public boolean closed(Link link) {
    if (dialling.remove(link) != null) {
      return false;
    }
    rivals.remove(link);
    shunned.remove(link);
    unheard.remove(link);
    answered.values().removeIf(answer -> answer.link().equals(link));
    Peer peer = peers.get(link.peer());
    boolean last = peer != null && peer.links.remove(link) && peer.links.isEmpty();
    if (last) {
      // A process that was displaced may have nothing to say, and must still be reached.
      String address = directory.apply(link.peer());
      rivals.stream()
          .filter(rival -> rival.peer().equals(link.peer()) && rival.peerAddress().equals(address))
          .toList()
          .forEach(this::admits);
    }
    return last;
  }

  /**
   * Also closes a link whose opening peer heartbeat was lost or ignored. Its node is sent no log
   * without one, and if it shares no shard with this node, only a new link brings another.
   */
  public void closeIdle() {
    long now = loop.millis();
    for (Peer peer : peers.values()) {
      if (now - peer.usedAt > IDLE_MILLIS) {
        peer.links.forEach(Link::close);
      }
    }
    unheard.forEach(
        (link, since) -> {
          if (now - since > TENURE_MILLIS) {
            link.close();
          }
        });
  }

  public boolean isAnyLinked() {
    return peers.values().stream().anyMatch(peer -> !peer.links.isEmpty());
  }

  public void closeAll() {
    peers.values().stream().flatMap(peer -> peer.links.stream()).toList().forEach(Link::close);
  }

  /** Writes what is queued for a node without waiting for the end of the turn. */
  public void flush(String name) {
    Peer peer = peers.get(name);
    if (peer != null && !peer.links.isEmpty()) {
      peer.links.getLast().flush();
    }
  }

  private boolean sendIfLinked(String name, Message message) {
    Peer peer = peers.get(name);
    if (peer == null || peer.links.isEmpty()) {
      return false;
    }
    // A link's first message may say that this node has gone back, and must send no entries. Or
    // it may show that the other is in the wrong region, and must get none.
    boolean entries = message.getReplication().getRaft().hasAppend() || message.hasSnapshotChunk();
    for (int i = peer.links.size() - 1; i >= 0; i--) {
      if (!entries || !unheard.containsKey(peer.links.get(i))) {
        peer.links.get(i).send(message);
        break;
      }
    }
    return true;
  }

  private void dial(String address, Message message) {
    if (address.isEmpty()) {
      return;
    }
    Answer answer = answered.get(address);
    // Only control messages are worth keeping. Raft repeats itself soon enough.
    if (answer == null) {
      List<Message> held = dial(address).held();
      if (message.hasControl() && held.size() < MAX_HELD) {
        held.add(message);
      }
      return;
    }
    if (message.hasControl()) {
      answer.link().send(message);
    }
    if (answer.isDueARecheck(address, loop.millis())) {
      dial(address);
    }
  }

  private Dial dial(String address) {
    Dial dial = dials.get(address);
    if (dial == null
        || (!dialling.containsKey(dial.link())
            && loop.millis() - dial.startedAt() >= REDIAL_MILLIS)) {
      dial = new Dial(network.dial(address, listener), loop.millis(), new ArrayList<>());
      dials.put(address, dial);
      dialling.put(dial.link(), address);
    }
    return dial;
  }
}
