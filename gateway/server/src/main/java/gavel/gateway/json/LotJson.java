package gavel.gateway.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotView;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Lots and their history in JSON. */
public final class LotJson {
  private LotJson() {}

  /** Decodes what a ledger published. */
  public static LotView view(ByteString bytes) {
    try {
      return LotView.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a ledger sent an unreadable lot", e);
    }
  }

  /** The stream's {@code lot} message. */
  public static byte[] message(LotView view) {
    return JsonWriter.object(out -> state(out.text("type", "lot"), view));
  }

  /** The public state. It never names the leader. */
  public static void state(JsonWriter out, LotView view) {
    out.text("sale", view.getSale())
        .text("lot", view.getLot())
        .text("title", view.getTitle())
        .number("version", view.getVersion())
        .word("status", view.getStatus())
        .numberOrNull("price", view.getPrice())
        .number("ask", view.getAsk())
        .number("bids", view.getBids())
        .flag("reserve_met", view.getReserveMet())
        .time("ends_at", view.getEndsAt())
        .timeIfAny("paused_at", view.getPausedAt())
        .timeIfAny("fair_warning_ends_at", view.getFairWarningEndsAt())
        .textIfAny("reoffered_as", view.getReofferedAs())
        .textIfAny("reoffer_of", view.getReofferOf())
        .textIfAny("number", view.getNumber())
        .numberIfAny("quantity", view.getQuantity())
        .numberIfAny("turn", view.getTurn());
    if (view.getBidsCarried()) {
      out.flag("bids_carried", true);
    }
  }

  /** The state and the public part of the catalogue entry. */
  public static void entry(JsonWriter out, LotEntry entry) {
    LotSpec spec = entry.getSpec();
    state(out, entry.getView());
    out.number("opening", spec.getOpening())
        .textIfAny("description", spec.getDescription())
        .textIfAny("condition", spec.getCondition())
        .numberIfAny("low_estimate", spec.getLowEstimate())
        .numberIfAny("high_estimate", spec.getHighEstimate())
        .textIfAny("closing_group", spec.getClosingGroup())
        .textIfAny("tax_code", spec.getTaxCode());
    out.textIfAny("notice", spec.getNotice()).timeIfAny("notice_at", entry.getNoticeAt());
    NamedValueJson.write(out, "attributes", spec.getAttributesList());
    if (spec.getChargesCount() > 0) {
      out.texts("charges", spec.getChargesList());
    }
    out.numberIfAny("step", entry.getStep());
    if (!entry.getLeaderPlatform().isEmpty()) {
      out.text("leader_source", "platform").text("leader_platform", entry.getLeaderPlatform());
    } else if (entry.hasLeaderSource()) {
      out.word("leader_source", entry.getLeaderSource());
    }
    if (entry.hasAdjustedHammer()) {
      out.number("adjusted_hammer", entry.getAdjustedHammer());
    }
    if (spec.getImagesCount() > 0) {
      out.texts("images", spec.getImagesList());
    }
  }

  /** The entry, and whatever else the ledger told this caller: nothing, unless they are staff. */
  public static void fullEntry(JsonWriter out, LotEntry entry) {
    entry(out, entry);
    out.numberIfAny("reserve", entry.getSpec().getReserve())
        .textIfAny("consignor", entry.getSpec().getConsignor())
        .textIfAny("leader", entry.getView().getLeader())
        .textIfAny("buyer_name", entry.getBuyerName())
        .numberIfAny("buyer_paddle", entry.getBuyerPaddle());
    NamedValueJson.write(out, "metadata", entry.getSpec().getMetadataList());
    if (entry.hasSettlement()) {
      out.nested("settlement", inner -> MoneyJson.settlement(inner, entry.getSettlement()));
    }
    if (entry.hasCarried()) {
      out.nested("carried", inner -> carried(inner, entry.getCarried()));
    }
  }

  private static void carried(JsonWriter out, LotEntry.Carried carried) {
    out.number("bids", carried.getBids())
        .number("dropped", carried.getDropped())
        .objects("dropped_bids", carried.getDroppedBidsList(), LotJson::droppedBid);
  }

  private static void droppedBid(JsonWriter out, DroppedBid bid) {
    out.number("sequence", bid.getSequence()).textIfAny("bidder", bid.getBidder());
    ownDroppedBid(out, bid);
  }

  /** As its bidder is told of it. */
  public static void ownDroppedBid(JsonWriter out, DroppedBid bid) {
    out.numberIfAny("amount", bid.getAmount())
        .word("kind", bid.getKind())
        .text("code", bid.getCode());
  }

  /** Reads a catalogue entry. A {@code lot} among the fields must agree with the one given. */
  public static LotSpec spec(String lot, Fields fields, @Nullable ZoneId zone) {
    return read(lot, fields, zone)
        .setTitle(fields.text("title", Fields.MAX_LINE_CHARS))
        .setOpening(fields.money("opening"))
        .build();
  }

