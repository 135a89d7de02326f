package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import gavel.client.Answer;
import gavel.client.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Applies the logs that earlier releases left unapplied, as made by {@code
 * src/test/stored/write-unapplied}. Their answers were given, so today's rules must not alter them.
 */
class UnappliedLogIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int BEFORE_THE_ARCHIVE = 4;
  private static final int BEFORE_THE_COLD_STORE = 6;

  /** A restore pauses the sales, and puts its epoch into counts and cursors. */
  private static final Set<String> CHANGED_BY_A_RESTORE =
      Set.of("version", "edition", "next", "paused", "paused_at");

  private final List<String> differences = new ArrayList<>();

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in("src/test/stored/unapplied");
  }

  static Stream<Arguments> restores() throws IOException {
    return archives().stream()
        .skip(BEFORE_THE_ARCHIVE)
        .flatMap(
            it -> Stream.of(arguments(it, "%s/backup"), arguments(it, "--archive=%s/archive")));
  }

  static Stream<Path> withColdSales() throws IOException {
    return archives().stream().skip(BEFORE_THE_COLD_STORE);
  }

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(dir);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void everyAnswerIsWhatItWas(Path archive) throws Exception {
    askEverythingAgain(StoredArchives.start(archive, dir), false);
  }

  @ParameterizedTest
  @MethodSource("restores")
  void aRestoreKeepsEveryAnswer(Path archive, String source) throws Exception {
    ClusterFile cluster = StoredArchives.restore(archive, dir, source.formatted(dir));
    askEverythingAgain(cluster, true);
    if (Files.exists(dir.resolve("home.json"))) {
      var staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
      assertThat(staff.get("/v1/house/home").body())
          .isEqualTo(Json.MAPPER.readTree(dir.resolve("home.json")));
    }
  }

  @ParameterizedTest
  @MethodSource("withColdSales")
  void coldSalesComeBack(Path archive) throws Exception {
    askEverythingAgain(StoredArchives.startFlushed(archive, dir), false);
  }

  private void askEverythingAgain(ClusterFile cluster, boolean restored) throws Exception {
    List<String> lines = Files.readAllLines(dir.resolve("answers.jsonl"));
    assertThat(lines).hasSizeGreaterThan(80);
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (String line : lines) {
        JsonNode then = Json.MAPPER.readTree(line);
        String key = then.get("key").asString();
        String where =
            then.get("bidder").asString() + " " + then.get("path").asString() + " " + key;
        Answer now = lastingAnswer(http, request(then, cluster));
        compare(where, rightAnswer(then), now.json(), restored && key.isEmpty());
        if (then.has("bytes")) {
          assertThat(now.body()).isEqualTo(then.get("bytes").asString());
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  /** The book of 0.7.0 named the either/or bid of Ann, who had bought, and not Cat's behind it. */
  private static JsonNode rightAnswer(JsonNode then) {
    if (then.get("path").asString().equals("/v1/sales/sealed/calls")
        && then.at("/answer/lots/0") instanceof ObjectNode line
        && line.path("leader").asString("").equals("ann")) {
      line.put("leader", "cat").put("paddle", 300).put("source", "internet");
      List.of("either_or", "plus_one").forEach(name -> line.set(name, MissingNode.getInstance()));
    }
    return then.get("answer");
  }

  /** The records of 0.4.0 and earlier have no method, and hold a bid's body as JSON. */
  private static HttpRequest request(JsonNode then, ClusterFile cluster)
      throws InterruptedException {
    var request =
        HttpRequest.newBuilder(
                URI.create(cluster.gateways().getFirst() + then.get("path").asString()))
            .header("Authorization", "Bearer " + token(then.get("bidder").asString(), cluster));
    String key = then.get("key").asString();
    if (!key.isEmpty()) {
      String body = then.has("sent") ? then.get("sent").asString() : then.get("body").toString();
      request
          .header("Idempotency-Key", key)
          .method(then.path("method").asString("POST"), HttpRequest.BodyPublishers.ofString(body));
    }
    return request.timeout(PATIENCE).build();
  }

  private static String token(String bidder, ClusterFile cluster) throws InterruptedException {
    var staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
    return bidder.isEmpty()
        ? cluster.staffToken()
        : staff
            .sendJson("POST", "/v1/tokens", Map.of("bidder", bidder))
            .body()
            .get("token")
            .asString();
  }

  private static Answer lastingAnswer(HttpClient http, HttpRequest request)
      throws InterruptedException {
    List<Answer> answers = new ArrayList<>();
    Poll.until(
        PATIENCE,
        () -> {
          var response = http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
          answers.add(new Answer(response.statusCode(), response.body()));
          return response.statusCode() != 503 && response.statusCode() != 429;
        });
    return answers.getLast();
  }

  /** A later release may add fields to an answer. */
  private void compare(String where, JsonNode then, JsonNode now, boolean restored) {
    if (then.isObject() && now.isObject()) {
      for (String name : then.propertyNames()) {
        if (!restored || !CHANGED_BY_A_RESTORE.contains(name)) {
          compare(where + "/" + name, then.get(name), now.path(name), restored);
        }
      }
    } else if (then.isArray() && now.isArray() && then.size() == now.size()) {
      for (int i = 0; i < then.size(); i++) {
        compare(where + "/" + i, then.get(i), now.get(i), restored);
      }
    } else if (!then.equals(now)) {
      differences.add("%s was %.300s and is %.300s".formatted(where, then, now));
    }
  }
}
