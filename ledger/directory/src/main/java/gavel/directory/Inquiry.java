package gavel.directory;

import gavel.ports.CellNames;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.Inspect;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.wire.Node;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the cluster has moved on from what this node's disk says. It asks the seeds and
 * the nodes that the disk names, and takes any newer copy of the directory. Nothing is asked until
 * there is a need.
 */
final class Inquiry {
  /** For nodes whose silence can hide nothing. The rest are waited for without limit. */
  private static final long TIMEOUT_MILLIS = Deadlines.SILENT_SEED;

  private static final Ask INSPECT =
      Ask.newBuilder().setInspect(Inspect.newBuilder().setStatusOnly(true)).build();

  /** The owner has a quorum confirm its copy before it says that there is no such sale. */
  private static final Ask CONFIRM =
      Ask.newBuilder().setFindSale(FindSale.getDefaultInstance()).build();

  /** A node that has shown a newer copy, and until when it is waited for. */
  private record Caller(Node node, long revision, long until) {}

  private final Loop loop;
  private final Settings settings;
  private final DirectoryRecords copy;
  private final PeerCalls calls;
  private final DirectoryClient client;
  private final Set<Node> silent;
  private final Set<Node> asking = new HashSet<>();
  private final Set<String> answered = new HashSet<>();
  private final Set<Integer> heldElsewhere = new HashSet<>();
  private final long listensUntil;
  private @Nullable Caller caller;
  private long deadline = Long.MAX_VALUE;
  private boolean confirming;

  /** Whether the copy has been level with the directory's owner since this node started. */
  private boolean current;

  private boolean vouched;

  Inquiry(
      Loop loop,
      Settings settings,
      DirectoryRecords copy,
      PeerCalls calls,
      DirectoryClient client,
      AddressBook book) {
    this.loop = loop;
    this.settings = settings;
    this.copy = copy;
    this.calls = calls;
    this.client = client;
    silent = new LinkedHashSet<>(settings.seeds());
    silent.removeIf(book::isSelf);
    listensUntil = loop.millis() + Deadlines.LISTEN_AFTER_DIAL;
  }

  /** Counts as seeds those nodes that this one has known, but its disk does not. */
  void recall(List<Node> peers) {
    if (copy.revision() > 0) {
      peers.stream().filter(peer -> copy.node(peer.getName()) == null).forEach(silent::add);
    }
  }

  /** Asks the seeds that have yet to answer. */
  private void ask() {
    deadline = Math.min(deadline, loop.millis() + TIMEOUT_MILLIS);
    List.copyOf(silent).forEach(this::ask);
  }

  private void ask(Node node) {
    if (asking.add(node)) {
      // An answer counts for good once it has come, so one from a starved node may come late.
      calls.askAndKeepListening(node, INSPECT, answer -> inspected(node, answer));
    }
  }

  /** Takes note of the revision that another ledger node's copy has. */
  void calledBy(Link link, long revision) {
    // A node with no copy has no past to be outdated.
    if (copy.revision() > 0 && revision > copy.revision()) {
      Node node = Node.newBuilder().setName(link.peer()).setAddress(link.peerAddress()).build();
      caller = new Caller(node, revision, loop.millis() + TIMEOUT_MILLIS);
    }
  }

  /** An operator says that no disk is old, so silent nodes hide nothing. Members still count. */
  void vouch() {
    vouched = true;
  }

  boolean isVouched() {
    return vouched;
  }

  boolean isOutOfPatience() {
    return loop.millis() >= deadline;
  }

  /** Call again and again while a replica is unproven and has no leader. */
  RecoveryHints recoveryHints(ReplicaStatus replica) {
    ask();
    confirm();
    List<Node> unheard = current ? List.of() : unheardNodes(replica.getShard()).toList();
    // Other shards first give the directory time to confirm, so that not every node asks every one.
    if (replica.getShard() == Shards.DIRECTORY || isOutOfPatience()) {
      unheard.forEach(this::ask);
    }
    boolean allHeard = silent.isEmpty() && unheard.isEmpty();
    Node ahead = callerAhead();
    if (ahead != null) {
      ask(ahead);
    }
    boolean listened = ahead == null && (replicas() == 1 || loop.millis() >= listensUntil);
    boolean waited = allHeard || (isOutOfPatience() && awaited(replica.getShard()).isEmpty());
    RecoveryHints.Builder recoveryHints =
        RecoveryHints.newBuilder()
            .setAsked(current || (listened && waited))
            .setConfirmed(isConfirmed())
            .setMinority((replicas() - 1) / 2)
            .setMayBeAlone(mayBeAlone(replica.getShard()));
    ShardRecord record = copy.shard(replica.getShard());
    if (record != null) {
      recoveryHints.setListed(listing(record));
    }
    return recoveryHints.build();
  }

