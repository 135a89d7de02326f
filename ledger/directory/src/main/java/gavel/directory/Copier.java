package gavel.directory;

import com.google.protobuf.ByteString;
import gavel.ports.Link;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's saved copy of the directory current. The directory's members read their own
 * replica. All other nodes hang below them in a tree and pull from their parent, so no node serves
 * more than {@link #FAN_OUT} others however large the cluster is.
 */
final class Copier {
  private static final int FAN_OUT = 8;

  /** After this many pulls elsewhere, a parent that was silent or behind is tried again. */
  private static final int DETOUR_PULLS = 40;

  private static final int ROWS_A_SWEEP = 2000;

  /** A revision passes down the deepest tree in less than this. */
  private static final long OVERDUE_MILLIS = 1500;

  private static final long STALE_MILLIS = 10_000;

  private final DirectoryRecords copy;
  private final Host host;
  private final PeerCalls calls;
  private final AddressBook book;
  private final RandomGenerator random;
  private final LongSupplier clock;
  private @Nullable Node source;
  private @Nullable Node caller;
  private int pullsLeft;
  private boolean pulling;

  /** A revision that the directory's owner had, and when it said so. */
  private long awaited;

  private long awaitedSince;
  private long ownerHeardAt;
  private int fellowPulls;

  Copier(
      DirectoryRecords copy,
      Host host,
      PeerCalls calls,
      AddressBook book,
      RandomGenerator random,
      LongSupplier clock) {
    this.clock = clock;
    this.copy = copy;
    this.host = host;
    this.calls = calls;
    this.book = book;
    this.random = random;
    ownerHeardAt = clock.getAsLong();
  }

  /** Merges a page that the directory's state machine gave, and returns whether there is more. */
  boolean merge(ByteString page) {
    Facts facts = DirectoryRecords.parse(Facts.parser(), page);
    copy.receive(facts);
    return facts.getMore();
  }

  /** Copies one page from this node's own replica, if it has one. Returns whether more follow. */
  boolean readLocal() {
    ByteString page = host.readLocal(copy.request().toByteString());
    return page != null && merge(page);
  }

  /** Deletes a little of what the copy held before its present epoch. */
  void sweep() {
    copy.sweep(ROWS_A_SWEEP);
  }

  /** What this node's own replica would add to the copy, which shows how far it has got. */
  @Nullable Facts replicasNews() {
    ByteString page = host.readLocal(copy.request().toByteString());
    return page == null ? null : DirectoryRecords.parse(Facts.parser(), page);
  }

  /** Notes a ledger node that has called, for an empty node's seeds may all be empty too. */
  void calledBy(Link link) {
    if (copy.revision() == 0) {
      caller = Node.newBuilder().setName(link.peer()).setAddress(link.peerAddress()).build();
    }
  }

  /** A node with a hung disk, or with a wrong address for its parent, answers from an old copy. */
  void ownerHas(long revision) {
    if (revision > 0) {
      ownerHeardAt = clock.getAsLong();
    }
    if (copy.revision() >= awaited) {
      awaited = revision;
      awaitedSince = clock.getAsLong();
    }
  }

  /** Whether the usual source, be it the parent or this node's own replica, has fallen behind. */
  boolean isOverdue() {
    return hasLaggedFor(OVERDUE_MILLIS);
  }

  boolean isStale() {
    return hasLaggedFor(STALE_MILLIS);
  }

  private boolean hasLaggedFor(long millis) {
    return copy.revision() < awaited && clock.getAsLong() - awaitedSince >= millis;
  }

  /** Whether the directory's owner may have recorded things that this node has not heard of. */
  boolean isOutOfTouch() {
    return clock.getAsLong() - ownerHeardAt > 2 * NodeReports.reportPeriodMillis(copy);
  }

  /** Copies from another node, unless that is already under way. */
  void pull() {
    if (isOutOfTouch()) {
      pullFromNextFellow();
    }
    if (pulling) {
      return;
    }
    if (source == null || --pullsLeft <= 0) {
      Node parent = parent();
      // Every joining node starts on the same few seeds, so it leaves as soon as it has a parent.
      source = parent == null ? anyOther() : parent;
      pullsLeft = parent == null ? 0 : DETOUR_PULLS;
    }
    if (source == null) {
      return;
    }
    pulling = true;
    calls.ask(source, Ask.newBuilder().setPull(copy.request()).build(), this::pulled);
  }

  /**
   * A node that is cut off from the directory may still own a shard. Most of that shard's nodes
   * have each confirmed revocation, and it must be able to reach one of those.
   */
  private void pullFromNextFellow() {
    List<Node> fellows =
        copy.shardsOn(book.self().getName()).stream()
            .flatMap(shard -> shard.getVotersList().stream())
            .distinct()
            .flatMap(name -> Stream.ofNullable(book.node(name)))
            .filter(node -> !book.isSelf(node))
            .toList();
    if (fellows.isEmpty()) {
      return;
    }
    long revision = copy.revision();
    calls.ask(
        fellows.get(Math.floorMod(fellowPulls++, fellows.size())),
        Ask.newBuilder().setPull(copy.request()).build(),
        answer -> {
          if (answer.hasFacts() && copy.revision() == revision) {
            copy.receive(answer.getFacts());
          }
        });
  }

  private void pulled(Answer answer) {
    pulling = false;
    if (answer.hasFacts()) {
      copy.receive(answer.getFacts());
    }
    if (answer.getFacts().getMore()) {
      pull();
    } else if (!answer.hasFacts() || isOverdue()) {
      source = anyOther();
      pullsLeft = DETOUR_PULLS;
    }
  }

  /** The node above this one in the tree, unless that has lately been silent or behind. */
  @Nullable Node answeringParent() {
    Node parent = parent();
    return Objects.equals(parent, source) ? parent : null;
  }

  private @Nullable Node parent() {
    List<String> above = above();
    ShardRecord directory = copy.shard(Shards.DIRECTORY);
    int rank = directory == null ? -1 : above.size() - directory.getVotersCount();
    return rank < 0 || above.isEmpty() ? null : book.node(above.get(rank / FAN_OUT));
  }

  /** The nodes that come before this one in the tree, or none if it has no place there. */
  private List<String> above() {
    ShardRecord directory = copy.shard(Shards.DIRECTORY);
    if (directory == null || directory.getVotersCount() == 0) {
      return List.of();
    }
    List<String> roots = directory.getVotersList();
    List<String> tree = new ArrayList<>(roots);
    for (NodeRecord node : copy.nodes()) {
      if (!node.getDraining() && !roots.contains(node.getName())) {
        tree.add(node.getName());
      }
    }
    return tree.subList(0, Math.max(0, tree.indexOf(book.self().getName())));
  }

  /**
   * Mostly a node higher in the tree, so that orphans neither crowd the roots nor copy each other.
   * Any node will do when all of those have since left the cluster.
   */
  private @Nullable Node anyOther() {
    List<Node> nodes = new ArrayList<>(book.contacts());
    above().stream().map(book::node).filter(Objects::nonNull).forEach(nodes::add);
    if (caller != null && copy.revision() == 0 && !book.isSelf(caller)) {
      nodes.add(caller);
    }
    if (!copy.nodes().isEmpty()) {
      List<NodeRecord> all = List.copyOf(copy.nodes());
      nodes.add(AddressBook.node(all.get(random.nextInt(all.size()))));
      nodes.removeIf(book::isSelf);
    }
    return nodes.isEmpty() ? null : nodes.get(random.nextInt(nodes.size()));
  }
}
