package gavel.gateway.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.bidding.FlatBids;
import gavel.auction.state.BidRequest;
import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.Result;

/** A bid as its owner is sent it, and its answer as HTTP and the stream give it. */
public final class Bids {
  public static final int MAX_KEY_CHARS = SizeLimits.MAX_KEY;

  private static final ThreadLocal<FlatBids> CODEC = ThreadLocal.withInitial(FlatBids::new);
  private static final ThreadLocal<BidRenderer> RENDERER =
      ThreadLocal.withInitial(BidRenderer::new);

  private Bids() {}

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
