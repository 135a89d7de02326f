package gavel.auction.state;

import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import java.util.Locale;

/** Every way to be refused. The name in lower case is the stable public code. */
public enum Code {
  INVALID(400),
  FORBIDDEN(403),
  NO_SUCH_SALE(404),
  NO_SUCH_LOT(404),
  NO_SUCH_BIDDER(404),
  NOT_CLOSED(404),
  NO_INVOICE(404),
  NO_CONDITIONS(404),
  NO_SUCH_GROUP(404),
  TOO_LOW(409),
  OFF_INCREMENT(409),
  CLOSED(409),
  ALREADY_LEADING(409),
  ALREADY_HELD(409),
  NO_SEALED_BID(409),
  NO_CALL(409),
  NOT_APPROVED(409),
  CONDITIONS_NOT_ACCEPTED(409),
  CONDITIONS_CHANGED(409),
  OVER_LIMIT(409),
  OWN_LOT(409),
  EITHER_OR(409),
  RESULT_DIFFERS(409),
  PAUSED(409),
  NOT_ON_BLOCK(409),
  NOT_OPEN_YET(409),
  HAMMERED(409),
  ABANDONED(409),
  CHARGES_CHANGED(409),
  LOT_CHANGED(409),
  STALE_VERSION(409),
  BLOCK_OCCUPIED(409),
  NOT_HAMMERED(409),
  NO_BIDS(409),
  RESERVE_NOT_MET(409),
  RESERVE_MET(409),
  BUYER_NEEDED(409),
  NOT_LIVE(409),
  DRAFT(409),
  NOT_DRAFT(409),
  SALE_ID_TAKEN(409),
  TERMS_FIXED(409),
  LOT_CONFLICT(409),
  LOT_EXISTS(409),
  PADDLE_TAKEN(409),
  BIDDER_EXISTS(409),
  RESERVE_RAISED(409),
  MAXIMUM_RAISED(409),
  NOT_LEADING(409),
  NOT_SOLD(409),
  BOOKING_DIFFERS(409),
  NOT_HELD(409),
  TERMS_UNKNOWN(409),
  ACCOUNTS_UNKNOWN(409),
  LINK_USED(409),
  SALE_CHANGED(409),
  EDITED_MEANWHILE(409),
  WATCHLIST_FULL(409),
  ERASED(410),
  SALE_DELETED(410),
  TOO_LARGE(413),
  KEY_REUSED(422),
  TOO_MANY_KEYS(429),
  INTERNAL(500),
  IMPORTING(503),
  RECOVERING(503),
  UPGRADING(503),
  OUTCOME_UNKNOWN(503);

  private final int status;
  private final String code = name().toLowerCase(Locale.ROOT);

  Code(int status) {
    this.status = status;
  }

  public Refusal.Builder refusal(String detail) {
    return Refusal.newBuilder().setStatus(status).setCode(code).setDetail(detail);
  }

  public String word() {
    return code;
  }

  public Result result(String detail) {
    return result(refusal(detail));
  }

  public static Result result(Refusal.Builder refusal) {
    return Result.newBuilder().setRefusal(refusal).build();
  }

  public static Result noSuchLot(String lot) {
    return NO_SUCH_LOT.result("the sale has no lot " + SizeLimits.quote(lot));
  }

  public static Result noSuchBidder() {
    return NO_SUCH_BIDDER.result("no such bidder is registered for the sale");
  }
}
