package gavel.gateway.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.bidding.FlatBids;
import gavel.auction.state.BidRequest;
import gavel.auction.state.SizeLimits;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Result;
import java.util.List;

/** A bid's way in and out, shared by HTTP and the stream. */
public final class Bids {
  public static final int MAX_KEY_CHARS = SizeLimits.MAX_KEY;

  private static final List<BidKind> KINDS = List.of(BidKind.EXACT, BidKind.MAX);

  private static final ThreadLocal<FlatBids> CODEC = ThreadLocal.withInitial(FlatBids::new);
  private static final ThreadLocal<BidRenderer> RENDERER =
      ThreadLocal.withInitial(BidRenderer::new);

  private Bids() {}

  /** Refuses a stream's bid that has an unknown field. */
  public static Fields checkMessage(Fields message) {
    return message.only(
        "type",
        "sale",
        "lot",
        "key",
        "amount",
        "kind",
        "abandon",
        "edition",
        "max_total",
        "made_at");
  }

  /** Checks the caller's right to bid, and reads the bid. */
  public static BidRequest read(Caller caller, String sale, String lot, String key, Fields fields) {
    caller.require(Role.BIDDER, sale);
    var bid = new BidRequest();
    bid.house = caller.house();
    bid.bidder = caller.name();
    bid.sale = sale;
    bid.lot = lot;
    bid.key = Fields.checkText("the key", key, MAX_KEY_CHARS);
    bid.maxTotal = fields.optionalMoney("max_total");
    bid.madeAt = fields.optionalNumber("made_at", 1, Fields.MAX_MONEY, 0);
    bid.amount = fields.money("amount");
    bid.kind = fields.optionalChoice("kind", KINDS);
    bid.abandon = fields.flag("abandon");
    bid.edition = fields.optionalNumber("edition", 0, Fields.MAX_MONEY, BidRequest.NO_EDITION);
    return bid;
  }

  /** The bid as its owner is sent it. */
  public static ByteString encode(BidRequest bid) {
    return CODEC.get().encode(bid);
  }

  /** Whether a key has the quotes that a header may put around it. */
  public static boolean isQuoted(String key) {
    return key.length() >= 2 && key.startsWith("\"") && key.endsWith("\"");
  }

  /** The HTTP body for a ledger's answer to a bid. */
  public static BidRenderer.Rendered body(BidRequest bid, ByteString answer) {
    return RENDERER.get().body(bid, answer);
  }

  /** Likewise the stream's message. */
  public static BidRenderer.Rendered message(BidRequest bid, ByteString answer) {
    return RENDERER.get().message(bid, answer);
  }

  static RenderedAnswer answer(Result result) {
    return result.hasReceipt()
        ? RenderedAnswer.of(result.getReceipt())
        : RenderedAnswer.of(result.getRefusal());
  }

  /** Decodes what a ledger answered. */
  public static Result result(ByteString bytes) {
    try {
      return Result.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a ledger sent an unreadable result", e);
    }
  }
}
