package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** What a generator of clients needs of the published document. */
class OpenApiTest {
  @Test
  void everyBodyHasASchema() {
    for (JsonNode content : OpenApi.DOCUMENT.get("paths").findValues("content")) {
      assertThat(content.values()).allMatch(type -> type.has("schema"), content.toString());
    }
  }

  /** The gateway reads no body as an empty object. */
  @Test
  void aBodyThatCannotBeEmptyIsRequired() {
    for (JsonNode body : OpenApi.DOCUMENT.get("paths").findValues("requestBody")) {
      if (!body.path("required").asBoolean(false)) {
        OpenApi.check(body, "application/json", JsonNodeFactory.instance.objectNode());
      }
    }
  }

  @Test
  void everyAlternativeHasAType() {
    for (JsonNode alternatives : OpenApi.DOCUMENT.findValues("oneOf")) {
      assertThat(alternatives.values()).allMatch(each -> OpenApi.resolve(each).has("type"));
    }
  }

  /** A generated client that ignores required members finds that both match, and gives up. */
  @Test
  void noChoiceOfExactlyOneIsBetweenObjects() {
    for (JsonNode alternatives : OpenApi.DOCUMENT.findValues("oneOf")) {
      assertThat(alternatives.values())
          .extracting(each -> OpenApi.resolve(each).get("type"))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aListedLotNeedsItsIdAndMayHaveANullReserve() {
    JsonNode body = OpenApi.DOCUMENT.at("/paths/~1v1~1sales~1{sale}~1lots/post/requestBody");
    var lots = JsonNodeFactory.instance.arrayNode();
    var lot = lots.addObject().put("lot", "1").put("title", "Jug").put("opening", 100);
    lot.putNull("reserve");
    OpenApi.check(body, "application/json", lots);
    lot.remove("lot");
    assertThatThrownBy(() -> OpenApi.check(body, "application/json", lots))
        .hasMessageContaining("'lot'");
  }

  @Test
  void aBidsConditionsHaveAtMostEighteenDigits() {
    JsonNode bids = OpenApi.DOCUMENT.get("paths").get("/v1/sales/{sale}/lots/{lot}/bids");
    assertThat(bids.at("/post/parameters").findValues("maximum"))
        .extracting(JsonNode::asLong)
        .hasSize(4)
        .containsOnly(999_999_999_999_999_999L);
  }

  @Test
  void aBidsRefusalIsDescribed() {
    JsonNode bids = OpenApi.DOCUMENT.get("paths").get("/v1/sales/{sale}/lots/{lot}/bids");
    assertThat(bids.at("/post/responses").propertyNames()).contains("201", "409");
  }
}
