package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.operator.LedgerMetrics;
import gavel.cli.operator.LedgerMonitor;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.SickGateway;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** What the files in deploy/ rely on, in a cluster that has no temporary folder. */
class DeploymentIT {
  @AutoClose private static final HttpClient HTTP = HttpClient.newHttpClient();
  @TempDir private static Path dir;
  private static int first;

  @BeforeAll
  static void start() throws Exception {
    first = FreePorts.range();
    ProcessBuilder up =
        Run.command(
            Run.GAVEL,
            "up",
            "--detach",
            "--dir",
            dir,
            "--port",
            first,
            "--ledgers=1",
            "--replicas=1",
            "--gateways=1",
            "--broadcasters=1");
    up.environment()
        .put("GAVEL_JAVA_OPTS", "-Djava.io.tmpdir=" + Files.createFile(dir.resolve("no-folder")));
    Run.of(up).succeeded();
  }

  @AfterAll
  static void stop() throws Exception {
    Run.discardCluster(dir);
  }

  private static int broadcasterPort() {
    return Ports.of(first, ClusterFile.Role.BROADCASTER, 1);
  }

  @Test
  void theStatusCountsTheBroadcasters() throws Exception {
    Poll.until(Duration.ofMinutes(2), () -> status().contains("Broadcasters: 1 in use"));
    assertThat(status())
        .contains("Broadcasters: 1 in use")
        .containsPattern("broadcaster-1 +broadcaster");
  }

  private static String status() {
    try {
      return Run.gavel("status", "--dir", dir).succeeded();
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void everyMetricThatAnAlertOrTheDashboardNamesIsServed() throws Exception {
    Set<String> unseen = new TreeSet<>();
    for (String file : List.of("alerts.yml", "dashboard.json")) {
      unseen.addAll(matches("gavel_\\w+", Files.readString(Path.of("../deploy/monitoring", file))));
    }
    assertThat(unseen).contains("gavel_ledger_sync_seconds_bucket");

    // A healthy cluster has none, so the next test covers it.
    unseen.remove("gavel_shard_sick_gateway");
    Poll.until(
        Duration.ofMinutes(2),
        () -> {
          unseen.removeAll(
              matches(
                  "(?m)^gavel_\\w+",
                  scrape(first) + scrape(broadcasterPort()) + scrape(ledgerPort())));
          return unseen.isEmpty();
        });
    assertThat(unseen).isEmpty();
  }

  @Test
  void aSickGatewayAndLateClosesAreServedWithTheLabelsThatAlertsUse() throws Exception {
    var shard =
        ReplicaStatus.newBuilder()
            .setShard(7)
            .setOwner(true)
            .setLateCloses(2)
            .setCloseOverdueMs(1500);
    shard.addSickGateways(SickGateway.newBuilder().setGateway("g").setSymptom("silent"));
    var sample = new LedgerMonitor.Sample(NodeStatus.newBuilder().addReplicas(shard).build(), true);
    var address = Addresses.parse("127.0.0.1:" + (first + 1));

    try (var _ =
        new LedgerMonitor(
            address,
            null,
            null,
            new LedgerMetrics(dir),
            () -> CompletableFuture.completedFuture(sample))) {
      assertThat(scrape(address.getPort()))
          .contains(
              "gavel_shard_sick_gateway{gateway=\"g\",shard=\"7\",",
              "gavel_shard_late_closes_total{shard=\"7\"} 2.0",
              "gavel_shard_close_overdue_ms{shard=\"7\"} 1500.0");
    }
  }

  @Test
  void aRefusalIsCountedOnceUnderItsCode() throws Exception {
    String token = Run.gavel("token", "ann", "--role=bidder", "--dir", dir).succeeded().strip();
    var ann = new PatientApi("http://127.0.0.1:" + first, token);
    double before = refusals("no_such_sale");

    ann.sendJson("POST", "/v1/sales/none/lots/1/bids", Map.of("amount", 100));
    ann.get("/v1/sales/none");

    assertThat(refusals("no_such_sale") - before).isEqualTo(2);
  }

  /** Netty would go on with slower sockets, and say nothing. */
  @Test
  void theNativeLibrariesComeFromTheInstallation() throws IOException {
    var folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
    Object pid = folder.read().nodes(ClusterFile.Role.LEDGER).getFirst().pid();
    assertThat(Files.readString(Path.of("/proc/" + pid + "/maps")))
        .contains(
            "lib/native/librocksdbjni",
            "lib/native/META-INF/native/libnetty_transport_native_epoll");
  }

  private static double refusals(String code) throws InterruptedException {
    return matches("(?<=refusals_total\\{code=\"" + code + "\"} ).*", scrape(first)).stream()
        .mapToDouble(Double::parseDouble)
        .sum();
  }

  private static int ledgerPort() {
    return Ports.monitoring(Ports.of(first, ClusterFile.Role.LEDGER, 1));
  }

  private static String scrape(int port) throws InterruptedException {
    URI uri = URI.create("http://127.0.0.1:" + port + "/metrics");
    return PatientApi.send(HTTP, HttpRequest.newBuilder(uri).build()).body();
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(MatchResult::group).toList();
  }
}
