package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Applies the logs that earlier releases left unapplied, as made by {@code
 * src/test/stored/write-unapplied}. Their answers were given, so today's rules must not alter them.
 */
class UnappliedLogIT {
  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in("src/test/stored/unapplied");
  }

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(dir);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void everyAnswerIsWhatItWas(Path archive) throws Exception {
    ClusterFile cluster = StoredArchives.start(archive, dir);
    List<String> lines = Files.readAllLines(dir.resolve("answers.jsonl"));
    assertThat(lines).hasSizeGreaterThan(80);
    List<String> differences = new ArrayList<>();
    for (String line : lines) {
      JsonNode then = Json.MAPPER.readTree(line);
      String path = then.get("path").asString();
      String bidder = then.get("bidder").asString();
      String key = then.get("key").asString();
      ApiClient api = as(bidder, cluster);
      JsonNode now =
          PatientApi.first(
                  () ->
                      key.isEmpty()
                          ? api.get(path)
                          : api.keyed(key).sendJson("POST", path, then.get("body")),
                  answer -> !answer.temporary() && answer.status() != 429)
              .body();
      compare(String.join(" ", bidder, path, key), then.get("answer"), now, differences);
    }
    assertThat(differences).isEmpty();
  }

  private static ApiClient as(String bidder, ClusterFile cluster) throws InterruptedException {
    String gateway = cluster.gateways().getFirst();
    var staff = new PatientApi(gateway, cluster.staffToken());
    if (bidder.isEmpty()) {
      return staff.api();
    }
    JsonNode issued = staff.sendJson("POST", "/v1/tokens", Map.of("bidder", bidder)).body();
    return new ApiClient(gateway, issued.get("token").asString());
  }

  /** A later release may add fields to an answer. */
  private static void compare(String where, JsonNode then, JsonNode now, List<String> differences) {
    if (then.isObject() && now.isObject()) {
      for (String name : then.propertyNames()) {
        compare(where + "/" + name, then.get(name), now.path(name), differences);
      }
    } else if (then.isArray() && now.isArray() && then.size() == now.size()) {
      for (int i = 0; i < then.size(); i++) {
        compare(where + "/" + i, then.get(i), now.get(i), differences);
      }
    } else if (!then.equals(now)) {
      differences.add("%s was %.300s and is %.300s".formatted(where, then, now));
    }
  }
}
