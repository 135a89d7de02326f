package gavel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredFolderTest {
  @TempDir Path root;

  @Test
  void restoredDataIsNotSetAsideForTheDamageOfItsForerunner() throws IOException {
    try (var damaged = new DataFolder(root)) {
      damaged.markDamaged("a bad checksum");
      DataFolder.delete(damaged.log());
    }
    new RestoredFolder(root, "ledger-1").close();
    assertThat(LedgerProcess.willSetAside(root)).isFalse();
  }
}
