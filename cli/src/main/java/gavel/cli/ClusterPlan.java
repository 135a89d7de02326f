package gavel.cli;

import gavel.cli.ClusterFile.Node;
import gavel.cli.ClusterFile.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@code gavel up} that shape a cluster. Any left out stay as the folder has them.
 */
final class ClusterPlan {
  private static final int DEFAULT_LEDGERS = 3;
  private static final int DEFAULT_GATEWAYS = 2;
  private static final int DEFAULT_PORT = 8080;
  private static final int DEFAULT_REPLICAS = 3;

  @Option(names = "--ledgers", paramLabel = "N", description = "Ledger nodes; 3 at first.")
  @Nullable Integer ledgers;

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways; 2 at first.")
  @Nullable Integer gateways;

  @Option(
      names = "--broadcasters",
      paramLabel = "N",
      description = "Broadcasters, for large crowds; none at first.")
  @Nullable Integer broadcasters;

  @Option(
      names = "--cells",
      paramLabel = "N",
      description =
          "Shares the ledgers and gateways among N cells, and multiplies their first numbers by N.")
  @Nullable Integer cells;

  @Option(
      names = "--regions",
      description = "Three regions, 80 to 280 ms apart, with a cell in each and one across them.")
  boolean regions;

  @Option(names = "--port", description = "The first of 200 ports; 8080 at first.")
  @Nullable Integer port;

  @Option(names = "--replicas", paramLabel = "N", description = "Copies of each shard; 3 at first.")
  @Nullable Integer replicas;

