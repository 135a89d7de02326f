package gavel.gateway.photographs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.ports.ObjectStore.DamagedException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ArchivedPhotographsTest {
  private static final String VASE = PhotographNames.of("0a".repeat(32), Size.LARGE);
  private static final String RING = PhotographNames.of("ff".repeat(32), Size.SMALL);
  private static final ByteString JPEG = ByteString.copyFromUtf8("a picture");

  private final MemoryStore store = new MemoryStore();
  private final MemoryStore archive = new MemoryStore();
  private final ArchivedPhotographs both = new ArchivedPhotographs(store, archive);

  @Test
  void noneIsConfirmedUntilBothStoresHaveIt() throws IOException {
    archive.down = true;
    assertThatThrownBy(() -> both.create(VASE, JPEG)).isInstanceOf(IOException.class);
    store.create(VASE, JPEG);
    archive.down = false;
    assertThat(both.has(VASE)).isFalse();
    both.create(VASE, JPEG);
    assertThat(both.has(VASE)).isTrue();
  }

  @Test
  void theArchiveServesWhatTheStoreCannot() throws IOException {
    both.create(VASE, JPEG);
    store.objects.clear();
    assertThat(both.get(VASE)).isEqualTo(JPEG);
    assertThatThrownBy(() -> both.get(RING)).isInstanceOf(DamagedException.class);
    store.down = true;
    assertThat(both.get(VASE)).isEqualTo(JPEG);
    assertThatThrownBy(() -> both.get(RING)).isNotInstanceOf(DamagedException.class);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aHungStoreDoesNotHideTheArchivesCopy() throws IOException {
    both.create(VASE, JPEG);
    store.thaw = new CompletableFuture<>();
    assertThat(both.get(VASE)).isEqualTo(JPEG);
    assertThat(both.list("0a/")).containsExactly(VASE);
    store.thaw.complete(true);
  }

  @Test
  void aSlowStoreStillServesWhatTheArchiveLacks() throws IOException {
    store.create(VASE, JPEG);
    store.thaw = new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.SECONDS);
    assertThat(both.get(VASE)).isEqualTo(JPEG);
  }

  @Test
  @Timeout(60)
  void aReadThatFindsTheStoreEmptiedRefillsIt() throws Exception {
    var eager = new ArchivedPhotographs(store, archive, Duration.ZERO);
    eager.create(VASE, JPEG);
    eager.create(RING, JPEG);
    for (int loss = 0; loss < 2; loss++) {
      store.objects.clear();
      while (!store.objects.containsKey(RING)) {
        assertThat(eager.get(VASE)).isEqualTo(JPEG);
        Thread.sleep(10);
      }
    }
  }

  @Test
  void eachStoreGetsOnlyThePhotographsThatItLacks() throws IOException {
    store.create(VASE, JPEG);
    store.create("0a/notes.txt", JPEG);
    archive.create("photographs/" + RING, JPEG);
    archive.create("ff/segment", JPEG);

    assertThat(both.reconcile()).isEqualTo(2);
    assertThat(store.objects).containsOnlyKeys(VASE, RING, "0a/notes.txt");
    assertThat(archive.objects)
        .containsOnlyKeys("photographs/" + VASE, "photographs/" + RING, "ff/segment");
    assertThat(both.reconcile()).isZero();
  }
}
