package gavel.gateway.json;

import gavel.protocol.Outcomes;
import gavel.protocol.PlatformIds;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Invoice;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;

/** Settlements and invoices in JSON. */
public final class MoneyJson {
  private MoneyJson() {}

  /** The settlement as frozen at the close, and the adjustments made since. */
  public static void settlement(JsonWriter out, SettlementView view) {
    Settlement settlement = view.getSettlement();
    out.text("id", settlement.getId())
        .text("status", status(view.getSettled()))
        .textOrNull("buyer", settlement.getBuyer())
        .textIfAny("platform", PlatformIds.platform(settlement.getBuyer()))
        .number("hammer", settlement.getHammer())
        .number("premium", settlement.getPremium())
        .number("tax", settlement.getTax())
        .number("total", settlement.getTotal())
        .text("currency", settlement.getCurrency())
        .numberOrNull("paddle", settlement.getPaddle())
        .word("outcome", settlement.getOutcome())
        .time("closed_at", settlement.getClosedAt())
        .textIfAny("consignor", settlement.getConsignor())
        .numberIfAny("quantity", settlement.getQuantity())
        .objects("adjustments", view.getAdjustmentsList(), MoneyJson::adjustment);
    ChargeJson.lines(out, settlement.getLinesList());
    NamedValueJson.write(out, "metadata", settlement.getMetadataList());
  }

  private static void adjustment(JsonWriter out, Adjustment adjustment) {
    amounts(out.text("id", adjustment.getId()), adjustment.getAmounts())
        .textIfAny("outcome", adjustment.getBuyer().isEmpty() ? Outcomes.CANCELLED : "")
        .textOrNull("buyer", adjustment.getBuyer())
        .textIfAny("platform", PlatformIds.platform(adjustment.getBuyer()))
        .numberOrNull("paddle", adjustment.getPaddle())
        .time("at", adjustment.getAt())
        .text("by", adjustment.getBy())
        .textIfAny("reason", adjustment.getReason());
    if (adjustment.hasPremiumStated()) {
      out.flag("premium_stated", adjustment.getPremiumStated());
    }
    if (adjustment.hasTaxStated()) {
      out.flag("tax_stated", adjustment.getTaxStated());
    }
  }

  public static void invoice(JsonWriter out, Invoice invoice) {
    out.text("sale", invoice.getSale())
        .text(
            "reference",
            reference(invoice.getSale(), invoice.getReference(), invoice.getBuyer().getPaddle()))
        .text("currency", invoice.getCurrency())
        .nested("buyer", buyer -> BidderJson.registration(buyer, invoice.getBuyer()))
        .objects(
            "lines",
            invoice.getLinesList(),
            (item, line) ->
                amounts(
                        item.text("lot", line.getLot())
                            .textIfAny("number", line.getNumber())
                            .numberIfAny("quantity", line.getQuantity())
                            .numberIfAny("paddle", line.getPaddle())
                            .text("title", line.getTitle()),
                        line.getAmounts())
                    .text("settlement", line.getSettlement())
                    .text("status", status(line.getSettled()))
                    .time("closed_at", line.getClosedAt())
                    .flag("adjusted", line.getAdjusted()))
        .nested("totals", totals -> amounts(totals, invoice.getTotals()));
  }

  /** An invoice's reference. A ledger gives none where the buyer's paddle serves. */
  public static String reference(String sale, String given, int paddle) {
    return sale + "/" + (given.isEmpty() ? "" + paddle : given);
  }

  /** Whether the accounts system has taken a settlement, in a word. */
  public static String status(boolean settled) {
    return settled ? "settled" : "pending";
  }

  static JsonWriter amounts(JsonWriter out, Amounts amounts) {
    out.number("hammer", amounts.getHammer())
        .number("premium", amounts.getPremium())
        .number("tax", amounts.getTax())
        .number("total", amounts.getTotal());
    return ChargeJson.lines(out, amounts.getLinesList());
  }
}
