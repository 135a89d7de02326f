package gavel.cli;

import gavel.cli.ApiClient.Answer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The calls by which photographs are sent to a sale. Each is safe to repeat. */
final class PhotoGateway {
  private static final int MAX_RETRIES = 20;

  private final ApiClient api;
  private final String sale;
  private final boolean sameGoods;

  /** Once one sender has given up, so do the others. */
  private volatile @Nullable String failure;

  PhotoGateway(ApiClient api, String sale, boolean sameGoods) {
    this.api = api;
    this.sale = "/v1/sales/" + ApiClient.encode(sale);
    this.sameGoods = sameGoods;
  }

  JsonNode match(List<String> names) {
    return require(() -> api.sendJson("POST", sale + "/photographs/match", Map.of("names", names)));
  }

  boolean has(String sha256) {
    return require(() -> api.get(sale + "/photographs/" + sha256)).path("stored").asBoolean();
  }

  void keep(String sha256, String size, byte[] jpeg) {
    require(
        () -> api.send("POST", sale + "/photographs/" + sha256 + "/" + size, "image/jpeg", jpeg));
  }

  /**
   * Its answer may be the lot's refusal, which concerns no other lot. A gateway of the previous
   * release gives no revision.
   */
  Answer attach(String lot, List<Map<String, String>> photographs, long revision) {
    String path =
        sale
            + "/lots/"
            + ApiClient.encode(lot)
            + "/photographs?same_goods="
            + sameGoods
            + (revision == 0 ? "" : "&based_on=" + revision);
    return patiently(() -> api.sendJson("POST", path, Map.of("photographs", photographs)));
  }

  void requireWorking() {
    String why = failure;
    if (why != null) {
      throw new CommandFailure(why);
    }
  }

  private JsonNode require(Supplier<Answer> call) {
    Answer answer = patiently(call);
    if (!answer.ok()) {
      throw giveUp(answer);
    }
    return answer.body();
  }

  /** Outlasts a change of owner, or a gateway's restart. */
  private Answer patiently(Supplier<Answer> call) {
    for (int retry = 0; ; retry++) {
      requireWorking();
      Answer answer = call.get();
      if (!answer.temporary() && answer.status() != 429) {
        return answer;
      }
      if (retry == MAX_RETRIES) {
        throw giveUp(answer);
      }
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
  }

  private CommandFailure giveUp(Answer answer) {
    failure = answer.detail();
    return new CommandFailure(answer.detail());
  }
}
