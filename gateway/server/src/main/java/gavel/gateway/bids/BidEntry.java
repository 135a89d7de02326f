package gavel.gateway.bids;

import com.google.protobuf.ByteString;
import gavel.auction.state.BidRequest;
import gavel.gateway.admission.BidRates;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Bids;
import gavel.routing.Outcome;
import gavel.routing.Router;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where every bidder's bid enters, however it came. It is checked for the caller's right and rate,
 * put under their name, and routed to its sale's owner. Used on one lane.
 */
public final class BidEntry {
  /** A stream is paused where HTTP is refused, and has only a share of its lane's time. */
  public interface Stream {
    /**
     * Returns whether there is time for the bid. If not, it must have been answered.
     *
     * @param pauseNanos for which the stream is not to be read, to keep its bidder's rate
     */
    boolean admit(BidRequest bid, long pauseNanos);
  }

  private final Router router;
  private final Tokens tokens;
  private final BidRates rates;

  public BidEntry(Router router, Tokens tokens, BidRates rates) {
    this.router = router;
    this.tokens = tokens;
    this.rates = rates;
  }

  public BidRates rates() {
    return rates;
  }

  /**
   * Places a bid, or throws a {@link Problem} if its caller may not.
   *
   * @param stream null for HTTP
   * @param done gets the ledger's answer
   */
  public void place(
      Caller caller, BidRequest bid, @Nullable Stream stream, Consumer<Outcome<ByteString>> done) {
    caller.require(Role.BIDDER, bid.sale);
    bid.house = caller.house();
    bid.bidder = caller.name();
    if (stream == null) {
      rates.admit(caller);
    } else if (!stream.admit(bid, rates.admitFromStream(caller))) {
      return;
    }
    Runnable send =
        stream != null && UnsafeKeys.isUnsafe(bid.key)
            ? () -> router.query(bid.sale, UnsafeKeys.lookUp(bid), done)
            : () -> router.bid(bid.sale, bid.bidder, Bids.encode(bid), done);
    tokens.revocations().onBehalfOf(caller, router, send);
  }
}
