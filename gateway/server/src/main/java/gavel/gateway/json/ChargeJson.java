package gavel.gateway.json;

import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Charge;
import gavel.protocol.auction.ChargeLine;
import gavel.protocol.auction.SaleTerms;
import java.util.List;

/** A sale's charges and buyer classes in JSON, and the lines that they give. */
final class ChargeJson {
  /** The ledger has the real limits. */
  static final int MAX_ITEMS = 100;

  private static final List<BidSource> SOURCES =
      List.of(BidSource.INTERNET, BidSource.FLOOR, BidSource.TELEPHONE, BidSource.COMMISSION);

  private ChargeJson() {}

  static void read(Fields fields, SaleTerms.Builder terms) {
    fields.objects("charges", MAX_ITEMS).forEach(charge -> terms.addCharges(charge(charge)));
    for (Fields each : fields.objects("buyer_classes", MAX_ITEMS)) {
      each.only("code", "exempt_from");
      terms
          .addBuyerClassesBuilder()
          .setCode(each.id("code"))
          .addAllExemptFrom(codes(each, "exempt_from"));
    }
  }

  static List<String> codes(Fields fields, String name) {
    return fields.texts(name, MAX_ITEMS, Fields.MAX_LINE_CHARS);
  }

  private static Charge.Builder charge(Fields fields) {
    fields.only(
        "code",
        "title",
        "every_lot",
        "sources",
        "platforms",
        "replaces_premium",
        "threshold",
        "tiers",
        "flat",
        "minimum",
        "cap",
        "tax_bps");
    var charge =
        Charge.newBuilder()
            .setCode(fields.id("code"))
            .setTitle(fields.text("title", Fields.MAX_LINE_CHARS))
            .setEveryLot(fields.flag("every_lot"))
            .addAllPlatforms(codes(fields, "platforms"))
            .setReplacesPremium(fields.flag("replaces_premium"))
            .addAllTiers(SaleJson.tiers(fields, "tiers"))
            .setThreshold(fields.optionalNumber("threshold", 0, Fields.MAX_MONEY, 0))
            .setFlat(fields.optionalNumber("flat", 0, Fields.MAX_MONEY, 0))
            .setMinimum(fields.optionalNumber("minimum", 0, Fields.MAX_MONEY, 0))
            .setCap(fields.optionalMoney("cap"))
            .setTaxBps(SaleJson.bps(fields, "tax_bps"));
    codes(fields, "sources")
        .forEach(word -> charge.addSources(Fields.choose(fields.nameOf("sources"), word, SOURCES)));
    return charge;
  }

  static void write(JsonWriter out, SaleTerms terms) {
    if (terms.getChargesCount() > 0) {
      out.objects("charges", terms.getChargesList(), ChargeJson::charge);
    }
    if (terms.getBuyerClassesCount() > 0) {
      out.objects(
          "buyer_classes",
          terms.getBuyerClassesList(),
          (item, each) ->
              item.text("code", each.getCode()).texts("exempt_from", each.getExemptFromList()));
    }
  }

  static void charge(JsonWriter out, Charge charge) {
    out.text("code", charge.getCode())
        .text("title", charge.getTitle())
        .flag("every_lot", charge.getEveryLot())
        .texts("sources", charge.getSourcesList().stream().map(JsonWriter::wordFor).toList())
        .flag("replaces_premium", charge.getReplacesPremium())
        .objects("tiers", charge.getTiersList(), SaleJson::tier)
        .numberIfAny("threshold", charge.getThreshold())
        .numberIfAny("flat", charge.getFlat())
        .numberIfAny("minimum", charge.getMinimum())
        .numberIfAny("cap", charge.getCap())
        .numberIfAny("tax_bps", charge.getTaxBps());
    if (charge.getPlatformsCount() > 0) {
      out.texts("platforms", charge.getPlatformsList());
    }
  }

  static JsonWriter lines(JsonWriter out, List<ChargeLine> lines) {
    return lines.isEmpty()
        ? out
        : out.objects(
            "lines",
            lines,
            (item, line) ->
                item.text("code", line.getCode())
                    .text("title", line.getTitle())
                    .number("amount", line.getAmount()));
  }
}
