package gavel.simulator;

import gavel.protocol.wire.Message;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Counts each node's links, and the messages that it sends and receives, while all are up. */
final class Traffic {
  enum Role {
    LEDGER,
    /** Every ledger node reports to it, so it is counted apart from them. */
    DIRECTORY_OWNER,
    GATEWAY
  }

  /** One node's open links, and its messages and their bytes in a second. */
  record Load(long links, long messages, long bytes) {}

  static final String HEADINGS =
      "Nodes | Links p50 / max | Messages/s p50 / max | Bytes/s p50 / max | Commonest, mean/s";

  /** A multiple of the periods at which nodes repeat themselves. */
  private static final int SECONDS = 10;

  private static final int KINDS_SHOWN = 4;

  private static final class Tally {
    final Map<Message.BodyCase, Long> kinds = new EnumMap<>(Message.BodyCase.class);
    long messages;
    long bytes;

    void add(Message message) {
      kinds.merge(message.getBodyCase(), 1L, Long::sum);
      messages++;
      bytes += message.getSerializedSize();
    }
  }

  private record Node(Role role, int links, Tally tally) {}

  private final Map<String, Tally> tallies = new HashMap<>();
  private final List<Node> nodes = new ArrayList<>();

  private Traffic() {}

  /** Runs the cluster for ten seconds. */
  static Traffic count(Cluster cluster) {
    var traffic = new Traffic();
    SimNetwork network = cluster.network;
    SimNetwork.Tap before = network.tap;
    network.tap =
        (from, to, message) -> {
          traffic.tally(from).add(message);
          traffic.tally(to).add(message);
        };
    network.world.run(SECONDS * 1000L);
    network.tap = before;
    for (Machine machine : cluster.machines) {
      traffic.add(
          Cluster.ownsDirectory(machine) ? Role.DIRECTORY_OWNER : Role.LEDGER,
          Objects.requireNonNull(machine.running()).process());
    }
    cluster.gateways.forEach(gateway -> traffic.add(Role.GATEWAY, gateway.process));
    return traffic;
  }

  List<Load> loads(Role role) {
    return nodes(role).stream()
        .map(it -> new Load(it.links, it.tally.messages / SECONDS, it.tally.bytes / SECONDS))
        .toList();
  }

  /** The cells of a table's row, under {@link #HEADINGS}. */
  String describe(Role role) {
    return "%d | %s | %s | %s | %s"
        .formatted(
            nodes(role).size(),
            spread(role, Load::links),
            spread(role, Load::messages),
            spread(role, Load::bytes),
            commonest(nodes(role)));
  }

  private String spread(Role role, ToLongFunction<Load> figure) {
    return Percentiles.medianAnd(loads(role).stream().map(figure::applyAsLong).toList(), 100);
  }

  private static String commonest(List<Node> among) {
    Map<Message.BodyCase, Long> kinds = new EnumMap<>(Message.BodyCase.class);
    among.forEach(node -> node.tally.kinds.forEach((kind, n) -> kinds.merge(kind, n, Long::sum)));
    return kinds.entrySet().stream()
        .sorted(Map.Entry.<Message.BodyCase, Long>comparingByValue().reversed())
        .limit(KINDS_SHOWN)
        .map(kind -> kind.getKey() + " " + kind.getValue() / SECONDS / among.size())
        .collect(Collectors.joining(", "));
  }

  private List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role == role).toList();
  }

  private void add(Role role, SimProcess process) {
    nodes.add(new Node(role, process.links.size(), tally(process.name)));
  }

  private Tally tally(String node) {
    return tallies.computeIfAbsent(node, _ -> new Tally());
  }
}
