package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** {@code gavel up} and {@code gavel restart} on a cluster that has been used. */
class EverydayCommandsIT {
  private static final String LIVE = "/v1/sales/demo-live/lots";

  @TempDir Path dir;
  private ClusterFolder folder;

  @BeforeEach
  void up() throws Exception {
    gavel("up", "--dir", dir, "--port", FreePorts.range(), "--ledgers", 1, "--detach").succeeded();
    folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
  }

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(dir);
  }

  @Test
  void upKeepsALotThatStaffAddedToTheDemoAndReplacesARevokedToken() throws Exception {
    int last = staff().get(LIVE).body().get("lots").size();
    String added = LIVE + "/" + (last + 1);
    assertThat(staff().sendJson("PUT", added, Map.of("title", "My clock", "opening", 500)))
        .matches(ApiClient.Answer::ok);
    long version = staff().get(LIVE + "/" + last).body().get("version").asLong();
    assertThat(
            staff().sendJson("POST", LIVE + "/" + last + "/withdraw", Map.of("version", version)))
        .matches(ApiClient.Answer::ok);
    String revoked = folder.read().staffToken();
    String admin = gavel("token", "ann", "--role", "admin", "--dir", dir).succeeded().strip();
    var other = new PatientApi(folder.read().gateways().getFirst(), admin);
    assertThat(other.sendJson("POST", "/v1/revocations", Map.of("staff", "staff")))
        .matches(ApiClient.Answer::ok);
    Run.discardCluster(dir);

    gavel("up", "--dir", dir, "--detach").succeeded();

    assertThat(folder.read().staffToken()).isNotEqualTo(revoked);
    assertThat(staff().get(added + "/entry").body().get("title").asString()).isEqualTo("My clock");
  }

  @Test
  void restartBringsADeadGatewayBackBeforeItStopsTheOther() throws Exception {
    LocalCluster.stop(folder, "gateway-2");

    assertThat(gavel("restart", "--dir", dir).succeeded())
        .containsSubsequence("accounts", "ledger-1", "gateway-2", "gateway-1");
  }

  private PatientApi staff() throws Exception {
    return new PatientApi(folder.read().gateways().getFirst(), folder.read().staffToken());
  }
}
