package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Revocations on real processes. */
@Tag("faults")
class RevocationIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path temp;
  private Path dir;
  private ClusterFolder folder;
  private ClusterFile cluster;

  @BeforeEach
  void up() throws Exception {
    dir = temp.resolve("cluster");
    folder = Run.smallCluster(dir, "--ledgers=1");
    cluster = folder.read();
  }

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(dir);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreRevivesNoTokenAndTheReceiverHearsNewRevocations(boolean receiverRuns)
      throws Exception {
    String inBackup = revokedToken("ann");
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    String lost = revokedToken("bob");
    awaitRefusal(lost);
    String newHouses = adminOf("newcomer");

    LocalCluster.stop(folder, "gateway-1");
    LocalCluster.stop(folder, "ledger-1");
    if (!receiverRuns) {
      LocalCluster.stop(folder, "accounts");
    }
    Files.move(folder.dataDir("ledger-1"), temp.resolve("lost"));
    String said = gavel("restore", backup, "--dir", dir).succeeded();
    gavel("up", "--dir", dir, "--detach").succeeded();
    cluster = folder.read();

    for (String token : List.of(lost, inBackup, newHouses, revokedToken("cy"))) {
      awaitRefusal(token);
    }
    assertThat(said).contains("is void", "gavel token");
    assertThat(new PatientApi(cluster.accounts(), adminOf("newcomer")).get("/v1/balances?sale=s"))
        .matches(ApiClient.Answer::ok);
  }

  @Test
  void revokingEveryoneHoldsAtTheReceiverTooAndInNoOtherHouse() throws Exception {
    String thief = adminOf("north");
    String colleague = adminOf("north");
    var robbed = new PatientApi(cluster.gateways().getFirst(), thief);
    assertThat(robbed.sendJson("POST", "/v1/revocations", Map.of("everyone", true)).ok()).isTrue();
    awaitRefusal(thief);
    awaitRefusal(colleague);
    for (String token : List.of(adminOf("north"), cluster.staffToken())) {
      assertThat(new PatientApi(cluster.gateways().getFirst(), token).get("/v1/me").ok()).isTrue();
    }
  }

  @Test
  void revokingEveryoneKeepsABiddersRevocationUnlessAskedToForgetIt() throws Exception {
    for (boolean forget : new boolean[] {false, true}) {
      var admin = new PatientApi(cluster.gateways().getFirst(), adminOf("west-" + forget));
      assertThat(admin.sendJson("POST", "/v1/revocations", Map.of("bidder", "ann")).ok()).isTrue();
      var everyone = Map.of("everyone", true, "forget_bidders", forget);
      assertThat(admin.sendJson("POST", "/v1/revocations", everyone).ok()).isTrue();

      var next = new PatientApi(cluster.gateways().getFirst(), adminOf("west-" + forget));
      assertThat(next.get("/v1/revocations").body().get("revocations")).hasSize(forget ? 1 : 2);
    }
  }

  @Test
  void aKeyThatKeptRevokedBiddersCannotForgetThem() throws Exception {
    String gateway = cluster.gateways().getFirst();
    for (boolean forget : new boolean[] {false, true}) {
      var admin = new ApiClient(gateway, adminOf("east")).keyed("everyone");
      var everyone = Map.of("everyone", true, "forget_bidders", forget);
      var answer =
          PatientApi.first(
              () -> admin.sendJson("POST", "/v1/revocations", everyone), it -> it.status() < 500);
      assertThat(answer.status()).isEqualTo(forget ? 422 : 200);
    }
  }

  private String adminOf(String house) throws Exception {
    return gavel("token", "dee", "--role=admin", "--house", house, "--dir", dir)
        .succeeded()
        .strip();
  }

  @Test
  void aReceiverThatIsToldOfNoLedgerHearsThemToo() throws Exception {
    String token = revokedToken("ann");
    LocalCluster.stop(folder, "accounts");
    Process receiver = receiverWithNoLedgerOption();
    try {
      awaitRefusal(token);
      receiver.destroyForcibly().waitFor();
      LocalCluster.stop(folder, "ledger-1");
      receiver = receiverWithNoLedgerOption();

      var books = new ApiClient(cluster.accounts(), token);
      assertThat(Poll.until(PATIENCE, () -> books.get("/healthz").ok())).isTrue();
      assertThat(books.get("/v1/balances?sale=s").ok()).as("with no ledger up").isFalse();
      gavel("start", "ledger-1", "--dir", dir).succeeded();
      awaitRefusal(token);
    } finally {
      receiver.destroyForcibly().waitFor();
    }
  }

  private Process receiverWithNoLedgerOption() throws Exception {
    return Run.command(
            Run.GAVEL,
            "accounts",
            "--listen=" + cluster.node("accounts").address(),
            "--data=" + folder.dataDir("accounts"),
            "--secrets=" + folder.secretsFile())
        .redirectErrorStream(true)
        .redirectOutput(temp.resolve("receiver.log").toFile())
        .start();
  }

  private String revokedToken(String name) throws Exception {
    var staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
    var issued = staff.sendJson("POST", "/v1/tokens", Map.of("staff", name, "role", "viewer"));
    assertThat(staff.sendJson("POST", "/v1/revocations", Map.of("staff", name)).ok()).isTrue();
    return issued.body().get("token").asString();
  }

  private void awaitRefusal(String token) throws Exception {
    var books = new ApiClient(cluster.accounts(), token);
    assertThat(Poll.until(PATIENCE, () -> books.get("/v1/balances?sale=s").status() == 401))
        .as("the receiver refuses it")
        .isTrue();
    var gateway = new ApiClient(cluster.gateways().getFirst(), token);
    assertThat(Poll.until(PATIENCE, () -> gateway.get("/v1/me").status() == 401))
        .as("the gateway refuses it")
        .isTrue();
  }
}
