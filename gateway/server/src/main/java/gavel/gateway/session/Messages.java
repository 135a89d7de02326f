package gavel.gateway.session;

import gavel.auction.state.BidRequest;
import gavel.gateway.fanout.Frames;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.LotJson;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.LotView;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** What the stream says to one client alone, framed and ready to write. */
public final class Messages {
  private Messages() {}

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

  static byte[] bidding(String sale, boolean isHere) {
    String via = isHere ? "stream" : "gateway";
    return Frames.text(
        JsonWriter.object(out -> out.text("type", "bidding").text("sale", sale).text("via", via)));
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

  static byte[] standing(LotView view, String bidder, Standing standing) {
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

  static byte[] error(Problem problem, BidRequest refused) {
    return Frames.text(
        RenderedAnswer.of(problem).message(refused.sale, refused.lot, refused.key, refused.amount));
  }

  /** Names as much of the refused message as can be read, so that the client can match it. */
  public static byte[] error(Problem problem, Fields refused) {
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