  /** The entry with those members replaced that the fields have. A null clears one. */
  public static LotSpec edited(LotSpec before, Fields fields, @Nullable ZoneId zone) {
    LotSpec.Builder given = read(before.getLot(), fields, zone);
    LotSpec.Builder after = before.toBuilder();
    for (var field : LotSpec.getDescriptor().getFields()) {
      if (fields.has(field.getName()) || fields.isNull(field.getName())) {
        after.setField(field, given.getField(field));
      }
    }
    return after.build();
  }

  private static LotSpec.Builder read(String lot, Fields fields, @Nullable ZoneId zone) {
    fields.only(
        "lot",
        "title",
        "opening",
        "reserve",
        "ends_at",
        "description",
        "condition",
        "low_estimate",
        "high_estimate",
        "images",
        "tax_code",
        "charges",
        "quantity",
        "closing_group",
        "consignor",
        "attributes",
        "metadata",
        "notice");
    if (fields.has("lot") && !fields.id("lot").equals(lot)) {
      throw Problem.invalid("lot differs from the lot in the path");
    }
    int quantity = (int) fields.optionalNumber("quantity", 1, SizeLimits.MAX_QUANTITY, 1);
    return LotSpec.newBuilder()
        .setLot(lot)
        .setTitle(fields.optionalText("title", Fields.MAX_LINE_CHARS))
        .setOpening(fields.optionalMoney("opening"))
        .setReserve(fields.optionalMoney("reserve"))
        .setEndsAt(fields.has("ends_at") ? fields.time("ends_at", zone) : 0)
        .setDescription(fields.optionalText("description", Fields.MAX_PROSE_CHARS))
        .setCondition(fields.optionalText("condition", Fields.MAX_PROSE_CHARS))
        .setLowEstimate(fields.optionalMoney("low_estimate"))
        .setHighEstimate(fields.optionalMoney("high_estimate"))
        .addAllImages(fields.texts("images", 50, 2_000))
        .setQuantity(quantity == 1 ? 0 : quantity)
        .setClosingGroup(fields.optionalId("closing_group"))
        .setTaxCode(fields.optionalId("tax_code"))
        .addAllCharges(ChargeJson.codes(fields, "charges").stream().sorted().toList())
        .setConsignor(fields.optionalText("consignor", Fields.MAX_LINE_CHARS))
        .addAllAttributes(NamedValueJson.read(fields, "attributes"))
        .addAllMetadata(NamedValueJson.read(fields, "metadata"))
        .setNotice(fields.optionalText("notice", Fields.MAX_PROSE_CHARS));
  }

  /** Where a bid came from. */
  public static void source(JsonWriter out, BidSource source, String platform) {
    if (platform.isEmpty()) {
      out.word("source", source);
    } else {
      out.text("source", "platform").text("platform", platform);
    }
  }

  /** What a client asked of their maximum. */
  public static void instructions(JsonWriter out, String eitherOr, boolean plusOne) {
    out.textIfAny("either_or", eitherOr);
    if (plusOne) {
      out.flag("plus_one", true);
    }
  }

  public static void event(JsonWriter out, Event event) {
    out.word("type", event.getType())
        .number("sequence", event.getSequence())
        .time("at", event.getAt())
        .textIfAny("bidder", event.getBidder())
        .textIfAny("name", event.getName())
        .numberIfAny("paddle", event.getPaddle())
        .textIfAny("key", event.getKey())
        .numberIfAny("amount", event.getAmount());
    if (event.getType() == Event.Type.BID_ACCEPTED
        || event.getType() == Event.Type.BID_REFUSED
        || event.getType() == Event.Type.BID_HELD
        || event.getType() == Event.Type.BID_DROPPED) {
      source(out.word("kind", event.getKind()), event.getSource(), event.getPlatform());
    }
    instructions(out, event.getEitherOr(), event.getPlusOneAt() != 0);
    if (event.getType() == Event.Type.BID_ACCEPTED) {
      out.text("standing", event.getLeading() ? "leading" : "outbid");
    }
    if (event.getWasHeld()) {
      out.flag("was_held", true);
    }
    if (event.hasStep()) {
      out.number("step", event.getStep());
    }
    if (event.getType() == Event.Type.ANNOUNCED) {
      out.text("message", event.getMessage());
    }
    if (event.getOverride()) {
      out.flag("override", true);
    }
    if (event.getVersion() != 0) {
      out.number("version", event.getVersion())
          .word("status", event.getStatus())
          .numberOrNull("price", event.getPrice())
          .time("ends_at", event.getEndsAt());
    }
    out.textIfAny("code", event.getCode())
        .numberIfAny("carried_from", event.getCarriedFrom())
        .textIfAny("with_lot", event.getWithLot())
        .numberIfAny("conditions_version", event.getConditionsVersion())
        .textIfAny("by", event.getBy())
        .textIfAny("reason", event.getReason())
        .numberIfAny("shift_ms", event.getShiftMs());
    if (event.hasDifference()) {
      DifferenceJson.changes(out, event.getDifference());
    }
  }
}
