package gavel.load.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.client.Json;
import gavel.load.plan.Lot;
import gavel.load.plan.Workload;
import gavel.load.trace.State;
import gavel.load.trace.Trace.Sighting;
import gavel.load.trace.Violation;
import gavel.load.trace.Violation.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads the stream's messages, and keeps every distinct lot state for the checker.
 *
 * <p>Thousands of sockets get the same bytes. A message that equals one already parsed, byte for
 * byte, is not parsed again, so all are checked at little more than the cost of reading them.
 */
public final class Messages {
  private static final int CACHE_SLOTS = 4096;
  private static final int MOST_VIOLATIONS = 100;
  private static final long TICK_MICROS = 250;
  private static final int REHEARSALS = 2_000;

  /** These differ from page to page, and would only push the shared messages out of the cache. */
  private static final Set<String> PERSONAL =
      Set.of("pong", "standing", "receipt", "error", "signed_in", "answer");

  /**
   * One message, parsed.
   *
   * @param lot the index of the lot that it names, or -1
   * @param current whether it answers a watch of the sale's current lot
   * @param ref by which updates name this state
   * @param state its content, if it is a {@code lot} message
   */
  @SuppressWarnings("ArrayRecordComponent") // Compared in place with what a socket holds.
  public record Message(
      byte[] bytes,
      String type,
      int lot,
      long version,
      String key,
      int status,
      String code,
      boolean current,
      long ref,
      @Nullable State state,
      JsonNode json) {
    public String text() {
      return new String(bytes, UTF_8);
    }

    /** A refusal can overtake the answer to an earlier bid with the same key. */
    public boolean answers(String bidKey, long amount) {
      return key.equals(bidKey) && (status != 503 || json.path("amount").asLong(amount) == amount);
    }
  }

  private record Seen(int lot, State state) {}

  private final Map<String, Map<String, Integer>> lotIndexes = new HashMap<>();
  private final Map<Seen, Long> firstSeen = new LinkedHashMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private final @Nullable Message[] cache = new Message[CACHE_SLOTS];
  private final @Nullable Message[] expanded = new Message[CACHE_SLOTS];
  private final CRC32 hash = new CRC32();
  private final Reactor reactor;
  private @Nullable Message last;
  private long start;

  public Messages(Workload workload, Reactor reactor) {
    this.reactor = reactor;
    for (Lot lot : workload.lots()) {
      lotIndexes.computeIfAbsent(lot.sale().id(), _ -> new HashMap<>()).put(lot.id(), lot.index());
    }
    rehearse();
  }

  /** Has the parser compiled before the first real message, without troubling the server. */
  private void rehearse() {
    for (int i = 0; i < REHEARSALS; i++) {
      byte[] sample =
          ("{\"type\":\"lot\",\"sale\":\"\",\"lot\":\"1\",\"version\":%d,\"status\":\"open\","
                  + "\"price\":null,\"ask\":10000,\"reserve_met\":true,"
                  + "\"ends_at\":\"2030-01-01T00:00:00.123Z\"}")
              .replace("%d", Integer.toString(i))
              .getBytes(UTF_8);
      read(sample, 0, sample.length);
    }
    firstSeen.clear();
  }

  public void begin(long start) {
    this.start = start;
  }

  public Message read(byte[] data, int from, int to) {
    if (last != null && same(last, data, from, to)) {
      return last;
    }
    hash.reset();
    hash.update(data, from, to - from);
    int slot = (int) (hash.getValue() % CACHE_SLOTS);
    Message message = cache[slot];
    if (message == null || !same(message, data, from, to)) {
      message = parse(Arrays.copyOfRange(data, from, to));
      if (PERSONAL.contains(message.type())) {
        return message;
      }
      cache[slot] = message;
    }
    last = message;
    return message;
  }

  private static boolean same(Message message, byte[] data, int from, int to) {
    return Arrays.equals(message.bytes(), 0, message.bytes().length, data, from, to);
  }

  private Message parse(byte[] bytes) {
    JsonNode json = Json.MAPPER.readTree(bytes);
    String type = json.path("type").asString("");
    int lot =
        lotIndexes
            .getOrDefault(json.path("sale").asString(""), Map.of())
            .getOrDefault(json.path("lot").asString(""), -1);
    State state = type.equals("lot") ? State.of(json) : null;
    if (state != null) {
      sight(lot, state);
    }
    return new Message(
        bytes,
        type,
        lot,
        json.path("version").asLong(-1),
        json.path("key").asString(""),
        json.path("status").asInt(0),
        json.path("code").asString(""),
        json.path("turn").asLong(0) > 0,
        json.path("ref").asLong(0),
        state,
        json);
  }

  /** The {@code lot} message that an update stands for. */
  public Message expand(Message base, Update update) {
    State old = Objects.requireNonNull(base.state());
    var state =
        new State(
            update.version(),
            old.status(),
            update.price(),
            update.ask(),
            update.bids(),
            old.reserveMet(),
            update.endsAt());
    int slot = Math.floorMod(update.version() + 61L * base.lot(), CACHE_SLOTS);
    Message message = expanded[slot];
    if (message == null
        || message.lot() != base.lot()
        || (base.lot() < 0 && !message.json().equals(base.json()))
        || message.current() != base.current()
        || !state.equals(message.state())) {
      sight(base.lot(), state);
      byte[] text = ("an update of lot " + base.lot() + " to v" + state.version()).getBytes(UTF_8);
      message =
          new Message(
              text,
              "lot",
              base.lot(),
              state.version(),
              "",
              0,
              "",
              base.current(),
              0,
              state,
              base.json());
      expanded[slot] = message;
    }
    return message;
  }

  /** Keeps a state that a client was shown, for the checker. */
  public void sight(int lot, State state) {
    firstSeen.putIfAbsent(
        new Seen(lot, state), Math.ceilDiv(reactor.now() - start, TICK_MICROS) * TICK_MICROS);
  }

  /** Whether a state may follow the version that its client holds. If not, it is reported. */
  public boolean isInOrder(long held, Message state) {
    if (state.version() < held) {
      reject(Promise.ORDER, "after version " + held, state);
    }
    return state.version() >= held;
  }

  /** Reports a message that its connection should never have been sent. */
  public void reject(Promise promise, String why, Message message) {
    reject(promise, why + ": " + message.text());
  }

  public void reject(Promise promise, String what) {
    if (violations.size() < MOST_VIOLATIONS) {
      violations.add(new Violation(promise, what));
    }
  }

  public List<Sighting> sightings() {
    return firstSeen.entrySet().stream()
        .filter(seen -> seen.getKey().lot() >= 0)
        .map(seen -> new Sighting(seen.getKey().lot(), seen.getKey().state(), seen.getValue()))
        .toList();
  }

  public List<Violation> violations() {
    return violations;
  }
}
