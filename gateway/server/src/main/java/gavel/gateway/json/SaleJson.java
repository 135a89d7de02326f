package gavel.gateway.json;

import gavel.protocol.auction.Change;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.SaleSummary;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleView;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Sales in JSON. Only shapes are checked here: the ledger applies the rules. */
public final class SaleJson {
  private static final int MAX_BANDS = 100;
  private static final long MAX_BPS = 10_000;
  private static final long DAY_MS = 86_400_000;

  /** A logged command cannot gain an enum, so the terms have a flag for this. */
  private enum Book {
    OPEN,
    SEALED
  }

  private SaleJson() {}

  public static SaleTerms terms(Fields fields) {
    fields.only(
        "title",
        "currency",
        "kind",
        "registration",
        "increments",
        "soft_close_ms",
        "premium",
        "tax_bps",
        "tax_codes",
        "charges",
        "buyer_classes",
        "platforms",
        "default_limit",
        "max_keys_per_bidder",
        "fair_warning_ms",
        "time_zone",
        "description",
        "visibility",
        "bidding_opens_at",
        "starts_at",
        "venue",
        "book",
        "first_online_paddle");
    var terms =
        SaleTerms.newBuilder()
            .setTitle(fields.text("title", Fields.MAX_LINE_CHARS))
            .setCurrency(fields.id("currency"))
            .setKind(
                fields.optionalChoice("kind", List.of(SaleTerms.Kind.TIMED, SaleTerms.Kind.LIVE)))
            .setRegistration(
                fields.optionalChoice(
                    "registration",
                    List.of(SaleTerms.Admission.APPROVAL, SaleTerms.Admission.OPEN)))
            .setTaxBps(bps(fields, "tax_bps"))
            .setTimeZone(zoneName(fields))
            .setVenue(fields.optionalText("venue", Fields.MAX_LINE_CHARS))
            .setDescription(fields.optionalText("description", Fields.MAX_PROSE_CHARS));
    readIncrements(fields, terms);
    if (fields.has("visibility")) {
      terms.setVisibility(
          fields.choice(
              "visibility",
              List.of(
                  SaleTerms.Visibility.DRAFT,
                  SaleTerms.Visibility.UNLISTED,
                  SaleTerms.Visibility.PUBLIC)));
    }
    if (fields.has("starts_at")) {
      terms.setStartsAt(fields.time("starts_at", zone(terms.getTimeZone())));
    }
    if (fields.has("book")) {
      terms.setSealedBook(fields.choice("book", List.of(Book.values())) == Book.SEALED);
    }
    if (fields.has("bidding_opens_at")) {
      terms.setBiddingOpensAt(fields.time("bidding_opens_at", zone(terms.getTimeZone())));
    }
    terms.addAllPremium(tiers(fields, "premium"));
    ChargeJson.read(fields, terms);
    PlatformJson.read(fields, terms);
    for (Fields code : fields.objects("tax_codes", MAX_BANDS)) {
      code.only("code", "hammer_bps", "premium_bps");
      terms
          .addTaxCodesBuilder()
          .setCode(code.id("code"))
          .setHammerBps(bps(code, "hammer_bps"))
          .setPremiumBps(bps(code, "premium_bps"));
    }
    if (fields.has("soft_close_ms")) {
      terms.setSoftCloseMs(fields.number("soft_close_ms", 0, DAY_MS));
    }
    if (fields.has("fair_warning_ms")) {
      terms.setFairWarningMs(fields.number("fair_warning_ms", 0, DAY_MS));
    }
    if (fields.has("default_limit")) {
      terms.setDefaultLimit(fields.number("default_limit", 0, Fields.MAX_MONEY));
    }
    if (fields.has("max_keys_per_bidder")) {
      terms.setMaxKeysPerBidder((int) fields.number("max_keys_per_bidder", 1, Integer.MAX_VALUE));
    }
    if (fields.has("first_online_paddle")) {
      terms.setFirstOnlinePaddle((int) fields.number("first_online_paddle", 1, Integer.MAX_VALUE));
    }
    return terms.build();
  }

  private static void readIncrements(Fields fields, SaleTerms.Builder terms) {
    if (fields.isText("increments") && fields.id("increments").equals("saleroom")) {
      return;
    }
    if (fields.isText("increments")) {
      throw Problem.invalid("increments must be a table or \"saleroom\"");
    }
    for (Fields band : fields.objects("increments", MAX_BANDS)) {
      band.only("from", "step");
      terms
          .addIncrementsBuilder()
          .setFrom(band.number("from", 0, Fields.MAX_MONEY))
          .setStep(band.money("step"));
    }
    if (fields.has("increments") && terms.getIncrementsCount() == 0) {
      throw Problem.invalid("increments needs at least one band");
    }
  }

  static List<SaleTerms.PremiumTier> tiers(Fields fields, String name) {
    return fields.objects(name, MAX_BANDS).stream()
        .map(
            tier ->
                SaleTerms.PremiumTier.newBuilder()
                    .setFrom(tier.only("from", "bps").number("from", 0, Fields.MAX_MONEY))
                    .setBps((int) tier.number("bps", 0, MAX_BPS))
                    .build())
        .toList();
  }

  static void tier(JsonWriter out, SaleTerms.PremiumTier tier) {
    out.number("from", tier.getFrom()).number("bps", tier.getBps());
  }

  static int bps(Fields fields, String name) {
    return (int) fields.optionalNumber(name, 0, MAX_BPS, 0);
  }