  @Option(names = "--no-demo", description = "Leave out the demo sales and their open sign-in.")
  boolean noDemo;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description = "A folder, or s3://BUCKET/PREFIX; D/archive at first.")
  @Nullable String archive;

  @Option(names = "--no-archive", description = "Keep no archive.")
  boolean noArchive;

  /** The cluster to run, with no staff token yet if it is new. */
  ClusterFile applyTo(ClusterFolder folder, @Nullable ClusterFile existing) {
    ClusterFile before = existing == null ? blank() : existing;
    requireUnchanged("--port", port, before.port());
    requireUnchanged("--replicas", replicas, before.replicas());
    requireWithin("--port", before.port(), 1, 65_536 - Ports.RANGE);

    var nodes = new ArrayList<Node>();
    int had =
        (int) before.nodes().stream().map(Node::cell).filter(Objects::nonNull).distinct().count();
    boolean hadRegions = new LocalRegions(before).areInUse();
    if (regions && existing != null && !hadRegions) {
      throw new CommandFailure("--regions needs a new cluster; give it another --dir");
    }
    regions |= hadRegions;
    if (regions && cells != null) {
      throw new CommandFailure("--regions makes its own cells, so leave --cells out");
    }
    if (cells != null) {
      requireWithin("--cells", cells, Math.max(1, had), Ports.MAX_LEDGERS);
    }
    int cellCount = regions ? LocalRegions.CELLS.size() : Objects.requireNonNullElse(cells, had);
    int times = Math.max(1, cellCount);
    List<Node> ledgerNodes =
        grown(folder, before, Role.LEDGER, ledgers, times * DEFAULT_LEDGERS, Ports.MAX_LEDGERS);
    requireWithin("--replicas", before.replicas(), 1, ledgerNodes.size());
    nodes.addAll(inCells(ledgerNodes, cellCount, before.replicas()));
    List<Node> gatewayNodes =
        inCells(
            grown(
                folder,
                before,
                Role.GATEWAY,
                gateways,
                times * DEFAULT_GATEWAYS,
                Ports.MAX_GATEWAYS),
            cellCount,
            1);
    nodes.addAll(gatewayNodes);
    int portsLeft = Ports.MAX_GATEWAYS - gatewayNodes.size();
    nodes.addAll(
        inCells(grown(folder, before, Role.BROADCASTER, broadcasters, 0, portsLeft), cellCount, 0));
    nodes.addAll(grown(folder, before, Role.ACCOUNTS, 1, 1, 1));
    return new ClusterFile(
        gatewayNodes.stream().map(Node::url).toList(),
        before.staffToken(),
        nodes.getLast().url(),
        nodes,
        before.port(),
        before.formed(),
        before.replicas(),
        before.demo() && !noDemo,
        archiveOf(folder, before));
  }

  /** Ledgers must agree on it, so it changes only while none runs. */
  private @Nullable String archiveOf(ClusterFolder folder, ClusterFile before) {
    if (noArchive && archive != null) {
      throw new CommandFailure("--archive and --no-archive exclude each other");
    }
    String asked = noArchive ? "" : archive == null ? before.archive() : folder.noteOf(archive);
    if (before.nodes(Role.LEDGER).stream().noneMatch(new NodeProcesses(folder)::isRunning)) {
      return Objects.requireNonNullElse(asked, ClusterFolder.ARCHIVE);
    }
    if (!Objects.equals(asked, before.archive())) {
      throw new CommandFailure("before changing the archive, run: " + folder.command("down"));
    }
    return asked;
  }

  private ClusterFile blank() {
    int most =
        Math.clamp(Objects.requireNonNullElse(ledgers, DEFAULT_LEDGERS), 1, DEFAULT_REPLICAS);
    int first = Objects.requireNonNullElse(port, DEFAULT_PORT);
    int copies = Objects.requireNonNullElse(replicas, most);
    return new ClusterFile(List.of(), "", "", List.of(), first, false, copies, true, null);
  }

  private static List<Node> grown(
      ClusterFolder folder,
      ClusterFile before,
      Role role,
      @Nullable Integer asked,
      int initial,
      int most) {
    var nodes = new ArrayList<>(before.nodes(role));
    int wanted = Objects.requireNonNullElse(asked, nodes.isEmpty() ? initial : nodes.size());
    requireWithin("--" + role + "s", wanted, Math.min(1, initial), most);
    if (wanted < nodes.size()) {
      throw new CommandFailure(
          "this cluster has %d %ss, and 'up' only adds nodes".formatted(nodes.size(), role));
    }
    if (role == Role.LEDGER && !before.formed() && !nodes.isEmpty() && wanted > nodes.size()) {
      throw new CommandFailure("this cluster has not formed yet; run 'up' without --ledgers first");
    }
    for (int number = nodes.size() + 1; number <= wanted; number++) {
      String name = role == Role.ACCOUNTS ? role.toString() : role + "-" + number;
      String address = Addresses.LOOPBACK + ":" + Ports.of(before.port(), role, number);
      nodes.add(new Node(name, role, null, "", address, null, null).in(folder));
    }
    return nodes;
  }

  /** Gives a cell to each node that has none, filling the smallest, and to neighbours the same. */
  private List<Node> inCells(List<Node> nodes, int cells, int least) {
    if (cells == 0) {
      return nodes;
    }
    List<String> names =
        regions
            ? LocalRegions.CELLS
            : IntStream.rangeClosed(1, cells).mapToObj(number -> "cell-" + number).toList();
    List<String> taken =
        new ArrayList<>(nodes.stream().map(Node::cell).filter(Objects::nonNull).toList());
    Comparator<String> bySize = Comparator.comparingInt(cell -> Collections.frequency(taken, cell));
    Queue<String> seats = new PriorityQueue<>(Comparator.comparingInt(names::indexOf));
    while (taken.size() < nodes.size()) {
      taken.add(Collections.min(names, bySize));
      seats.add(taken.getLast());
    }
    if (Collections.frequency(taken, Collections.min(names, bySize)) < least) {
      throw new CommandFailure(
          "each of %d cells needs %d or more %s nodes; raise --%3$ss"
              .formatted(cells, least, nodes.getFirst().role()));
    }
    return nodes.stream()
        .map(node -> node.cell() == null ? node.withCell(seats.remove()) : node)
        .toList();
  }

  private static void requireUnchanged(String option, @Nullable Integer asked, int actual) {
    if (asked != null && asked != actual) {
      throw new CommandFailure(
          "this cluster was made with %s %d and keeps it".formatted(option, actual));
    }
  }

  private static void requireWithin(String option, int value, int least, int most) {
    if (value < least || value > most) {
      throw new CommandFailure(
          "%s must be from %d to %d, not %d".formatted(option, least, most, value));
    }
  }
}
