package gavel.cli;

import gavel.cli.ApiClient.Answer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Sets up the demo sales. A closed lot never reopens, so a finished sale gets a fresh round. */
final class Demo {
  static final String HOUSE = "demo";

  private static final int MAX_ROUNDS = 1000;
  private static final Set<String> CLOSED = Set.of("sold", "passed", "withdrawn", "void");

  private final ApiClient api;

  Demo(ApiClient api) {
    this.api = api;
  }

  /** Whether the sales are ready. Safe to repeat. */
  boolean install() {
    for (JsonNode sale :
        JsonMapper.shared().readTree(Demo.class.getResourceAsStream("demo.json"))) {
      String path = "/v1/sales/" + sale.get("id").asString();
      // Staff may have changed the sale since, so an existing one is left alone.
      Answer existing = api.get(path);
      Answer made =
          existing.status() == 404 ? api.sendJson("PUT", path, sale.get("terms")) : existing;
      if (!succeeded(made) || !stock(path, sale.get("lots").valueStream().toList())) {
        return false;
      }
    }
    return true;
  }

  private boolean stock(String path, List<JsonNode> lots) {
    for (int round = 0; round < MAX_ROUNDS; round++) {
      Answer last = api.get(path + "/lots/" + (round + 1) * lots.size());
      if (last.status() == 404) {
        return succeeded(api.sendJson("POST", path + "/lots", numbered(lots, round * lots.size())));
      }
      if (!succeeded(last) || !CLOSED.contains(last.body().path("status").asString())) {
        return last.ok();
      }
    }
    return true;
  }

  private static List<JsonNode> numbered(List<JsonNode> lots, int before) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MINUTES);
    int number = before;
    for (JsonNode each : lots) {
      var lot = (ObjectNode) each;
      lot.put("lot", Integer.toString(++number));
      JsonNode minutes = lot.remove("minutes");
      if (minutes != null) {
        lot.put("ends_at", now.plus(Duration.ofMinutes(minutes.asLong())).toString());
      }
    }
    return lots;
  }

  private static boolean succeeded(Answer answer) {
    if (!answer.ok() && !answer.temporary()) {
      throw new CommandFailure("cannot set up the demo: " + answer.detail());
    }
    return answer.ok();
  }
}
