package gavel.cli.operator;

import gavel.cli.ClusterFile;
import gavel.cli.CommandFailure;
import gavel.directory.Shards;
import gavel.ledger.replication.AbsenceLogger;
import gavel.ledger.settlement.BooksWatch;
import gavel.ports.CellNames;
import gavel.ports.Release;
import gavel.protocol.directory.ClusterStatus;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.ShardRecord;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "status",
    description = "Shows nodes, shards, owners, tokens and lag. Works without a quorum.",
    footerHeading = "%nIn the JSON:%n",
    footer = {
      "  serving        Every shard has an owner.",
      "  healthy        Every shard also has replicas_wanted replicas, current and",
      "                 not moving. No recovery is unfinished, no bookings are lost,",
      "                 and neither the clocks nor the archive are in trouble.",
      "  caught_up      In each of its shards, this ledger is proven, and within 32",
      "                 log entries of the owner that it follows.",
      "  waiting        Why this node waits after a start.",
      "  waits          What each replica has awaited for a second or more.",
      "  waits_for      The silent members that this shard waits for.",
      "  vouch          The command that ends those waits, if their disks are gone.",
      "  home           The regions to which this shard's sales keep it.",
      "  absent         Members that this shard can do without after a reboot.",
      "  sick_gateways  Gateways that hold up this shard's closes, or have lost its",
      "                 lease. They do not affect 'healthy'.",
      "  broadcasters   Their pool, and those that get no pages. Nor do they.",
      "  overdue_close  What a close awaits that is 5 s late. Nor does that.",
      "  over_share     Houses whose saves are refused, as this ledger's disk is",
      "                 filling. Nor do they.",
      "  notes_trouble  Why this ledger cannot write its notes. Nor does that."
    })
public final class StatusCommand implements Callable<Integer> {
  private static final Status UNKNOWN =
      new Status(
          null, false, false, 0, "", 0, List.of(), List.of(), List.of(), List.of(), List.of(), null,
          null, null);

  @Spec CommandSpec spec;
  @Mixin TargetCluster target;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Option(names = "--check", description = "Exit with status 1 unless the cluster is healthy.")
  boolean check;

  @Option(
      names = "--cell",
      paramLabel = "NAME",
      description = "Show and judge only this cell's nodes and shards, and those that have none.")
  @Nullable String onlyCell;

  record Node(
      String name,
      ClusterFile.Role role,
      String address,
      String region,
      String zone,
      String cell,
      boolean up,
      boolean caughtUp,
      boolean draining,
      int replicas,
      int owned,
      @Nullable String waiting,
      List<String> overShare,
      @Nullable String notesTrouble) {}

  record Shard(
      int shard,
      String cell,
      List<String> home,
      @Nullable String owner,
      long fencingToken,
      long lag,
      List<String> replicas,
      List<String> movingTo,
      List<String> behind,
      List<String> copyingPastSales,
      List<String> waitsFor,
      List<String> absent,
      int sales,
      long openLots,
      long unsettledLots,
      boolean awaitsBookings,
      List<String> heldHouses,
      @Nullable String settlementTrouble,
      @Nullable String clockTrouble,
      @Nullable String overdueClose,
      boolean booksLost,
      List<HeldCharges> heldCharges,
      List<SickGateway> sickGateways) {}

  record SickGateway(String gateway, String symptom, boolean holdsCloses) {}

  record Status(
      @Nullable String clusterId,
      boolean serving,
      boolean healthy,
      int replicasWanted,
      String preferredZone,
      int format,
      List<String> notUpgraded,
      List<String> staleDirectory,
      List<Node> nodes,
      List<Shard> shards,
      List<WaitView> waits,
      @Nullable ArchiveView archive,
      @Nullable PoolView broadcasters,
      @Nullable String vouch) {}

