package gavel.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DraftTest {
  @TempDir Path folder;

  @Test
  void syncsItsContentsUnderItsOwnNameAndThenItsFolder(@TempDir Path scratch) throws IOException {
    Path file = Files.writeString(folder.resolve("secrets"), "old");
    try (var draft = new Draft(file)) {
      Files.writeString(draft.path(), "new");
      assertThat(file).hasContent("old");
      assertThat(Syncs.during(scratch, draft::replace))
          .containsExactly(draft.path().normalize(), folder);
    }
    assertThat(file).hasContent("new");
    assertThat(FoldersTest.mode(file)).isEqualTo("rw-------");
  }

  @Test
  void aNewFileNeitherTakesAnothersNameNorLeavesAnythingBehind() throws IOException {
    Path file = folder.resolve("backup");
    try (var draft = new Draft(file)) {
      Files.writeString(file, "first");
      assertThatThrownBy(draft::create).isInstanceOf(FileAlreadyExistsException.class);
    }
    assertThat(file).hasContent("first");
    assertThat(folder.toFile().list()).containsExactly("backup");
  }
}
