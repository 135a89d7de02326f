package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Whatever has been cut, lowered or struck since, no row of a book is placed a second time. */
class OldBookPropertyTest extends ApiFixture {
  private static final List<String> CLIENTS = List.of("ada", "ben", "cy");
  private static final String HEADER = "Lot,Bidder,Amount\n";

  private final List<String> steps = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("gavel.fuzz", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRowIsPlacedTwice(int seed) {
    play(seed, false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norAmongBidsByHandAndOnline(int seed) {
    play(seed, true);
  }

  private void play(int seed, boolean online) {
    var random = new Random(seed);
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
    put(LOT, admin, "{'title':'Vase','opening':10000}").is(201);
    CLIENTS.forEach(client -> put(SALE + "/bidders/" + client, admin, "{}").is(201));
    put(SALE + "/bidders/dee", admin, "{}").is(201);
    var book = new StringBuilder(HEADER + "1,ada,500\n");
    post(SALE + "/bids/import", admin, book.toString()).is(200, "accepted=1");
    String lot = LOT;
    for (int step = 0; step < 40; step++) {
      String client = CLIENTS.get(random.nextInt(CLIENTS.size()));
      String bidder = SALE + "/bidders/" + client;
      long price = get(lot + "/entry", admin).json().path("price").asLong(0);
      switch (random.nextInt(online ? 12 : 9)) {
        case 0 -> act("PUT", bidder, "{'limit':%s}".formatted(price + 5_000));
        case 1 -> act("PUT", bidder, "{'status':'declined'}");
        case 2, 3 -> act("PUT", bidder, "{'status':'approved','clear_limit':true}");
        case 4 -> act("POST", lot + "/maximum", "{'amount':%s}".formatted(price));
        case 5 -> lot = strike(lot, random);
        case 9 -> bidOnline(lot, client, step);
        case 10, 11 -> book.append(cutABidByHand(lot, client, step));
        default -> {
          String row =
              "1,%s,%s\n".formatted(client, (price / 10_000 + 1 + random.nextInt(5)) * 100);
          if (act("POST", SALE + "/bids/import", HEADER + row).get("accepted").asInt() == 1) {
            book.append(row);
          }
        }
      }
      Reply again = post(SALE + "/bids/import?edits=replace", admin, book.toString()).is(200);
      assertThat(again.json().get("accepted").asInt()).as(String.join("\n", steps)).isZero();
    }
  }

  /** Returns the row that a book would have for that bid, or nothing if it was not cut. */
  private String cutABidByHand(String lot, String client, int step) {
    long price = get(lot + "/entry", admin).json().path("price").asLong(0);
    long pounds = (price / 100_000 + 3) * 1_000;
    String bid = "{'bidder':'%s','amount':%s00,'source':'commission'}".formatted(client, pounds);
    JsonNode receipt = act("POST", lot + "/bids", bid);
    if (!receipt.path("standing").asString("").equals("leading")
        || receipt.get("price").asLong() >= pounds * 100) {
      return "";
    }
    act("PUT", SALE + "/bidders/" + client, "{'status':'declined'}");
    boolean cut = bidOnline(lot, "dee", step);
    act("PUT", SALE + "/bidders/" + client, "{'status':'approved'}");
    return cut ? "1,%s,%s\n".formatted(client, pounds) : "";
  }

  /** Bids the ask, and returns whether that was accepted. */
  private boolean bidOnline(String lot, String client, int step) {
    String body = "{'amount':%s,'kind':'max'}".formatted(get(lot, admin).json().get("ask"));
    int status =
        send(
                "POST",
                lot + "/bids",
                bidder(client),
                body.replace('\'', '"'),
                "Idempotency-Key",
                "k" + step)
            .status();
    steps.add(client + " online " + body + " " + status);
    return status == 201;
  }

  /** Strikes any one bid, and returns the path of the lot on which bidding goes on. */
  private String strike(String lot, Random random) {
    List<JsonNode> bids =
        get(lot + "/history", admin)
            .json()
            .get("events")
            .valueStream()
            .filter(event -> event.get("type").asString().equals("bid_accepted"))
            .toList();
    if (bids.isEmpty()) {
      return lot;
    }
    JsonNode slip = bids.get(random.nextInt(bids.size()));
    JsonNode answer = strike(lot, List.of(slip));
    if (answer.path("code").asString("").equals("lot_conflict")) {
      // Maximums that staff have lowered can only be struck together.
      answer =
          strike(
              lot,
              bids.stream().filter(it -> it.get("bidder").equals(slip.get("bidder"))).toList());
    }
    return SALE + "/lots/" + answer.get("lot").asString();
  }

  private JsonNode strike(String lot, List<JsonNode> bids) {
    List<JsonNode> sequences = bids.stream().map(bid -> bid.get("sequence")).toList();
    return act("POST", lot + "/reoffer", "{'carry_bids':true,'strike':%s}".formatted(sequences));
  }

  private JsonNode act(String method, String path, String body) {
    Reply reply = send(method, path, admin, body.replace('\'', '"'));
    steps.add(path + " " + body + " " + reply.status());
    return reply.json();
  }
}