  /** The shards in which the copy lists this node. */
  List<ShardRecord> ownShards() {
    return copy.shardsOn(settings.name());
  }

  static Position listing(ShardRecord record) {
    Position.Builder listed = Position.newBuilder().setIndex(record.getIndex());
    listed
        .getMembershipBuilder()
        .addAllVoters(record.getVotersList())
        .addAllLearners(record.getLearnersList());
    return listed.build();
  }

  /** With one replica, an old disk is beyond any promise. */
  private boolean isConfirmed() {
    return current || vouched || replicas() == 1;
  }

  private @Nullable Node callerAhead() {
    return caller != null && caller.revision > copy.revision() && loop.millis() < caller.until
        ? caller.node
        : null;
  }

  /**
   * The nodes whose silence could hide a shard's present members. A seed that the copy does not
   * know may be one of many that joined since. Known nodes could only if they make up a quorum.
   */
  List<String> awaited(int shard) {
    if (isConfirmed()) {
      return List.of();
    }
    List<Node> holders =
        unheardNodes(shard).filter(node -> !copy.shardsOn(node.getName()).isEmpty()).toList();
    return Stream.concat(
            silent.stream().filter(this::isUnknown),
            holders.size() > replicas() / 2 ? holders.stream() : Stream.empty())
        .map(
            node ->
                (node.getName().isEmpty() ? "the seed" : node.getName())
                    + " at "
                    + node.getAddress())
        .toList();
  }

  /** A shard never leaves its cell, but the directory may have been spread since this copy. */
  private String cellOf(int shard) {
    ShardRecord record = copy.shard(shard);
    boolean mayBeSpread =
        shard == Shards.DIRECTORY
            && Cells.canOutliveAny(replicas(), copy.nodes().stream().map(NodeRecord::getCell));
    return record == null || mayBeSpread ? "" : record.getCell();
  }

  /** A node that has no cell can still join any. */
  private Stream<Node> unheardNodes(int shard) {
    String cell = cellOf(shard);
    return copy.nodes().stream()
        .filter(node -> CellNames.meet(cell, node.getCell()))
        .map(AddressBook::node)
        .filter(node -> !node.getName().equals(settings.name()))
        .filter(node -> !answered.contains(node.getName()));
  }

  private boolean isUnknown(Node seed) {
    return copy.nodes().stream().map(NodeRecord::getAddress).noneMatch(seed.getAddress()::equals);
  }

  private int replicas() {
    Policy policy = copy.policy();
    return policy == null ? settings.replicas() : policy.getReplicas();
  }

  /**
   * A cluster that has yet to grow looks just like the old disks of its first nodes. They are told
   * apart by the directory's owner, or by enough other nodes to make up a shard. With one replica,
   * an old disk is beyond any promise.
   */
  private boolean mayBeAlone(int shard) {
    int others = replicas() - 1;
    return others == 0
        || current
        || (silent.isEmpty() && answered.size() >= others && !heldElsewhere.contains(shard));
  }

  private void inspected(Node node, Answer answer) {
    NodeStatus status = answer.getInspection().getStatus();
    Consumer<Boolean> done =
        level -> {
          asking.remove(node);
          if (level) {
            silent.remove(node);
            note(status);
          }
        };
    if (answer.hasInspection() && status.getRevision() > copy.revision()) {
      pull(node, done);
    } else {
      done.accept(answer.hasInspection());
    }
  }

  /** A seed may be this very node, under another spelling of its address. */
  private void note(NodeStatus status) {
    if (!status.getNode().getName().equals(settings.name())) {
      answered.add(status.getNode().getName());
      status.getReplicasList().stream()
          .filter(replica -> replica.getVotersCount() > 0)
          .forEach(replica -> heldElsewhere.add(replica.getShard()));
    }
  }

  private void confirm() {
    if (current || confirming) {
      return;
    }
    confirming = true;
    client.attempt(CONFIRM, this::confirmed);
  }

  private void confirmed(Answer answer) {
    if (!answer.hasFacts() || !answer.hasOwner()) {
      confirming = false;
      return;
    }
    pull(
        AddressBook.node(answer.getOwner()),
        level -> {
          confirming = false;
          current = level;
        });
  }

  private void pull(Node from, Consumer<Boolean> done) {
    calls.ask(
        from,
        Ask.newBuilder().setPull(copy.request()).build(),
        answer -> {
          copy.receive(answer.getFacts());
          if (answer.getFacts().getMore()) {
            pull(from, done);
          } else {
            done.accept(answer.hasFacts());
          }
        });
  }
}
