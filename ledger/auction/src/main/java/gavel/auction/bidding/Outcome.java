package gavel.auction.bidding;

import com.google.protobuf.ByteString;
import gavel.auction.state.BidRequest;
import gavel.auction.state.Code;
import gavel.auction.state.Money;
import gavel.auction.state.Wait;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventOrBuilder;
import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.LoggedEventOrBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a bid, less what the bid itself says. One instance is filled again for each bid.
 * Retries are rendered afresh, so what {@link #toResult} makes of these fields may never change.
 */
public final class Outcome {
  private static final int RECORDED_REFUSAL = 409;

  /**
   * If set, this Result is the whole answer: a refusal that is not recorded, or one stored whole.
   */
  public @Nullable ByteString encoded;

  /** Set if that answer tells the bid to wait. */
  public @Nullable Wait wait;

  /** The refusal's code, or "" if the bid was accepted. */
  public String code = "";

  public long at;
  public long version;
  public long endsAt;

  // Of an accepted bid.
  public boolean leading;
  public long price;
  public long bidderNumber;
  public long serial;

  // Of a refused one.
  public long ask;
  public long receivedAt;
  public long rungBelow;
  public long rungAbove;
  public String currency = "";

  /** Empty for {@link #underAsk}, which is nearly every refusal in a storm. */
  public String detail = "";

  public static String underAsk(long ask, String currency) {
    return "the ask is " + Money.format(ask, currency);
  }

  /** A held bid has no standing, and its receipt says so by having no price. */
  static long priceOf(EventOrBuilder bid) {
    return bid.getType() == Event.Type.BID_HELD ? 0 : bid.getPrice();
  }

  Outcome of(LoggedEventOrBuilder record, String currency) {
    Event event = record.getEvent();
    encoded = null;
    wait = null;
    code = event.getCode();
    at = event.getAt();
    version = event.getVersion();
    endsAt = event.getEndsAt();
    leading = event.getLeading();
    price = priceOf(event);
    bidderNumber = record.getBidderNumber();
    serial = record.getSerial();
    ask = record.getAsk();
    receivedAt = record.getReceivedAt();
    rungBelow = record.getRungBelow();
    rungAbove = record.getRungAbove();
    detail = record.getDetail();
    this.currency = currency;
    return this;
  }

  public Outcome whole(ByteString result) {
    encoded = result;
    wait = null;
    return this;
  }

  public Outcome waiting(Wait why) {
    encoded = why.bytes();
    wait = why;
    return this;
  }

  public Outcome whole(Result result) {
    return whole(result.toByteString());
  }

  /** The encoded Result for the bid that this answers. */
  public ByteString toResult(BidRequest bid) {
    return encoded != null ? encoded : result(bid).toByteString();
  }

  /** The Result, unless it is {@link #encoded}. */
  public Result result(BidRequest bid) {
    if (!code.isEmpty()) {
      return Code.result(
          Refusal.newBuilder()
              .setStatus(RECORDED_REFUSAL)
              .setCode(code)
              .setDetail(detail.isEmpty() ? underAsk(ask, currency) : detail)
              .setSale(bid.sale)
              .setLot(bid.lot)
              .setKey(bid.key)
              .setAmount(bid.amount)
              .setKind(bid.kind)
              .setAt(at)
              .setVersion(version)
              .setAsk(ask)
              .setEndsAt(endsAt)
              .setRungBelow(rungBelow)
              .setRungAbove(rungAbove)
              .setReceivedAt(receivedAt));
    }
    return Result.newBuilder()
        .setReceipt(
            Receipt.newBuilder()
                .setReceipt(bid.sale + "-" + bidderNumber + "-" + serial)
                .setSale(bid.sale)
                .setLot(bid.lot)
                .setKey(bid.key)
                .setAmount(bid.amount)
                .setKind(bid.kind)
                .setLeading(leading)
                .setPrice(price)
                .setVersion(version)
                .setEndsAt(endsAt)
                .setAt(at))
        .build();
  }
}
