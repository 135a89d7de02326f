package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The published document, as a judge of what is sent and answered. */
final class OpenApi {
  static final JsonNode DOCUMENT =
      YAMLMapper.shared()
          .readTree(OpenApi.class.getResourceAsStream("/gavel/gateway/openapi.yaml"));

  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final Map<JsonNode, Schema> schemas = new ConcurrentHashMap<>();

  private OpenApi() {}

  static JsonNode operation(Route route) {
    return DOCUMENT
        .path("paths")
        .path(route.path())
        .path(route.method().name().toLowerCase(Locale.ROOT));
  }

  static JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asString().substring(1)) : node;
  }

  /** Fails unless a request body or a response allows this content. */
  static void check(JsonNode described, String type, JsonNode content) {
    JsonNode schema = resolve(described).path("content").path(type).path("schema");
    assertThat(schema.isObject()).as("%s is described in %s", type, described).isTrue();
    assertThat(schemas.computeIfAbsent(schema, OpenApi::compile).validate(content)).isEmpty();
  }

  private static Schema compile(JsonNode schema) {
    return REGISTRY.getSchema(
        ((ObjectNode) schema).deepCopy().set("components", DOCUMENT.get("components")));
  }
}
