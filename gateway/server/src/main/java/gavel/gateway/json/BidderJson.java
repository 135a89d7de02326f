package gavel.gateway.json;

import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.MyBid;
import gavel.protocol.auction.MyBidPage;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.house.HouseBidder;
import java.util.List;

/** Registrations and a bidder's own bids in JSON. */
public final class BidderJson {
  private static final List<RegistrationStatus> STATUSES =
      List.of(RegistrationStatus.PENDING, RegistrationStatus.APPROVED, RegistrationStatus.DECLINED);

  private BidderJson() {}

  public static void registration(JsonWriter out, Registration registration) {
    out.text("sale", registration.getSale())
        .text("bidder", registration.getBidder())
        .textOrNull("name", registration.getName())
        .textOrNull("email", registration.getEmail())
        .textIfAny("consignor", registration.getConsignor())
        .textIfAny("buyer_class", registration.getBuyerClass())
        .word("status", registration.getStatus())
        .numberOrNull("paddle", registration.getPaddle());
    if (registration.getHouseStatus() != HouseBidder.Status.NONE) {
      out.word("house_status", registration.getHouseStatus());
    }
    if (!registration.getCommittedWithheld()) {
      out.number("committed", registration.getCommitted());
    }
    out.time("registered_at", registration.getRegisteredAt())
        .numberIfAny("accepted_conditions", registration.getAcceptedConditions());
    if (registration.getEitherOrsCount() > 0) {
      out.objects(
          "either_or",
          registration.getEitherOrsList(),
          (item, group) ->
              item.text("name", group.getName())
                  .number("buy", group.getBuy())
                  .texts("lots", group.getLotsList()));
    }
    if (registration.hasLimit()) {
      out.number("limit", registration.getLimit());
    }
  }

  /** Reads what staff say about a bidder. The caller has refused unknown fields. */
  public static BidderSpec spec(String bidder, Fields fields) {
    var spec =
        BidderSpec.newBuilder()
            .setBidder(bidder)
            .setName(fields.optionalText("name", Fields.MAX_LINE_CHARS))
            .setEmail(fields.optionalText("email", Fields.MAX_LINE_CHARS))
            .setPaddle(paddle(fields))
            .setClearLimit(fields.flag("clear_limit"))
            .setClearName(fields.flag("clear_name"))
            .setClearEmail(fields.flag("clear_email"))
            .setCreate(fields.flag("create"));
    if (fields.has("status")) {
      spec.setStatus(fields.choice("status", STATUSES));
    }
    if (fields.has("consignor")) {
      spec.setConsignor(fields.optionalText("consignor", Fields.MAX_LINE_CHARS));
    }
    if (fields.has("buyer_class")) {
      spec.setBuyerClass(fields.optionalText("buyer_class", Fields.MAX_LINE_CHARS));
    }
    if (fields.isNull("limit")) {
      // It could mean either "no limit" or "no change".
      throw Problem.invalid(fields.nameOf("limit") + " may not be null; clear_limit removes it");
    }
    if (fields.has("limit")) {
      spec.setLimit(fields.number("limit", 0, Fields.MAX_MONEY));
    }
    return spec.build();
  }

  public static RegistrationStatus status(String word) {
    return Fields.choose("status", word, STATUSES);
  }

  /** The field {@code paddle}, or zero. */
  public static int paddle(Fields fields) {
    return fields.has("paddle") ? requiredPaddle(fields) : 0;
  }

  public static int requiredPaddle(Fields fields) {
    return (int) fields.number("paddle", 1, 999_999_999);
  }

  public static void bids(JsonWriter out, MyBidPage page) {
    out.objects("bids", page.getBidsList(), BidderJson::bid).textOrNull("next", page.getNext());
    if (page.getWatchingCount() > 0) {
      out.texts("watching", page.getWatchingList());
    }
    if (!page.getRegistration().getBidder().isEmpty()) {
      out.nested("registration", inner -> registration(inner, page.getRegistration()));
    } else if (page.hasRegistration()) {
      out.textOrNull("registration", "");
    }
  }

  private static void bid(JsonWriter out, MyBid bid) {
    out.word("standing", bid.getStanding())
        .numberIfAny("amount", bid.getAmount())
        .numberIfAny("lowered_from", bid.getLoweredFrom())
        .numberIfAny("held", bid.getHeld())
        .numberIfAny("adjusted_hammer", bid.getView().getAdjustedHammer())
        .word("kind", bid.getKind())
        .nested("lot", lot -> LotJson.state(lot, bid.getView()));
    if (bid.hasDropped()) {
      out.nested("dropped", inner -> LotJson.ownDroppedBid(inner, bid.getDropped()));
    }
    if (bid.hasCut()) {
      out.numberIfAny("cut_to", bid.getCut().getMaximum()).text("cut_code", bid.getCut().getCode());
    }
  }
}
