package gavel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.ports.Background;
import gavel.ports.ObjectStore;
import gavel.ports.ObjectStore.DamagedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StoresTest {
  private static final ByteString CONTENT = ByteString.copyFromUtf8("a secret maximum");

  @TempDir Path root;

  private ObjectStore open(String... secrets) throws IOException {
    return Stores.open(root.toString(), List.of(secrets));
  }

  @Test
  void ofManyWhoCreateOneObjectJustOneSucceeds() throws IOException {
    ObjectStore store = open("key");
    Background.Job<Boolean> create = () -> store.create("a/b", CONTENT);

    assertThat(SideBySide.run(Collections.nCopies(8, create))).containsOnlyOnce(true);
    assertThat(store.get("a/b")).isEqualTo(CONTENT);
    assertThat(store.list("a/")).containsExactly("a/b");
  }

  /** Opening a pipe that nobody writes hangs as a dead file server does. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCallToAFolderThatHangsFails() throws Exception {
    Path pipe = root.resolve("hung");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    assertThatThrownBy(() -> new FolderStore(root, Duration.ofMillis(100)).get("hung"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("has not answered");
  }

  @Test
  void itListsInOrderAfterAName() throws IOException {
    ObjectStore store = open("key");
    for (String name : List.of("a/2/1-x", "a/1/2-x", "a/1/1-x", "b/1")) {
      store.create(name, CONTENT);
    }
    store.delete("a/none");

    assertThat(store.list("a/")).containsExactly("a/1/1-x", "a/1/2-x", "a/2/1-x");
    assertThat(store.list("a/", "a/1/2", 9)).containsExactly("a/1/2-x", "a/2/1-x");
    assertThat(store.list("a/", "", 2)).containsExactly("a/1/1-x", "a/1/2-x");
    assertThat(store.list("c/")).isEmpty();
  }

  @Test
  void everyChangedByteEveryCutAndEveryOtherNameIsDamage() throws IOException {
    ObjectStore store = open("key");
    store.create("a/b", CONTENT);
    Path file = root.resolve("a/b");
    byte[] whole = Files.readAllBytes(file);
    assertThat(new String(whole, StandardCharsets.ISO_8859_1)).doesNotContain("secret");
    Files.copy(file, root.resolve("a/c"));

    assertThatThrownBy(() -> store.get("a/c")).isInstanceOf(DamagedException.class);
    assertThatThrownBy(() -> store.get("a/d")).isInstanceOf(DamagedException.class);
    for (int i = 0; i < whole.length; i++) {
      byte[] changed = whole.clone();
      changed[i] ^= 1;
      for (byte[] bytes : List.of(changed, Arrays.copyOf(whole, i))) {
        Files.write(file, bytes);
        assertThatThrownBy(() -> store.get("a/b")).isInstanceOf(DamagedException.class);
      }
    }
  }

  @Test
  void aRotatedSecretStillReadsWhileItIsListed() throws IOException {
    open("old").create("a/b", CONTENT);

    assertThat(open("new", "old").get("a/b")).isEqualTo(CONTENT);
    assertThatThrownBy(() -> open("new").get("a/b")).hasMessageContaining("'archive' secret");
  }

  @Test
  void aFolderThatHasGoneIsAnOutageAndIsNotMadeAgain() throws IOException {
    ObjectStore store = Stores.open(root.resolve("unmounted").toString(), List.of("key"));

    assertThatThrownBy(() -> store.create("a/b", CONTENT)).isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.get("a/b")).isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.list("a/")).isExactlyInstanceOf(IOException.class);
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void theOldDraftsOfKilledWritersAreDeleted(@TempDir Path root) throws IOException {
    Path stream = Files.createDirectories(root.resolve("log/1"));
    for (String name : List.of(".old", "object")) {
      Files.setLastModifiedTime(Files.createFile(stream.resolve(name)), FileTime.fromMillis(1000));
    }
    Files.createFile(stream.resolve(".new"));
    new FolderStore(root, Duration.ofMinutes(1)).deleteUnfinished("log/", 2000);

    assertThat(stream.toFile().list()).containsExactlyInAnyOrder(".new", "object");
  }
}
