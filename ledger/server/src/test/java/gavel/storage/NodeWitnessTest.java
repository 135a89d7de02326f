package gavel.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.disk.Witness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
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
  void aCopyOfItSpeaksForNothing() throws IOException {
    Path file = memory.resolve("witness");
    new MappedWitness(file).write(7);
    Files.move(Files.copy(file, memory.resolve("copy")), file, StandardCopyOption.REPLACE_EXISTING);
    assertThat(new MappedWitness(file).read()).isEqualTo(Witness.NONE);
  }

  @Test
  void bytesFromAnEarlierStartSpeakForNothingWhenPutBackInPlace() throws IOException {
    open("/a", "host:1").write(7);
    Map<Path, byte[]> saved = new HashMap<>();
    try (var files = Files.walk(memory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        saved.put(file, Files.readAllBytes(file));
      }
    }
    open("/a", "host:1").write(9);
    for (var file : saved.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }

    assertThat(open("/a", "host:1").read()).isEqualTo(Witness.NONE);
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

  @Test
  void containersThatShareAFolderPathKeepTheirOwnWitnesses() throws IOException {
    open("/a", "host:1").write(7);
    new NodeWitness(memory, Path.of("/a"), "ledger-2", "host:2").write(9);

    assertThat(open("/a", "host:3").read()).isEqualTo(7);
    assertThat(new NodeWitness(memory, Path.of("/a"), "ledger-2", "host:2").read()).isEqualTo(9);
  }

  @Test
  void oneThatOutlivesARebootOnDiskSaysNothing() throws IOException {
    var earlierBoot = new UUID(1, 2);
    open("/a", "host:1");
    try (var files = Files.walk(memory)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".witness")).toList()) {
        if (!Files.readString(file, ISO_8859_1).startsWith("ledger-1@")) {
          new MappedWitness(file, earlierBoot).write(7);
        }
      }
    }

    assertThat(open("/a", "host:1").read()).isEqualTo(Witness.NONE);
    assertThat(open("/a", "host:1").read()).as("at a second start").isEqualTo(Witness.NONE);
  }

  private Witness open(String dataDir, String address) throws IOException {
    return new NodeWitness(memory, Path.of(dataDir), "ledger-1", address);
  }
}
