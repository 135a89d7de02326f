package gavel.directory;

import com.google.protobuf.ByteString;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's saved copy of the directory current. The directory's members read their own
 * replica. All other nodes hang below them in a tree and pull from their parent, so no node serves
 * more than {@link #FAN_OUT} others however large the cluster is.
 */
final class Copier {
  private static final int FAN_OUT = 8;

  /** After this many pulls elsewhere, a parent that was silent is tried again. */
  private static final int DETOUR_PULLS = 40;

  private final Records copy;
  private final Host host;
  private final Calls calls;
  private final AddressBook book;
  private final RandomGenerator random;
  private @Nullable Node source;
  private int pullsLeft;
  private boolean pulling;

  Copier(Records copy, Host host, Calls calls, AddressBook book, RandomGenerator random) {
    this.copy = copy;
    this.host = host;
    this.calls = calls;
    this.book = book;
    this.random = random;
  }

  Pull request() {
    return Pull.newBuilder().setSince(copy.revision()).build();
  }

  /** Merges a page that the directory's state machine gave, and returns whether there is more. */
  boolean merge(ByteString page) {
    Facts facts = Records.parse(Facts.parser(), page);
    copy.merge(facts);
    return facts.getMore();
  }

  /** Copies one page from this node's own replica, if it has one. */
  void readLocal() {
    ByteString page = host.readLocal(request().toByteString());
    if (page != null) {
      merge(page);
    }
  }

  /** Copies from another node, unless that is already under way. */
  void pull() {
    if (pulling) {
      return;
    }
    if (source == null || --pullsLeft <= 0) {
      Node parent = parent();
      choose(parent == null ? anyOther() : parent);
    }
    if (source == null) {
      return;
    }
    pulling = true;
    calls.ask(source, Ask.newBuilder().setPull(request()).build(), this::pulled);
  }

  private void pulled(Answer answer) {
    pulling = false;
    if (!answer.hasFacts()) {
      choose(anyOther());
      return;
    }
    copy.merge(answer.getFacts());
    if (answer.getFacts().getMore()) {
      pull();
    }
  }

  private void choose(@Nullable Node node) {
    source = node;
    pullsLeft = DETOUR_PULLS;
  }

  private @Nullable Node parent() {
    ShardRecord directory = copy.shard(Shards.DIRECTORY);
    if (directory == null) {
      return null;
    }
    List<String> roots = directory.getVotersList();
    List<String> tree = new ArrayList<>(roots);
    for (NodeRecord node : copy.nodes()) {
      if (!node.getDraining() && !roots.contains(node.getName())) {
        tree.add(node.getName());
      }
    }
    int rank = tree.indexOf(book.self().getName()) - roots.size();
    return rank < 0 || roots.isEmpty() ? null : book.node(tree.get(rank / FAN_OUT));
  }

  /** Mostly a contact, but any node will do when all of those have since left the cluster. */
  private @Nullable Node anyOther() {
    List<Node> nodes = new ArrayList<>(book.contacts());
    if (!copy.nodes().isEmpty()) {
      List<NodeRecord> all = List.copyOf(copy.nodes());
      nodes.add(AddressBook.node(all.get(random.nextInt(all.size()))));
      nodes.removeIf(book::isSelf);
    }
    return nodes.isEmpty() ? null : nodes.get(random.nextInt(nodes.size()));
  }
}
