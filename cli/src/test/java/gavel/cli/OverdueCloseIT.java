package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator is told of a lot that has not closed. */
@Tag("faults")
class OverdueCloseIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String AWAITED = "sale s awaits ";

  @TempDir Path dir;

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(dir);
  }

  @Test
  void theStatusAndTheLogNameTheSaleUntilAGatewayReturns() throws Exception {
    ClusterFolder folder = Run.smallCluster(dir, "--ledgers=1");
    ClusterFile cluster = folder.read();
    var staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
    var increments = List.of(Map.of("from", 0, "step", 1));
    var sale = Map.of("title", "A sale", "currency", "GBP", "increments", increments);
    assertThat(staff.sendJson("PUT", "/v1/sales/s", sale).ok()).isTrue();
    // The lot that is open when the gateway stops, however slow this machine is, is the overdue
    // one.
    for (int lot = 0; lot < 5; lot++) {
      String end = Instant.now().plusSeconds(5L << lot).toString();
      staff.sendJson(
          "PUT", "/v1/sales/s/lots/" + lot, Map.of("title", "Vase", "opening", 1, "ends_at", end));
    }
    LocalCluster.stop(folder, "gateway-1");

    assertThat(Poll.until(PATIENCE, () -> status().contains("overdue close: " + AWAITED))).isTrue();
    assertThat(status("--json")).containsPattern("\"overdue_close\" ?: ?\"" + AWAITED);
    assertThat(Poll.until(PATIENCE, () -> OverdueCloses.loggedIn(dir).contains(AWAITED))).isTrue();

    gavel("up", "--dir", dir, "--detach").succeeded();
    assertThat(Poll.until(PATIENCE, () -> !status().contains("overdue close"))).isTrue();
  }

  private String status(Object... more) throws InterruptedException {
    try {
      return gavel(Stream.concat(Stream.of("status", "--dir", dir), Stream.of(more)).toArray())
          .out();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
