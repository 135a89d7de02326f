package gavel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.disk.Witness;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeWitnessTest {
  @TempDir Path memory;

  @Test
  void itOutlivesTheProcessAndIgnoresOtherClusters() throws IOException {
    open("/a", "host:1").write(7);
    open("/other", "host:2").write(9);
    assertThat(open("/a", "host:1").read()).isEqualTo(7);
  }

  @Test
  void itDoesNotSpeakForAFolderThatTheNodeLeftAndCameBackTo() throws IOException {
    open("/a", "host:1").write(7);
    open("/b", "host:1").write(9);
    assertThat(open("/a", "host:1").read()).isEqualTo(Witness.NONE);
  }

  @Test
  void itNamesTheNewestSyncAtAnAddressThatTheNodeLeftAndCameBackTo() throws IOException {
    open("/a", "host:1").write(7);
    open("/a", "host:2").write(9);
    assertThat(open("/a", "host:1").read()).isEqualTo(9);
  }

  @Test
  void itFollowsItsFolderToANewAddress() throws IOException {
    open("/a", "host:1").write(7);
    assertThat(open("/a", "host:2").read()).isEqualTo(7);
  }

  @Test
  void aNewAddressDoesNotReviveAFolderThatTheNodeLeft() throws IOException {
    open("/a", "host:1").write(7);
    open("/b", "host:1").write(9);
    assertThat(open("/a", "host:2").read()).isEqualTo(Witness.NONE);
    assertThat(open("/a", "host:3").read()).isEqualTo(Witness.NONE);
  }

  @Test
  void itDoesNotFollowToAnAddressWhereTheNodeHasRunInAnotherFolder() throws IOException {
    open("/a", "host:1").write(7);
    open("/b", "host:2").write(9);
    assertThat(open("/a", "host:2").read()).isEqualTo(Witness.NONE);
    assertThat(open("/a", "host:3").read()).isEqualTo(Witness.NONE);
  }

  @Test
  void aRestoreSpeaksForItsFolderOnce() throws IOException {
    String restored = memory.resolve("restored").toString();
    NodeWitness.leaveForRestored(Path.of(restored), 7);

    assertThat(open(restored, "host:1").read()).isEqualTo(7);
    assertThat(
            new NodeWitness(memory.resolve("rebooted"), Path.of(restored), "ledger-1", "host:1")
                .read())
        .isEqualTo(Witness.NONE);
  }

  private Witness open(String dataDir, String address) throws IOException {
    return new NodeWitness(memory, Path.of(dataDir), "ledger-1", address);
  }
}
