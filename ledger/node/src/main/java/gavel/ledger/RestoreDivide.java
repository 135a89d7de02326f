package gavel.ledger;

import gavel.consensus.Raft;
import gavel.directory.Agent;
import gavel.directory.Epochs;
import gavel.ledger.disk.DamagedDiskException;
import gavel.ports.Link;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Pulse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the histories before and after a restore apart. Shards that were made after the backup get
 * their numbers again, so a log from before it could pass for a new shard's. A side is named by the
 * epoch of its last restore. The later side prevails, unless its restore was abandoned.
 */
final class RestoreDivide {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreDivide.class);

  private final String self;
  private final Lives lives;
  private final Agent agent;
  private final Replicas replicas;
  private final Runnable announce;
  private final Map<Link, Long> sideOf = new HashMap<>();

  /** Links whose far end will name its side once it has one. Each begins with a pulse. */
  private final Set<Link> undecided = new HashSet<>();

  private final Set<Link> rivals = new HashSet<>();

  /** The side of this disk's logs. It is empty until the node has a directory or an entry. */
  private OptionalLong own;

  /** The logs' highest term at the start. It dates a disk that has lost its directory. */
  private final long termAtStart;

  /**
   * @param announce tells every link of a change of side, for an empty node sends no other pulse
   */
  RestoreDivide(String self, Lives lives, Agent agent, Replicas replicas, Runnable announce) {
    this.self = self;
    this.lives = lives;
    this.announce = announce;
    this.agent = agent;
    this.replicas = replicas;
    own = agent.restoredIn();
    termAtStart = rafts().mapToLong(Raft::term).max().orElse(0);
    // An older release, or a kill, may have let the copy cross without the logs.
    long newest = rafts().mapToLong(Raft::committedTerm).max().orElse(0);
    if (newest > 0 && Epochs.of(newest) < own.orElse(0)) {
      own = OptionalLong.of(Epochs.of(newest));
    }
  }

  private Stream<Raft> rafts() {
    return replicas.all().stream().map(Replica::raft);
  }

  void describe(Pulse.Builder pulse) {
    own.ifPresent(pulse::setRestoredIn);
    pulse.setRestoredAt(agent.restoredAt());
  }

  /**
   * Whether the far end follows another restore of this epoch, or a later one that was abandoned.
   * Not even its directory may be copied.
   */
  boolean isRival(Link link, Message message) {
    Pulse pulse = message.getPulse();
    if (!pulse.hasRestoredIn() || own.isEmpty()) {
      return rivals.contains(link);
    }
    long ours = agent.restoredAt();
    long theirs = pulse.getRestoredAt();
    int order = Long.compare(pulse.getRestoredIn(), own.getAsLong());
    boolean twin = order == 0 && ours != 0 && theirs != 0 && ours != theirs;
    if ((twin || order < 0)
        && isAbandoned(ours, pulse.getLivesOrDefault(self, 0))
        && agent.isOnlyNode()) {
      throw new IllegalStateException(
          "%s has run in the cluster of %s since this folder was restored; to rejoin that, start it on an empty folder, or to go on from this restore, stop that cluster first"
              .formatted(self, link.peer()));
    }
    if (!twin && !(order > 0 && isAbandoned(theirs, lives.of(link.peer())))) {
      rivals.remove(link);
    } else if (rivals.add(link)) {
      LOG.atError()
          .addKeyValue("node", link.peer())
          .addKeyValue("address", link.peerAddress())
          .log("ignoring a ledger node from a restore that this cluster does not follow");
    }
    return rivals.contains(link);
  }

  /** A restore was passed over if its node has since begun a life in another history. */
  private static boolean isAbandoned(long restoredAt, long lifeElsewhere) {
    return restoredAt != 0 && lifeElsewhere >= Lives.firstAt(restoredAt);
  }

  /** Stops the node if its copy of the directory has crossed a restore that its logs have not. */
  void review() {
    agent.restoredIn().ifPresent(this::join);
  }

  private void join(long side) {
    if (own.isPresent() && own.getAsLong() >= side) {
      return;
    }
    boolean hasEarlierLogs =
        own.isPresent()
            ? rafts().anyMatch(raft -> raft.term() > 0)
            : termAtStart > 0 && Epochs.of(termAtStart) < side;
    if (hasEarlierLogs) {
      throw new DamagedDiskException("the cluster was restored from a backup without this disk");
    }
    boolean changes = own.isPresent();
    own = OptionalLong.of(side);
    if (changes) {
      announce.run();
    }
  }

  /**
   * A rehearsal must not stop the real nodes, so a later side is joined only on the word of a node
   * of this cluster, at its own address.
   */
  void heard(Link link, Pulse pulse) {
    // Releases of an earlier format know of no sides, and so are before every restore.
    if (!pulse.hasRestoredIn() && pulse.getFormat() >= Vetting.FIRST_FORMAT) {
      undecided.add(link);
      return;
    }
    boolean first = sideOf.put(link, pulse.getRestoredIn()) == null;
    if (separates(link) && isMember(link)) {
      join(pulse.getRestoredIn());
    }
    if (first && separates(link)) {
      LOG.atError()
          .addKeyValue("node", link.peer())
          .addKeyValue("address", link.peerAddress())
          .log("ignoring a ledger node from the other side of a restore");
    }
  }

  private boolean isMember(Link link) {
    Node peer = Node.newBuilder().setName(link.peer()).setAddress(link.peerAddress()).build();
    return agent.nodes().contains(peer);
  }

  /** Call before a replica takes a message from this link. */
  void takesPart(Link link) {
    if (!undecided.contains(link)) {
      sideOf.putIfAbsent(link, 0L);
    }
    Long theirs = sideOf.get(link);
    if (own.isEmpty() && theirs != null) {
      join(theirs);
    }
  }

  boolean separates(Link link) {
    Long theirs = sideOf.get(link);
    return theirs != null && own.isPresent() && theirs != own.getAsLong();
  }

  boolean isBehind(Link link) {
    return separates(link) && sideOf.getOrDefault(link, 0L) < own.getAsLong();
  }

  void closed(Link link) {
    sideOf.remove(link);
    undecided.remove(link);
    rivals.remove(link);
  }
}
