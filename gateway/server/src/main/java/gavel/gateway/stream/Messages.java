package gavel.gateway.stream;

import com.google.protobuf.CodedOutputStream;
import gavel.auction.state.BidRequest;
import gavel.auction.state.Editions;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.LotJson;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.gateway.json.SaleJson;
import gavel.gateway.json.Times;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.Edition;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** What the stream says, framed and ready to write. */
final class Messages {
  private Messages() {}

  static Topic topic(String sale, String lot) {
    return Topic.newBuilder().setSale(sale).setLot(lot).build();
  }

  static Topic editions(String sale) {
    return topic(sale, Editions.TOPIC);
  }

  static byte[] sale(Edition edition, long readWithinMillis) {
    return Frames.text(
        JsonWriter.object(
            out ->
                SaleJson.terms(out.text("type", "sale"), edition.getSale())
                    .texts("revised", edition.getRevisedList())
                    .number("read_within_ms", readWithinMillis)));
  }

  static byte[] lot(LotView view) {
    return Frames.text(LotJson.message(view));
  }

  static byte[] lot(LotView view, long ref) {
    return Frames.text(
        JsonWriter.object(out -> LotJson.state(out.text("type", "lot").number("ref", ref), view)));
  }

  static byte[] update(long sentAt, long ref, LotView view) {
    return varints(
        sentAt,
        ref,
        view.getVersion(),
        view.getBids(),
        view.getPrice(),
        view.getAsk(),
        view.getEndsAt());
  }

  static byte[] beat(long sentAt) {
    return varints(sentAt);
  }

  private static byte[] varints(long... numbers) {
    int size = 0;
    for (long number : numbers) {
      size += CodedOutputStream.computeUInt64SizeNoTag(number);
    }
    byte[] bytes = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      for (long number : numbers) {
        out.writeUInt64NoTag(number);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Frames.binary(bytes);
  }

  static byte[] same(List<String> lots) {
    return Frames.text(JsonWriter.object(out -> out.text("type", "same").texts("lots", lots)));
  }

  static byte[] signedIn(String bidder) {
    return Frames.text(
        JsonWriter.object(out -> out.text("type", "signed_in").textOrNull("bidder", bidder)));
  }

  /** For a bidder whose token is only for a sale other than the joined one. */
  static byte[] signedInElsewhere(String sale, String bidder) {
    return Frames.text(
        JsonWriter.object(
            out ->
                out.text("type", "signed_in")
                    .textOrNull("bidder", "")
                    .nested("elsewhere", only -> only.text("sale", sale).text("bidder", bidder))));
  }

  static byte[] answer(String idAsJson, int status, byte[] jsonBody) {
    byte[] head =
        ("{\"type\":\"answer\",\"id\":" + idAsJson + ",\"status\":" + status + ",\"body\":")
            .getBytes(StandardCharsets.UTF_8);
    return Frames.text(
        ByteBuffer.allocate(head.length + jsonBody.length + 1)
            .put(head)
            .put(jsonBody)
            .put((byte) '}')
            .array());
  }

  static byte[] notice(String type, LotView view, String reason) {
    return Frames.text(
        JsonWriter.object(out -> about(out.text("type", type), view).textIfAny("reason", reason)));
  }

  static byte[] bidDropped(LotView view, DroppedBid bid) {
    return Frames.text(
        JsonWriter.object(
            out -> LotJson.ownDroppedBid(about(out.text("type", "bid_dropped"), view), bid)));
  }

  static byte[] standing(LotView view, String bidder, Watch.Standing standing) {
    return Frames.text(
        JsonWriter.object(
            out ->
                about(out.text("type", "standing"), view)
                    .text("bidder", bidder)
                    .flag("leads", standing.leads())
                    .textIfAny("reason", standing.reason())
                    .number("adjustments", view.getAdjustments())
                    .numberIfAny("turn", view.getTurn())));
  }

  private static JsonWriter about(JsonWriter out, LotView view) {
    boolean adjusted = view.getAdjustments() > 0;
    int quantity = view.getQuantity();
    long price = adjusted ? view.getAdjustedHammer() / Math.max(1, quantity) : view.getPrice();
    return out.text("sale", view.getSale())
        .text("lot", view.getLot())
        .number("version", view.getVersion())
        .numberOrNull("price", price)
        .numberIfAny("quantity", quantity)
        .numberIfAny("adjusted_hammer", adjusted && quantity > 0 ? view.getAdjustedHammer() : 0);
  }

  static byte[] noLot(Topic topic) {
    return Frames.text(
        JsonWriter.object(out -> out.text("type", "no_lot").text("sale", topic.getSale())));
  }

  static byte[] stale(Topic topic) {
    return Frames.text(
        JsonWriter.object(
            out ->
                out.text("type", "stale")
                    .text("sale", topic.getSale())
                    .textOrNull("lot", topic.getLot())));
  }

  static byte[] reconnect() {
    return Frames.text(JsonWriter.object(out -> out.text("type", "reconnect")));
  }

  static byte[] pong(String idAsJson, long serverTime, Map<String, Long> saleTimes) {
    String json =
        "{\"type\":\"pong\",\"id\":"
            + idAsJson
            + ",\"server_time\":\""
            + Times.format(serverTime)
            + '"';
    if (!saleTimes.isEmpty()) {
      byte[] times = JsonWriter.object(out -> saleTimes.forEach(out::time));
      json += ",\"sale_times\":" + new String(times, StandardCharsets.UTF_8);
    }
    return Frames.text((json + "}").getBytes(StandardCharsets.UTF_8));
  }

  static byte[] error(Problem problem) {
    return Frames.text(RenderedAnswer.of(problem).message());
  }

  static byte[] error(Problem problem, Topic topic) {
    String lot = topic.getLot().equals(Editions.TOPIC) ? "" : topic.getLot();
    return Frames.text(RenderedAnswer.of(problem).message(topic.getSale(), lot, "", 0));
  }

  static byte[] error(Problem problem, BidRequest refused) {
    return Frames.text(
        RenderedAnswer.of(problem).message(refused.sale, refused.lot, refused.key, refused.amount));
  }

  /** Names as much of the refused message as can be read, so that the client can match it. */
  static byte[] error(Problem problem, Fields refused) {
    return Frames.text(
        RenderedAnswer.of(problem)
            .message(
                echo(refused, "sale"),
                echo(refused, "lot"),
                echo(refused, "key"),
                amount(refused)));
  }

  private static long amount(Fields message) {
    try {
      return message.optionalMoney("amount");
    } catch (Problem unreadable) {
      return 0;
    }
  }

  private static String echo(Fields message, String name) {
    try {
      return message.optionalText(name, Bids.MAX_KEY_CHARS);
    } catch (Problem unreadable) {
      return "";
    }
  }
}
