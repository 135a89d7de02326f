package gavel.gateway.json;

import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Refusal;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.Consumer;

/**
 * A receipt or an RFC 9457 problem, for either interface. A recorded answer is rendered from the
 * ledger's record alone, so every retry gets the same bytes.
 */
public final class RenderedAnswer {
  private final int status;
  private final Consumer<JsonWriter> members;
  private final boolean namesBid;

  private RenderedAnswer(int status, boolean namesBid, Consumer<JsonWriter> members) {
    this.status = status;
    this.namesBid = namesBid;
    this.members = members;
  }

  public static RenderedAnswer of(Receipt receipt) {
    return new RenderedAnswer(
        201,
        true,
        out ->
            out.text("receipt", receipt.getReceipt())
                .text("sale", receipt.getSale())
                .text("lot", receipt.getLot())
                .text("key", receipt.getKey())
                .number("amount", receipt.getAmount())
                .word("kind", receipt.getKind())
                .text("standing", standing(receipt))
                .numberOrNull("price", receipt.getPrice())
                .number("version", receipt.getVersion())
                .time("ends_at", receipt.getEndsAt())
                .time("at", receipt.getAt()));
  }

  private static String standing(Receipt receipt) {
    if (receipt.getPrice() == 0) {
      return "held";
    }
    return receipt.getLeading() ? "leading" : "outbid";
  }

  public static RenderedAnswer of(Refusal refusal) {
    return new RenderedAnswer(
        refusal.getStatus(), !refusal.getKey().isEmpty(), out -> refusal(out, refusal));
  }

  public static RenderedAnswer of(Problem problem) {
    return new RenderedAnswer(
        problem.status(),
        false,
        out -> heading(out, problem.status(), problem.code(), problem.detail()));
  }

  /** The HTTP status. */
  public int status() {
    return status;
  }

  /** The HTTP body. */
  public byte[] body() {
    return JsonWriter.object(members);
  }

  /** The stream's message. */
  public byte[] message() {
    return message("", "", "", 0);
  }

  /** The stream's message, naming what it answers. Any may be empty, or 0. */
  public byte[] message(String sale, String lot, String key, long amount) {
    return JsonWriter.object(
        out -> {
          members.accept(out.text("type", status == 201 ? "receipt" : "error"));
          if (!namesBid) {
            out.textIfAny("sale", sale)
                .textIfAny("lot", lot)
                .textIfAny("key", key)
                .numberIfAny("amount", amount);
          }
        });
  }

  /** The members that every problem starts with. */
  public static JsonWriter heading(JsonWriter out, int status, String code, String detail) {
    return out.text("title", HttpResponseStatus.valueOf(status).reasonPhrase())
        .number("status", status)
        .text("code", code)
        .text("detail", detail);
  }

  private static void refusal(JsonWriter out, Refusal refusal) {
    heading(out, refusal.getStatus(), refusal.getCode(), Problem.detailOf(refusal));
    if (!refusal.getKey().isEmpty()) {
      out.text("sale", refusal.getSale())
          .text("lot", refusal.getLot())
          .text("key", refusal.getKey())
          .number("amount", refusal.getAmount())
          .word("kind", refusal.getKind());
    }
    out.timeIfAny("at", refusal.getAt())
        .timeIfAny("received_at", refusal.getReceivedAt())
        .numberIfAny("version", refusal.getVersion())
        .numberIfAny("ask", refusal.getAsk())
        .timeIfAny("ends_at", refusal.getEndsAt())
        .numberIfAny("rung_below", refusal.getRungBelow())
        .numberIfAny("rung_above", refusal.getRungAbove());
    if (refusal.getAccountsCount() > 0) {
      out.texts("accounts", refusal.getAccountsList());
    }
    if (refusal.getProblemsCount() > 0) {
      out.objects(
          "problems",
          refusal.getProblemsList(),
          (item, problem) ->
              item.number("index", problem.getIndex())
                  .text("id", problem.getId())
                  .text("field", problem.getField())
                  .text("detail", problem.getDetail()));
    }
  }
}
