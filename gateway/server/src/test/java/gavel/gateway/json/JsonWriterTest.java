package gavel.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A thread's writer is reused, so nothing of one object may reach the next. */
class JsonWriterTest {
  private static String write(Consumer<JsonWriter> members) {
    return new String(JsonWriter.object(members), UTF_8);
  }

  @Test
  void aLargeObjectLeavesNothingBehind() {
    String large = "é".repeat(300_000);
    assertThat(write(out -> out.text("a", large))).isEqualTo("{\"a\":\"" + large + "\"}");
    assertThat(write(out -> out.number("b", 1))).isEqualTo("{\"b\":1}");
  }

  @Test
  void aFailedObjectLeavesNothingBehind() {
    Consumer<JsonWriter> failing =
        out -> {
          out.text("secret", "x");
          throw Problem.invalid("half-way");
        };
    assertThatThrownBy(() -> write(failing)).hasMessage("half-way");
    assertThat(write(out -> out.number("b", 1))).isEqualTo("{\"b\":1}");
  }

  @Test
  void anObjectMayBeWrittenWhileAnotherIs() {
    assertThat(write(out -> out.number("a", 1).text("b", write(in -> in.number("c", 2)))))
        .isEqualTo("{\"a\":1,\"b\":\"{\\\"c\\\":2}\"}");
  }

  @Test
  void aRememberedTimeIsNeverTakenForAnother() {
    long first = Instant.parse("2030-07-01T18:00:00Z").toEpochMilli();
    for (int i = 0; i < 2_000; i++) {
      assertThat(Times.format(first + i % 1_000)).isEqualTo("2030-07-01T18:00:00.%03dZ", i % 1_000);
    }
  }
}
