package gavel.cli;

import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.notify.Api;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Reads as a house's viewer from one gateway, and after a failure from the next, with a new token.
 */
final class ViewerApi implements Api {
  private static final Duration TOKEN_LIFE = Duration.ofDays(1);

  private final List<String> gateways;
  private final @Nullable Path authorities;
  private final Tokens tokens;
  private final String house;
  private int turn;
  private volatile ApiClient client;

  ViewerApi(List<String> gateways, @Nullable Path authorities, Tokens tokens, String house)
      throws IOException {
    this.gateways = gateways;
    this.authorities = authorities;
    this.tokens = tokens;
    this.house = house;
    // A mistyped address is refused now, and not at the first failover.
    gateways.forEach(url -> new ApiClient(url, ""));
    client = connect();
  }

  private ApiClient connect() throws IOException {
    var api =
        new ApiClient(gateways.get(turn), tokens.issue(house, "notify", Role.VIEWER, TOKEN_LIFE));
    return authorities == null ? api : api.trusting(authorities);
  }

  @Override
  public JsonNode get(String path) throws IOException {
    return read(api -> api.get(path));
  }

  @Override
  public JsonNode events(String after) throws IOException {
    Map<String, String> cursor = after.isEmpty() ? Map.of() : Map.of("after", after);
    return read(api -> api.question("/v1/events?wait_s=3", cursor));
  }

  private JsonNode read(Function<ApiClient, ApiClient.Answer> request) throws IOException {
    ApiClient used = client;
    ApiClient.Answer answer;
    try {
      answer = request.apply(used);
    } catch (CommandFailure untrusted) {
      moveOn(used);
      throw new IOException(untrusted.getMessage(), untrusted);
    }
    if (answer.ok() && answer.body().isObject()) {
      return answer.body();
    }
    // A balancer's own answer must not be taken to mean that a lot is gone.
    if ((answer.status() == 404 || answer.status() == 410) && answer.hasCode()) {
      return MissingNode.getInstance();
    }
    moveOn(used);
    throw new IOException(answer.detail());
  }

  private synchronized void moveOn(ApiClient failed) throws IOException {
    if (client.equals(failed)) {
      turn = (turn + 1) % gateways.size();
      client = connect();
    }
  }
}
