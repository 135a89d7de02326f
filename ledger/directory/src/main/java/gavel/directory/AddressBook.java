package gavel.directory;

import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Where nodes are: from the saved copy, and before there is one, from the settings. */
final class AddressBook {
  private static final int SPARES = 4;

  private final Settings settings;
  private final DirectoryRecords copy;
  private final Node self;
  private final Set<Node> configured;
  private List<Node> spares = List.of();
  private List<Node> allHolders = List.of();
  private long allHoldersAt;

  AddressBook(Settings settings, DirectoryRecords copy) {
    this.settings = settings;
    this.copy = copy;
    self = Node.newBuilder().setName(settings.name()).setAddress(settings.address()).build();
    configured = new LinkedHashSet<>(settings.founders());
    configured.addAll(settings.seeds());
  }

  /** Adds a fellow founder, whom the settings need not name. */
  void add(String name, String address) {
    configured.add(Node.newBuilder().setName(name).setAddress(address).build());
  }

  static Node node(NodeRecord record) {
    return Node.newBuilder().setName(record.getName()).setAddress(record.getAddress()).build();
  }

  Node self() {
    return self;
  }

  boolean isSelf(Node node) {
    return node.getName().equals(settings.name()) || node.getAddress().equals(settings.address());
  }

  @Nullable Node node(String name) {
    if (name.equals(settings.name())) {
      return self;
    }
    NodeRecord record = copy.node(name);
    if (record != null) {
      return node(record);
    }
    return configured.stream()
        .filter(node -> !name.isEmpty() && node.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  List<Node> holders(ShardRecord shard) {
    return Shards.holders(shard).stream().map(this::node).filter(Objects::nonNull).toList();
  }

  List<Node> allHolders() {
    followLayout();
    return allHolders;
  }

  List<Node> spares() {
    followLayout();
    return spares;
  }

  private void followLayout() {
    if (allHoldersAt != copy.layoutChanges()) {
      allHoldersAt = copy.layoutChanges();
      allHolders = nodes(this::holdsShards);
      spares =
          nodes(node -> !node.getDraining() && !holdsShards(node)).stream().limit(SPARES).toList();
    }
  }

  List<Node> undrained() {
    return nodes(node -> !node.getDraining() || holdsShards(node));
  }

  private boolean holdsShards(NodeRecord node) {
    return !copy.shardsOn(node.getName()).isEmpty();
  }

  private List<Node> nodes(Predicate<NodeRecord> which) {
    return copy.nodes().stream()
        .filter(which)
        .map(node -> AddressBook.node(node).toBuilder().setCell(node.getCell()).build())
        .toList();
  }

  /** Other nodes that are likely to know who owns the directory, its own members first. */
  List<Node> contacts() {
    ShardRecord directory = copy.shard(Shards.DIRECTORY);
    List<Node> nodes = new ArrayList<>(directory == null ? List.of() : holders(directory));
    nodes.addAll(configured);
    return nodes.stream().filter(node -> !isSelf(node)).distinct().toList();
  }
}
