package gavel.directory;

import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where nodes are: from the saved copy, and before there is one, from the settings. */
final class AddressBook {
  private final Settings settings;
  private final Records copy;
  private final Node self;
  private final List<Node> configured;

  AddressBook(Settings settings, Records copy) {
    this.settings = settings;
    this.copy = copy;
    self = Node.newBuilder().setName(settings.name()).setAddress(settings.address()).build();
    configured =
        Stream.concat(settings.founders().stream(), settings.seeds().stream()).distinct().toList();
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

  /** Whether it is a founder or a seed. */
  boolean isConfigured(String name, String address) {
    return configured.stream()
        .anyMatch(node -> node.getName().equals(name) || node.getAddress().equals(address));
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

  /** Other nodes that are likely to know who owns the directory, its own members first. */
  List<Node> contacts() {
    ShardRecord directory = copy.shard(Shards.DIRECTORY);
    List<Node> nodes = new ArrayList<>(directory == null ? List.of() : holders(directory));
    nodes.addAll(configured);
    return nodes.stream().filter(node -> !isSelf(node)).distinct().toList();
  }
}
