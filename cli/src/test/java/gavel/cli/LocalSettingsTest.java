package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class LocalSettingsTest {
  private ClusterFolder folder;

  @BeforeEach
  void nameAFolder(@TempDir Path temp) {
    folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", temp.toString());
  }

  @Test
  void gatewaysKnowEachOtherWithoutTheDemo() throws IOException {
    ClusterFile cluster =
        CommandLine.populateCommand(new ClusterPlan(), "--no-demo").applyTo(folder, null);

    NodeConfig.write(folder, cluster, cluster.node("gateway-1"));

    assertThat(Files.readString(folder.configFile("gateway-1")))
        .contains(cluster.gateways().getLast(), "--no-balancer")
        .doesNotContain("--demo");
  }

  @Test
  void oneLedgerKeepsOneReplica() {
    var plan = CommandLine.populateCommand(new ClusterPlan(), "--ledgers=1");

    assertThat(plan.applyTo(folder, null).replicas()).isEqualTo(1);
  }

  @Test
  void eachUserHasTheirOwnWitness() {
    Path own = folder.witnessDir("ledger-1");
    String user = System.setProperty("user.name", "another");
    try {
      assertThat(folder.witnessDir("ledger-1").getParent()).isNotEqualTo(own.getParent());
    } finally {
      System.setProperty("user.name", user);
    }
  }
}
