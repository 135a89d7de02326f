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

  /** Whether there is no more to do. Safe to repeat. The cluster serves on without a demo. */
  boolean install() {
    try {
      return installSales();
    } catch (CommandFailure refused) {
      System.err.println("gavel: " + refused.getMessage());
      return true;
    }
  }

  private boolean installSales() {
    for (JsonNode sale :
        JsonMapper.shared().readTree(Demo.class.getResourceAsStream("demo.json"))) {
      String path = "/v1/sales/" + sale.get("id").asString();
      // Staff may have changed the sale since, so an existing one is left alone.
      Answer existing = api.get(path);
      Answer made =
          existing.status() == 404
              ? api.sendJson("PUT", path + "?based_on=0", sale.get("terms"))
              : existing;
      if (!succeeded(made) || !stock(path, sale.get("lots").valueStream().toList())) {
        return false;
      }
    }
    return true;
  }

  /** A new round takes the first run of numbers that are all free. */
  private boolean stock(String path, List<JsonNode> lots) {
    Answer summary = api.get(path + "/summary");
    if (!succeeded(summary)) {
      return false;
    }
    for (int before = 0; before < MAX_ROUNDS * lots.size(); before += lots.size()) {
      Answer last = lastTaken(path, before + 1, before + lots.size());
      if (last.status() == 404) {
        String basis = "?based_on=" + summary.body().path("revision").asLong(0);
        return succeeded(api.sendJson("POST", path + "/lots" + basis, numbered(lots, before)));
      }
      if (!succeeded(last) || !CLOSED.contains(last.body().path("status").asString())) {
        return last.ok();
      }
    }
    return true;
  }

  private Answer lastTaken(String path, int from, int to) {
    Answer lot = api.get(path + "/lots/" + to);
    return lot.status() == 404 && to > from ? lastTaken(path, from, to - 1) : lot;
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
