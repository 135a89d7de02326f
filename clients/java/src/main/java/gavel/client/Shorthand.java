package gavel.client;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Spells out what a gateway says in short to a connection that has joined: a state for each update,
 * and the standings that it leaves unsaid.
 */
final class Shorthand {
  /** A join of any other sale would be refused, and leave the connection without standings. */
  private static final Pattern ID = Pattern.compile("(?!\\.\\.?\\z)[^\\p{Cc}\\p{Cs}]{1,128}");

  /** The last whole state of each watched lot. */
  private final Map<Long, ObjectNode> byRef = new HashMap<>();

  /** Whether the bidder leads, for the lots that have had a standing since the sign-in. */
  private final Map<List<String>, Boolean> stated = new HashMap<>();

  private boolean joined;
  private boolean signedIn;
  private String bidder = "";

  /** The sale and bidder of a token that is not for the joined sale. */
  private JsonNode elsewhere = Json.MAPPER.missingNode();

  /** The messages to send for this one. A join must go ahead of the first watch. */
  List<Map<String, Object>> toSend(Map<String, Object> message) {
    Object type = message.get("type");
    if (!"watch".equals(type) && !"unwatch".equals(type)) {
      return List.of(message);
    }
    var lot = List.of(String.valueOf(message.get("sale")), String.valueOf(message.get("lot")));
    stated.remove(lot, false);
    if ("unwatch".equals(type)) {
      byRef.values().removeIf(state -> lotOf(state).equals(lot));
    }
    if (joined || !ID.matcher(lot.get(0)).matches()) {
      return List.of(message);
    }
    joined = true;
    return List.of(Map.of("type", "join", "sale", lot.get(0)), message);
  }

  List<JsonNode> expand(String json) {
    JsonNode message = Json.MAPPER.readTree(json);
    switch (message.path("type").asString("")) {
      case "lot" -> {
        if (message.has("ref")) {
          byRef.put(((ObjectNode) message).remove("ref").asLong(), (ObjectNode) message);
        }
        return withStanding((ObjectNode) message);
      }
      case "signed_in" -> {
        signedIn = true;
        bidder = message.path("bidder").asString("");
        elsewhere = message.path("elsewhere");
        stated.clear();
        return List.of();
      }
      case "standing" -> stated.put(lotOf(message), message.path("leads").asBoolean());
      case "error" -> {
        int status = message.path("status").asInt(0);
        signedIn &= status != 401 && !message.path("code").asString("").equals("keys_unavailable");
      }
      default -> {}
    }
    return List.of(message);
  }

  /** Gives a {@code beat} with the time, and then any state. */
  List<JsonNode> expand(ByteBuffer numbers) {
    JsonNode beat =
        Json.MAPPER.createObjectNode().put("type", "beat").put("sent_at", next(numbers));
    ObjectNode base = byRef.get(next(numbers));
    if (base == null) {
      return List.of(beat);
    }
    ObjectNode state = base.deepCopy().put("version", next(numbers)).put("bids", next(numbers));
    long price = next(numbers);
    state.put("price", price == 0 ? null : (Long) price).put("ask", next(numbers));
    long end = next(numbers);
    state.put("ends_at", end == 0 ? null : Instant.ofEpochMilli(end).toString());
    return Stream.concat(Stream.of(beat), withStanding(state).stream()).toList();
  }

  private List<JsonNode> withStanding(ObjectNode state) {
    if (!signedIn || stated.putIfAbsent(lotOf(state), false) != null) {
      return List.of(state);
    }
    ObjectNode standing = state.deepCopy().retain("sale", "lot", "version", "price");
    String who =
        elsewhere.path("sale").equals(state.path("sale"))
            ? elsewhere.path("bidder").asString("")
            : bidder;
    return List.of(standing.put("type", "standing").put("bidder", who).put("leads", false), state);
  }

  private static List<String> lotOf(JsonNode message) {
    return List.of(message.path("sale").asString(""), message.path("lot").asString(""));
  }

  /** An unsigned varint, or zero at the end. */
  private static long next(ByteBuffer numbers) {
    long number = 0;
    for (int shift = 0; numbers.hasRemaining(); shift += 7) {
      byte part = numbers.get();
      number |= (part & 0x7FL) << shift;
      if (part >= 0) {
        break;
      }
    }
    return number;
  }
}
