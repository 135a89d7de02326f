package gavel.gateway.bids;

import com.google.protobuf.ByteString;
import gavel.auction.state.BidRequest;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.bids.FlatBid;

/**
 * Keys that a header would change, so that a retry over HTTP would be a second bid. No bid is
 * placed under one. Releases before 0.4.0 did place such bids, and those keep their answers.
 */
public final class UnsafeKeys {
  private UnsafeKeys() {}

  static boolean isUnsafe(String key) {
    return !key.equals(key.trim()) || Bids.isQuoted(key);
  }

  /** The query for a bid's stored answer. */
  static ByteString lookUp(BidRequest request) {
    Command bid = FlatBid.read(Bids.encode(request)).toCommand();
    return Query.newBuilder()
        .setKind(Query.Kind.BID_ANSWER)
        .setActor(bid.getActor())
        .setSale(bid.getSale())
        .setKey(bid.getKey())
        .setBid(bid.getBid())
        .build()
        .toByteString();
  }

  /** Whether a stream's bid was only looked up, and had no answer. */
  public static boolean isNew(BidRequest bid, ByteString result) {
    return isUnsafe(bid.key) && Bids.result(result).getRefusal().getCode().equals("invalid");
  }

  public static Problem problem() {
    return Problem.invalid(
        "key must not be in quotes, or begin or end with a space: over HTTP it would be another");
  }
}
