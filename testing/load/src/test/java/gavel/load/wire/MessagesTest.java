package gavel.load.wire;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Json;
import gavel.load.wire.Messages.Message;
import org.junit.jupiter.api.Test;

class MessagesTest {
  private static Message refusal(String json) {
    return new Message(
        new byte[0],
        "error",
        0,
        -1,
        "k",
        503,
        "overloaded",
        false,
        0,
        null,
        Json.MAPPER.readTree(json));
  }

  @Test
  void aRefusalAnswersOnlyTheBidWithItsKeyAndAmount() {
    Message refusal = refusal("{\"amount\":200}");
    assertThat(refusal.answers("k", 200)).isTrue();
    assertThat(refusal.answers("k", 100)).isFalse();
    assertThat(refusal.answers("other", 200)).isFalse();
  }

  @Test
  void anEarlierReleasesRefusalNamesOnlyTheKey() {
    assertThat(refusal("{}").answers("k", 100)).isTrue();
  }
}