  @Override
  public Integer call() throws IOException {
    Status status = UNKNOWN;
    try {
      status = gather();
    } finally {
      // With no input at all, jq 1.6 lets '-e .healthy' pass.
      if (json) {
        spec.commandLine().getOut().println(asJson(status));
      }
    }
    if (!json) {
      print(status, spec.commandLine().getOut());
    }
    return check && !status.healthy ? 1 : 0;
  }

  private Status gather() throws IOException {
    List<ClusterFile.Node> local = target.localNodes();
    try (Ledgers ledgers = target.connect()) {
      var others = CompletableFuture.supplyAsync(() -> probe(local));
      Survey survey = ledgers.survey();
      if (local.isEmpty() && survey.statuses().isEmpty()) {
        throw new CommandFailure("no ledger node answered; check the addresses and the secrets");
      }
      List<Node> nodes = new ArrayList<>();
      survey.cluster().getNodesList().forEach(view -> nodes.add(ledger(view, survey)));
      for (ClusterFile.Node node : local) {
        if (node.role() == ClusterFile.Role.LEDGER && survey.node(node.name()).isEmpty()) {
          nodes.add(plain(node, false, false));
        }
      }
      nodes.addAll(others.join());
      String cell = Objects.requireNonNullElse(onlyCell, "");
      if (onlyCell != null && nodes.stream().noneMatch(node -> node.cell.equals(cell))) {
        throw new CommandFailure("no node is in a cell named '" + cell + "'");
      }
      nodes.removeIf(node -> !CellNames.meet(cell, node.cell));
      List<Shard> shards = survey.shardsIn(cell).map(view -> shard(view, survey)).toList();
      ArchiveView archive = ArchiveView.of(survey);
      return new Status(
          survey.clusterId().orElse(null),
          survey.serving(cell),
          survey.healthy(cell)
              && (archive == null || archive.troubles().isEmpty())
              && shards.stream().noneMatch(s -> s.booksLost || s.clockTrouble != null),
          survey.replicasWanted(),
          survey.ownerZone(),
          survey.format(),
          survey.notUpgraded(),
          survey.staleCopies(cell),
          nodes,
          shards,
          WaitView.of(
              survey.statuses().values(),
              shards.stream().map(Shard::shard).collect(Collectors.toSet())),
          archive,
          PoolView.of(ledgers, survey),
          survey.vouchForAwaited(local.isEmpty()).map(target::command).orElse(null));
    }
  }

  private static String asJson(Status status) {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .build()
        .writeValueAsString(status);
  }

