package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.ClusterFile.Node;
import gavel.cli.ClusterFile.Role;
import gavel.cli.operator.Ledgers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Two cells of real processes, each with one ledger node and one gateway. */
@Tag("faults")
class CellsIT {
  @TempDir Path dir;

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(dir);
  }

  private PatientApi upWithALot() throws Exception {
    gavel(
            "up",
            "--dir",
            dir,
            "--port",
            FreePorts.range(),
            "--cells=2",
            "--ledgers=2",
            "--replicas=1",
            "--gateways=2",
            "--no-demo",
            "--detach")
        .succeeded();
    ClusterFile cluster =
        CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString()).read();
    var staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
    staff.sendJson(
        "PUT", "/v1/sales/s", Map.of("title", "S", "currency", "GBP", "registration", "open"));
    String endsAt = Instant.now().plusSeconds(3600).toString();
    // Saving a lot is dated as a bid is, so it would make another cell's gateway a guest.
    String cell = staff.get("/v1/sales/s/owner").body().path("cell").asString();
    String home = in(cluster.nodes(Role.GATEWAY), cell, true).url();
    new PatientApi(home, cluster.staffToken())
        .sendJson(
            "PUT",
            "/v1/sales/s/lots/1",
            Map.of("title", "Vase", "opening", 100, "ends_at", endsAt.replaceFirst("\\..*", "Z")));
    return staff;
  }

  @Test
  void clientsAreSteeredHomeAndABidderWhoStraysMakesAGuest() throws Exception {
    var staff = upWithALot();
    ClusterFile cluster =
        CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString()).read();
    String cell = staff.get("/v1/sales/s/owner").body().path("cell").asString();
    Node home = in(cluster.nodes(Role.GATEWAY), cell, true);
    Node other = in(cluster.nodes(Role.GATEWAY), cell, false);

    var visitor = new ApiClient(other.url(), "");
    PatientApi.first(
        () -> visitor.get("/v1/gateways?sale=s").body().path("gateways").toString(),
        ("[\"" + home.url() + "\"]")::equals);

    String metrics =
        "http://" + in(cluster.nodes(Role.LEDGER), cell, true).monitorAddress() + "/metrics";
    assertThat(hasGuests(metrics)).isFalse();
    String token = gavel("token", "ann", "--role=bidder", "--dir", dir).succeeded().strip();
    var ann = new PatientApi(other.url(), token);
    assertThat(ann.get("/v1/sales/s/lots/1").ok()).isTrue();
    PatientApi.first(() -> hasGuests(metrics), has -> has);
    assertThat(ann.sendJson("POST", "/v1/sales/s/lots/1/bids", Map.of("amount", 100)).status())
        .isEqualTo(201);

    Node away = in(cluster.nodes(Role.LEDGER), cell, false);
    LocalCluster.stop(
        CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString()), away.name());
    assertThat(gavel("status", "--check", "--cell", cell, "--dir", dir).succeeded())
        .contains(cell)
        .doesNotContain(away.name());
    assertThat(gavel("status", "--check", "--dir", dir).status()).isEqualTo(1);
  }

  @Test
  void aLostCellComesBackFromTheArchive() throws Exception {
    var staff = upWithALot();
    var folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
    // A settlement shows that the archive has the sale.
    String endsAt = staff.get("/v1/sales/s/lots/1").body().path("ends_at").asString();
    staff.sendJson(
        "PUT", "/v1/sales/s/lots/2", Map.of("title", "Jug", "opening", 1, "ends_at", endsAt));
    staff.sendJson("POST", "/v1/sales/s/lots/2/withdraw", Map.of("reason", "broken"));
    Poll.Condition settled =
        () ->
            staff
                .get("/v1/sales/s/lots/2/settlement")
                .body()
                .path("status")
                .asString()
                .equals("settled");
    assertThat(Poll.until(Duration.ofMinutes(1), settled)).isTrue();
    String cell = staff.get("/v1/sales/s/owner").body().path("cell").asString();
    String lost = in(folder.read().nodes(Role.LEDGER), cell, true).name();
    LocalCluster.stop(folder, lost);
    Files.move(folder.dataDir(lost), dir.resolve("lost"));
    assertThat(gavel("vouch", "--lost-cell", cell, "--dir", dir).status()).isEqualTo(1);

    gavel("start", lost, "--dir", dir).succeeded();
    Poll.Condition answers =
        () -> {
          try (Ledgers ledgers = Ledgers.of(folder)) {
            return ledgers.survey().statuses().containsKey(lost);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    assertThat(Poll.until(Duration.ofMinutes(1), answers)).isTrue();
    assertThat(gavel("vouch", "--lost-cell", cell, "--dir", dir).succeeded())
        .contains("is archived up to", ": s (", "no bookings are needed");
    assertThat(staff.get("/v1/sales/s/lots/2").body().path("status").asString())
        .isEqualTo("withdrawn");
    assertThat(staff.sendJson("POST", "/v1/sales/s/resume", Map.of()).ok()).isTrue();
  }

  private static Node in(List<Node> nodes, String cell, boolean same) {
    return nodes.stream().filter(node -> cell.equals(node.cell()) == same).findAny().orElseThrow();
  }

  private static boolean hasGuests(String metrics) {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.sendAsync(
              HttpRequest.newBuilder(URI.create(metrics)).build(), BodyHandlers.ofString())
          .join()
          .body()
          .lines()
          .anyMatch(line -> line.matches("gavel_shard_guest_leases\\S+ [1-9].*"));
    }
  }
}
