package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Pins open limits of houses that have their own receivers. */
@Tag("faults")
@Tag("known-limit")
class HouseLimitsIT extends TwoHouses {
  @Test
  void aHeldHousesNewSaleIsStillToldThatThereIsNoQuorum() throws Exception {
    settleWith(north, norths);
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    Run.discardCluster(dir);
    Files.move(folder.dataDir("ledger-1"), temp.resolve("lost"));
    gavel("restore", backup, "--dir", dir).succeeded();
    gavel("up", "--dir", dir, "--detach").succeeded();
    open(south, "s", 1);

    var answer =
        north.api().sendJson("PUT", "/v1/sales/n", Map.of("title", "T", "currency", "GBP"));

    // A slow gateway blames itself. Neither says "recovering".
    assertThat(answer.body().get("code").asString()).isIn("no_quorum", "overloaded");
    gavel("vouch", "--dir", dir, "--incomplete-house-bookings=north").succeeded();
    open(north, "n", 1);
  }

  @Test
  void aFirstChargeOnANodeWithNoHandOverStillWaitsForTheClustersReceiver() throws Exception {
    Run.discardCluster(dir);
    dir = temp.resolve("wide");
    Path options = Files.writeString(temp.resolve("options"), "--ledgers=2\n--replicas=1\n");
    folder = Run.smallCluster(dir, "@" + options);
    north = admin("north");
    settleWith(north, norths);
    open(north, "n", 1);
    withdraw(north, "n", 1);
    await(() -> isSettled("1"));
    LocalCluster.stop(folder, "accounts");
    String sale = "n";
    for (int i = 0; nodeOf(sale).equals(nodeOf("n")); i++) {
      sale = "n" + i;
      open(north, sale, 1);
    }

    withdraw(north, sale, 1);

    await(() -> lotsOf(norths).size() == 2 || failure("/v1/house").contains("must first book"));
    assertThat(lotsOf(norths)).hasSize(1);
  }

  private String nodeOf(String sale) throws InterruptedException {
    return north.get("/v1/sales/" + sale + "/owner").body().get("node").asString();
  }
}