  private static String zoneName(Fields fields) {
    String name = fields.optionalId("time_zone");
    if (!name.isEmpty() && !ZoneId.getAvailableZoneIds().contains(name)) {
      throw Problem.invalid("time_zone must be an IANA name such as Europe/London");
    }
    return name;
  }

  /** The zone in which a sale's local times are read, if it has one. */
  public static @Nullable ZoneId zone(SaleView sale) {
    return zone(sale.getTerms().getTimeZone());
  }

  private static @Nullable ZoneId zone(String name) {
    return name.isEmpty() ? null : ZoneId.of(name);
  }

  /** All that changes only with the sale's edition. */
  public static JsonWriter terms(JsonWriter out, SaleView sale) {
    SaleTerms terms = sale.getTerms();
    out.text("sale", sale.getSale())
        .text("house", sale.getHouse())
        .text("title", terms.getTitle())
        .textIfAny("description", terms.getDescription())
        .text("currency", terms.getCurrency())
        .number("minor_digits", sale.getMinorDigits())
        .word("kind", terms.getKind())
        .word("registration", terms.getRegistration());
    if (terms.getIncrementsCount() == 0) {
      out.text("increments", "saleroom");
    } else {
      out.objects(
          "increments",
          terms.getIncrementsList(),
          (item, band) -> item.number("from", band.getFrom()).number("step", band.getStep()));
    }
    out.number("soft_close_ms", terms.getSoftCloseMs())
        .objects("premium", terms.getPremiumList(), SaleJson::tier)
        .number("tax_bps", terms.getTaxBps())
        .objects(
            "tax_codes",
            terms.getTaxCodesList(),
            (item, code) ->
                item.text("code", code.getCode())
                    .number("hammer_bps", code.getHammerBps())
                    .number("premium_bps", code.getPremiumBps()));
    ChargeJson.write(out, terms);
    PlatformJson.write(out, terms);
    if (terms.hasVisibility()) {
      out.word("visibility", terms.getVisibility());
    }
    out.timeIfAny("starts_at", terms.getStartsAt()).textIfAny("venue", terms.getVenue());
    out.numberIfAny("conditions_version", sale.getConditionsVersion());
    out.textIfAny("room_message", sale.getRoomMessage())
        .textIfAny("bidders_message", sale.getBiddersMessage())
        .numberIfAny("running_order", sale.getRunningOrder());
    if (terms.getSealedBook()) {
      out.word("book", Book.SEALED);
    }
    out.timeIfAny("bidding_opens_at", terms.getBiddingOpensAt());
    out.numberIfAny("first_online_paddle", terms.getFirstOnlinePaddle());
    if (terms.hasDefaultLimit()) {
      out.number("default_limit", terms.getDefaultLimit());
    }
    return out.number("max_keys_per_bidder", terms.getMaxKeysPerBidder())
        .number("fair_warning_ms", terms.getFairWarningMs())
        .textIfAny("time_zone", terms.getTimeZone())
        .number("edition", sale.getEdition());
  }

  public static void sale(JsonWriter out, SaleView sale) {
    terms(out, sale)
        .flag("paused", sale.getPaused())
        .textOrNull("current_lot", sale.getCurrentLot())
        .number("lots", sale.getLots())
        .number("open_lots", sale.getOpenLots())
        .numberIfAny("void_lots", sale.getVoidLots())
        .numberIfAny("second_offers", sale.getSecondOffers())
        .time("created_at", sale.getCreatedAt());
  }

  public static void summary(JsonWriter out, SaleSummary summary) {
    out.nested("sale", sale -> sale(sale, summary.getSale()))
        .numberIfAny("revision", summary.getSale().getRevision())
        .number("sold", summary.getSold())
        .number("passed", summary.getPassed())
        .number("withdrawn", summary.getWithdrawn())
        .number("void", summary.getVoided())
        .number("cancelled", summary.getCancelled())
        .number("unsettled", summary.getUnsettled())
        .number("bidders", summary.getBidders())
        .number("pending_bidders", summary.getPendingBidders())
        .number("approved_bidders", summary.getApprovedBidders());
    if (summary.getChargesHeld()) {
      out.flag("charges_held", true);
    }
    if (summary.hasTotals()) {
      out.nested("totals", totals -> MoneyJson.amounts(totals, summary.getTotals()));
    }
  }

  /** {@code rows} gives the row in the file for a place in the list, or 0 if there is no file. */
  public static JsonWriter imported(
      JsonWriter out, Imported imported, List<Change> changes, IntUnaryOperator rows) {
    out.number("created", imported.getCreated())
        .number("updated", imported.getUpdated())
        .number("unchanged", imported.getUnchanged())
        .flag("dry_run", imported.getDryRun());
    return imported.getDryRun()
        ? out.objects("changes", changes, (item, change) -> change(item, change, rows))
        : out;
  }

  private static void change(JsonWriter out, Change change, IntUnaryOperator rows) {
    out.numberIfAny("row", rows.applyAsInt(change.getIndex()))
        .text("id", change.getId())
        .text("field", change.getField());
    value(out, "from", change.getFrom());
    value(out, "to", change.getTo());
  }

  private static void value(JsonWriter out, String name, Change.Value value) {
    switch (value.getKindCase()) {
      case AMOUNT -> out.number(name, value.getAmount());
      case TIME -> out.time(name, value.getTime());
      case TEXT, KIND_NOT_SET -> out.textOrNull(name, value.getText());
    }
  }
}
