package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShorthandTest {
  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "a\nb", "\ud800"})
  void aWatchOfAMalformedSaleDoesNotUseUpTheJoin(String malformed) {
    var shorthand = new Shorthand();
    assertThat(shorthand.toSend(watch(malformed))).containsExactly(watch(malformed));
    assertThat(shorthand.toSend(watch("vår 🔨")))
        .containsExactly(Map.of("type", "join", "sale", "vår 🔨"), watch("vår 🔨"));
    assertThat(shorthand.toSend(watch("s"))).containsExactly(watch("s"));
  }

  private static Map<String, Object> watch(String sale) {
    return Map.of("type", "watch", "sale", sale, "lot", "1");
  }
}
