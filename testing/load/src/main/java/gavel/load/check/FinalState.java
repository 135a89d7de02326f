package gavel.load.check;

import gavel.client.Answer;
import gavel.load.trace.State;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What the cluster and the accounts receiver say happened. Absent text is empty, and absent numbers
 * are zero.
 *
 * @param lots in the order of the workload's lots
 * @param retries by bid id, the answers to bids that were sent once more after the run
 * @param tokens by sale, its owner's fencing token
 */
public record FinalState(
    List<LotBook> lots,
    List<Booking> bookings,
    Map<Integer, Answer> retries,
    Map<String, Long> tokens) {

  /** A lot begins at 1, but a recovery's epoch lies above the lowest 32 bits, as in a token. */
  long firstVersion(String sale) {
    return (Objects.requireNonNull(tokens.get(sale)) >>> 32 << 32) + 1;
  }

  /** A lot's history, final state and settlement. */
  public record LotBook(List<Event> events, State state, @Nullable Settlement settlement) {}

  /** An entry in a lot's history. Times are milliseconds since 1970. */
  public record Event(
      String type,
      long at,
      String bidder,
      String key,
      long amount,
      boolean max,
      String code,
      long version,
      long price,
      long endsAt) {

    public static final String ACCEPTED = "bid_accepted";
    public static final String REFUSED = "bid_refused";
    public static final String EXTENDED = "extended";
    public static final String CLOSED = "closed";

    public static Event of(JsonNode json) {
      return new Event(
          json.path("type").asString(),
          State.millis(json.path("at")),
          json.path("bidder").asString(""),
          json.path("key").asString(""),
          json.path("amount").asLong(0),
          json.path("kind").asString("").equals("max"),
          json.path("code").asString(""),
          json.path("version").asLong(0),
          json.path("price").asLong(0),
          json.has("ends_at") ? State.millis(json.path("ends_at")) : 0);
    }

    public boolean isBid() {
      return type.equals(ACCEPTED) || type.equals(REFUSED);
    }
  }

  /** A lot's settlement, as the cluster holds it. */
  public record Settlement(
      String id, boolean settled, String buyer, long hammer, long premium, long tax, long total) {

    public static Settlement of(JsonNode json) {
      return new Settlement(
          json.path("id").asString(),
          json.path("status").asString().equals("settled"),
          json.path("buyer").asString(""),
          json.path("hammer").asLong(0),
          json.path("premium").asLong(0),
          json.path("tax").asLong(0),
          json.path("total").asLong(0));
    }
  }

  /** A settlement, as the accounts receiver booked it. */
  public record Booking(String id, String sale, String lot, String buyer, long total) {
    public static Booking of(JsonNode json) {
      return new Booking(
          json.path("id").asString(),
          json.path("sale").asString(),
          json.path("lot").asString(),
          json.path("buyer").asString(""),
          json.path("total").asLong(0));
    }
  }
}
