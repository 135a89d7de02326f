package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three ledgers is down, and another's machine reboots. */
@Tag("faults")
class RebootIT {
  private static final String SALE = "/v1/sales/spring";
  private static final Map<String, Object> LOT =
      Map.of("title", "Vase", "opening", 1000, "ends_at", "2099-01-01T00:00:00.000Z");

  @TempDir Path temp;

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(temp.resolve("cluster"));
  }

  @Test
  void salesGoOnWithNoOperator() throws Exception {
    Path dir = temp.resolve("cluster");
    ClusterFolder folder = Run.smallCluster(dir, "--ledgers=3");
    var staff = new PatientApi(folder.read().gateways().getFirst(), folder.read().staffToken());
    assertThat(staff.sendJson("PUT", SALE, Map.of("title", "Spring", "currency", "GBP")).ok())
        .isTrue();
    LocalCluster.stop(folder, "ledger-3");
    Path options =
        Files.write(
            temp.resolve("ledger.conf"),
            List.of(
                "--name ledger-2",
                "--listen " + folder.read().node("ledger-2").address(),
                "--secrets " + dir.resolve("secrets")));
    assertThat(Poll.until(Duration.ofMinutes(2), () -> isLoggedAsAbsent(dir))).isTrue();

    gavel("leave", "@" + options).succeeded();
    LocalCluster.stop(folder, "ledger-2");
    try (var witnesses = Files.walk(folder.witnessDir("ledger-2"))) {
      for (Path witness : witnesses.filter(Files::isRegularFile).toList()) {
        Files.delete(witness);
      }
    }
    gavel("start", "ledger-2", "--dir", dir).succeeded();

    var saved = staff.sendJson("PUT", SALE + "/lots/1", LOT);
    assertThat(saved.ok()).as("%s", saved).isTrue();
    assertThat(staff.get(SALE).body().get("paused").asBoolean()).isFalse();
  }

  private static boolean isLoggedAsAbsent(Path dir) throws InterruptedException {
    try {
      return gavel("status", "--dir", dir).out().contains("ledger-3 is logged as absent");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
