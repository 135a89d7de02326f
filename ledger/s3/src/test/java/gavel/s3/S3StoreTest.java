package gavel.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** What the archive needs of a real server, which {@code .ci/run s3} starts. */
@EnabledIfEnvironmentVariable(named = "S3_UNDER_TEST", matches = "127\\.0\\.0\\.1:\\d+")
class S3StoreTest {
  private final ObjectStore store =
      LocalStores.open(
          URI.create("http://" + System.getenv("S3_UNDER_TEST")).getPort(),
          "s3://gavel/" + UUID.randomUUID(),
          Duration.ofMinutes(1));

  @Test
  void anObjectIsCreatedOnceAndIsDamagedOnceDeleted() throws IOException {
    ByteString large = ByteString.copyFromUtf8("x".repeat(16 << 20));

    assertThat(store.create("a/1", large)).isTrue();
    assertThat(store.create("a/1", ByteString.EMPTY)).isFalse();
    assertThat(store.get("a/1")).isEqualTo(large);
    assertThat(store.has("a/1")).isTrue();

    store.delete("a/1");
    store.delete("a/1");

    assertThat(store.has("a/1")).isFalse();
    assertThatThrownBy(() -> store.get("a/1")).isInstanceOf(ObjectStore.DamagedException.class);
  }

  @Test
  void namesComeInOrderFromAnyPlaceAndAcrossPages() throws IOException {
    List<String> names =
        IntStream.range(0, 1100).mapToObj(n -> "log/%d/%04x".formatted(n / 400, n)).toList();
    for (String name : names.reversed()) {
      store.create(name, ByteString.EMPTY);
    }
    store.create("other/1", ByteString.EMPTY);

    assertThat(store.list("log/")).isEqualTo(names);
    assertThat(store.list("log/", names.get(10), 1050)).isEqualTo(names.subList(11, 1061));
    assertThat(store.list("log/", "log/0/~", 2)).isEqualTo(names.subList(400, 402));
    assertThat(store.has(names.get(15))).isTrue();
    assertThat(store.list("none/")).isEmpty();
  }
}
