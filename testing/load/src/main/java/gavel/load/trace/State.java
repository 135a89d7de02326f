package gavel.load.trace;

import java.time.Instant;
import tools.jackson.databind.JsonNode;

/**
 * A lot's public state.
 *
 * @param price zero before the first bid
 * @param endsAt milliseconds since 1970
 */
public record State(
    long version, String status, long price, long ask, long bids, boolean reserveMet, long endsAt) {

  public static State of(JsonNode json) {
    return new State(
        json.path("version").asLong(),
        json.path("status").asString(),
        json.path("price").asLong(0),
        json.path("ask").asLong(0),
        json.path("bids").asLong(0),
        json.path("reserve_met").asBoolean(false),
        millis(json.path("ends_at")));
  }

  /** Reads one of the API's times. */
  public static long millis(JsonNode time) {
    return Instant.parse(time.asString()).toEpochMilli();
  }

  public boolean closed() {
    return !status.equals("open");
  }
}