  /** Gateways and the accounts receiver are up if they answer, and caught up if they are ready. */
  static List<Node> probe(List<ClusterFile.Node> local) {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      List<CompletableFuture<Node>> probes = new ArrayList<>();
      for (ClusterFile.Node node : local) {
        if (node.role() != ClusterFile.Role.LEDGER) {
          HttpRequest request =
              HttpRequest.newBuilder(URI.create("http://" + node.address() + "/readyz"))
                  .timeout(Duration.ofSeconds(3))
                  .build();
          probes.add(
              http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                  .thenApply(response -> plain(node, true, response.statusCode() == 200))
                  .exceptionally(_ -> plain(node, false, false)));
        }
      }
      return probes.stream().map(CompletableFuture::join).toList();
    }
  }

  private static Node plain(ClusterFile.Node node, boolean up, boolean ready) {
    String cell = Objects.requireNonNullElse(node.cell(), "");
    return new Node(
        node.name(),
        node.role(),
        node.address(),
        "",
        "",
        cell,
        up,
        ready,
        false,
        0,
        0,
        null,
        List.of(),
        null);
  }

  private static Node ledger(ClusterStatus.NodeView view, Survey survey) {
    NodeRecord node = view.getNode();
    return new Node(
        node.getName(),
        ClusterFile.Role.LEDGER,
        node.getAddress(),
        node.getRegion(),
        node.getZone(),
        node.getCell(),
        view.getUp(),
        view.getCaughtUp(),
        node.getDraining(),
        view.getReplicas(),
        view.getOwned(),
        survey.waiting(node.getName()).orElse(null),
        survey.housesOverShare(node.getName()),
        survey.notesTrouble(node.getName()).orElse(null));
  }

  private static Shard shard(ClusterStatus.ShardView view, Survey survey) {
    ShardRecord record = view.getRecord();
    return new Shard(
        record.getShard(),
        record.getCell(),
        record.getHomeList(),
        view.getOwner().isEmpty() ? null : view.getOwner(),
        view.getFencingToken(),
        view.getLag(),
        record.getVotersCount() == 0 ? record.getWantedList() : record.getVotersList(),
        Shards.moving(record) ? record.getWantedList() : List.of(),
        view.getBehindList(),
        view.getLackingPacksList(),
        survey.awaitedMembers(record.getShard()),
        survey.absentMembers(record.getShard()),
        Shards.salesIn(record),
        view.getOpenLots(),
        view.getUnsettledLots(),
        view.getAwaitsBooks(),
        view.getHeldHousesList(),
        view.getSettlementTrouble().isEmpty() ? null : view.getSettlementTrouble(),
        view.getClockTrouble().isEmpty() ? null : view.getClockTrouble(),
        view.getOverdueClose().isEmpty() ? null : view.getOverdueClose(),
        view.getSettlementTrouble().startsWith(BooksWatch.LOST),
        view.getDisputesList().stream().map(HeldCharges::of).toList(),
        view.getSickGatewaysList().stream()
            .map(
                each ->
                    new SickGateway(each.getGateway(), each.getSymptom(), each.getHoldsCloses()))
            .toList());
  }

  private static void printSickGateways(Status status, PrintWriter out) {
    Map<SickGateway, List<Integer>> shards = new LinkedHashMap<>();
    for (Shard shard : status.shards) {
      shard.sickGateways.forEach(
          sick -> shards.computeIfAbsent(sick, _ -> new ArrayList<>()).add(shard.shard));
    }
    shards.forEach(
        (sick, where) ->
            out.printf(
                "Gateway %s is %s, and %s in shards %s.%n",
                sick.gateway,
                sick.symptom,
                sick.holdsCloses ? "holds up closes" : "has lost its lease",
                where));
  }

  static void print(Status status, PrintWriter out) {
    if (status.clusterId != null) {
      out.printf("Cluster %s%n%n", status.clusterId);
    }
    if (!status.preferredZone.isEmpty()) {
      out.printf("Zone %s is preferred for owners.%n%n", status.preferredZone);
    }
    table(
        out,
        "NODE ROLE ADDRESS REGION ZONE CELL STATE REPLICAS OWNS",
        status.nodes,
        n ->
            List.of(
                n.name,
                n.role,
                n.address,
                n.region,
                n.zone,
                n.cell,
                state(n),
                n.replicas,
                n.owned));
    if (!status.shards.isEmpty()) {
      out.println();
      table(
          out,
          "SHARD CELL HOME OWNER TOKEN LAG SALES OPEN UNSETTLED REPLICAS",
          status.shards,
          s ->
              List.of(
                  s.shard == Shards.DIRECTORY ? "directory" : s.shard,
                  s.cell,
                  String.join(",", s.home),
                  s.owner == null ? "NONE" : s.owner,
                  s.fencingToken,
                  s.lag,
                  s.sales,
                  s.openLots,
                  s.unsettledLots,
                  members(s)));
    }
    out.println();
    if (status.broadcasters != null) {
      status.broadcasters.print(out);
    }
    printSickGateways(status, out);
    for (Shard shard : status.shards) {
      if (shard.settlementTrouble != null) {
        out.printf("Shard %d is not settling: %s.%n", shard.shard, shard.settlementTrouble);
      }
      if (shard.clockTrouble != null) {
        out.printf("Shard %d closes no timed lot: %s.%n", shard.shard, shard.clockTrouble);
      }
      if (shard.overdueClose != null) {
        out.printf("Shard %d has an overdue close: %s.%n", shard.shard, shard.overdueClose);
      }
    }
    HeldCharges.print(status.shards.stream().flatMap(s -> s.heldCharges.stream()).toList(), out);
    if (!status.shards.isEmpty()) {
      ArchiveView.print(status.archive, out);
    }
    for (Node node : status.nodes) {
      if (!node.overShare.isEmpty()) {
        out.printf(
            "These houses have had their share of the disk on %s: %s.%n",
            node.name, String.join(", ", node.overShare));
      }
      if (node.notesTrouble != null) {
        out.printf(
            "%s is UNGUARDED against an old or empty disk: %s. Give it a --notes folder that it can write.%n",
            node.name, node.notesTrouble);
      }
    }
    printAway(status, out);
    printWaits(status, out);
    printAbsences(status, out);
    printUpgrade(status, out);
    out.println(verdict(status));
  }

  private static void printAway(Status status, PrintWriter out) {
    for (Shard shard : status.shards) {
      List<String> away =
          status.nodes.stream()
              .filter(
                  node -> shard.replicas.contains(node.name) && !shard.home.contains(node.region))
              .map(Node::name)
              .toList();
      if (!shard.home.isEmpty() && !away.isEmpty()) {
        out.printf(
            "Shard %d lies OUTSIDE ITS HOME on %s. It moves once there are enough ledgers with --region %s.%n",
            shard.shard, String.join(", ", away), String.join(" or ", shard.home));
      }
    }
  }

  private static void printWaits(Status status, PrintWriter out) {
    WaitView.print(status.waits, out);
    Map<String, List<String>> nodesByReason = new TreeMap<>();
    for (Node node : status.nodes) {
      if (node.waiting != null) {
        nodesByReason.computeIfAbsent(node.waiting, _ -> new ArrayList<>()).add(node.name);
      }
    }
    nodesByReason.forEach(
        (why, nodes) -> out.printf("On %s: %s.%n", String.join(", ", nodes), why));
    long ledgers =
        status.nodes.stream().filter(n -> n.role == ClusterFile.Role.LEDGER && !n.draining).count();
    if (ledgers < status.replicasWanted) {
      out.printf(
          "Each shard should have %d replicas, each on its own ledger node. Start %d more.%n",
          status.replicasWanted, status.replicasWanted - ledgers);
    }
    List<String> members =
        status.shards.stream().flatMap(s -> s.waitsFor.stream()).distinct().sorted().toList();
    if (!members.isEmpty()) {
      out.printf(
          "Shards wait for their replicas on %s. Start those nodes, or if their disks are gone for good, run:%n  %s%n",
          String.join(", ", members), status.vouch);
    } else if (status.vouch != null) {
      out.printf(
          "No ledger of a cell answers with its data. If its disks are gone for good, start replacements under the old names on empty folders, and run:%n  %s%n",
          status.vouch);
    }
  }

  private static void printAbsences(Status status, PrintWriter out) {
    for (Node node : status.nodes) {
      List<Shard> held =
          status.shards.stream().filter(s -> s.replicas.contains(node.name)).toList();
      boolean hangs =
          status.waits.stream().anyMatch(it -> it.node().equals(node.name) && it.isForItsDisk());
      if (!status.serving || (node.up && !hangs) || held.isEmpty()) {
        continue;
      }
      String advice;
      if (held.stream().allMatch(shard -> shard.absent.contains(node.name))) {
        advice = "is logged as absent, so shards do not wait for it after another's reboot";
      } else if (status.format < AbsenceLogger.FORMAT) {
        advice =
            "cannot be logged as absent before format 6, so reboot no other ledger until it is back";
      } else {
        advice =
            "is not logged as absent, so run 'gavel leave' on another ledger before its reboot";
      }
      out.printf("%s %s.%n", node.name, advice);
    }
  }

  private static String verdict(Status status) {
    if (!status.serving) {
      return "NOT SERVING: some shard has no owner.";
    }
    if (status.shards.stream().anyMatch(it -> it.awaitsBookings && it.heldHouses.isEmpty())) {
      return "SALES ARE HELD: a recovery is not finished. If that lasts, run 'gavel vouch' with fresh bookings.";
    }
    if (status.shards.stream().anyMatch(Shard::booksLost)) {
      return "BOOKINGS ARE LOST: start the receiver on the newest copy of its books, and run 'gavel resend', with --house if it is a house's own.";
    }
    List<String> houses =
        status.shards.stream().flatMap(it -> it.heldHouses.stream()).distinct().sorted().toList();
    if (!houses.isEmpty()) {
      return "SALES ARE HELD for %s only: run 'gavel vouch' with fresh --house-bookings."
          .formatted(String.join(", ", houses));
    }
    if (status.shards.stream().anyMatch(shard -> shard.clockTrouble != null)) {
      return "CLOCKS DISAGREE: check the time on every ledger and gateway machine.";
    }
    if (status.archive != null && !status.archive.troubles().isEmpty()) {
      return "SETTLEMENTS WAIT FOR THE ARCHIVE: bids and closes go on.";
    }
    if (!status.staleDirectory.isEmpty()) {
      return "THE DIRECTORY IS STALE on %s: new bars and revocations may not hold there."
          .formatted(String.join(", ", status.staleDirectory));
    }
    // It stays healthy, so that a rolling restart onto larger disks can go on.
    if (status.healthy && status.nodes.stream().anyMatch(node -> !node.overShare.isEmpty())) {
      return "A DISK IS FILLING: some houses' saves are refused, and their sales may pause.";
    }
    return status.healthy
        ? "Healthy: every shard has all its replicas, and they are current."
        : "Serving, but some replicas are missing, behind or moving.";
  }

  private static void printUpgrade(Status status, PrintWriter out) {
    if (!status.notUpgraded.isEmpty()) {
      out.printf("Still to be upgraded: %s.%n", String.join(", ", status.notUpgraded));
    } else if (status.serving && status.format < Release.FORMAT) {
      out.printf(
          "Format %d begins once every ledger node and a gateway run this version.%n",
          Release.FORMAT);
    }
  }

  private static String state(Node node) {
    String state = !node.up ? "DOWN" : node.caughtUp ? "up" : "catching up";
    return !node.draining ? state : state + (node.replicas == 0 ? ", drained" : ", draining");
  }

  private static String members(Shard shard) {
    return String.join(" ", shard.replicas)
        + (shard.movingTo.isEmpty() ? "" : " -> " + String.join(" ", shard.movingTo))
        + (shard.behind.isEmpty() || shard.owner == null
            ? ""
            : " (behind: " + String.join(" ", shard.behind) + ")")
        + (shard.copyingPastSales.isEmpty()
            ? ""
            : " (copying past sales: " + String.join(" ", shard.copyingPastSales) + ")");
  }

  private static <T> void table(
      PrintWriter out, String header, List<T> items, Function<T, List<Object>> cells) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of((Object[]) header.split(" ", 0)));
    items.forEach(item -> rows.add(cells.apply(item)));
    StringBuilder format = new StringBuilder();
    for (int i = 0; i < rows.getFirst().size(); i++) {
      int column = i;
      int width = rows.stream().mapToInt(r -> r.get(column).toString().length()).max().orElse(0);
      boolean isUnused =
          List.of("CELL", "REGION", "HOME").contains(rows.getFirst().get(i))
              && rows.stream().skip(1).allMatch(r -> r.get(column).equals(""));
      format.append(isUnused ? "%.0s" : "%-" + (width + 2) + "s");
    }
    rows.forEach(row -> out.println(format.toString().formatted(row.toArray()).stripTrailing()));
  }
}
