package gavel.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.auction.SaleView;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SaleJsonTest {
  /** Expected to fail: 0.2.0 gave no edition for such a record, and 0.3.0 gave one. */
  @Test
  @Tag("known-limit")
  void anAnswerThatWasStoredBeforeEditionsStillGainsOneOnARetry() {
    var stored = SaleView.newBuilder();
    stored.getTermsBuilder().setTitle("Spring").setCurrency("GBP");
    JsonNode retry =
        JsonMapper.shared().readTree(JsonWriter.object(out -> SaleJson.sale(out, stored.build())));
    assertThatThrownBy(() -> assertThat(retry.has("edition")).isFalse())
        .isInstanceOf(AssertionError.class);
    assertThat(retry.get("edition").asLong()).isZero();
  }
}
