package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Pins open limits of houses that have their own receivers. */
@Tag("faults")
@Tag("known-limit")
class HouseLimitsIT extends TwoHouses {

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
