package gavel.auction.state;

import gavel.protocol.PlatformIds;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.OtherPlatform;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import org.jspecify.annotations.Nullable;

/**
 * A sale's other platforms, and which paddles and bidders are theirs. See
 * journal/other-platforms.md.
 */
public final class Platforms {
  private Platforms() {}

  public static @Nullable OtherPlatform named(SaleTerms terms, String code) {
    return terms.getPlatformsList().stream()
        .filter(it -> it.getCode().equals(code))
        .findFirst()
        .orElse(null);
  }

  public static @Nullable OtherPlatform ofPaddle(SaleTerms terms, int paddle) {
    for (OtherPlatform each : terms.getPlatformsList()) {
      if (each.getFirstPaddle() <= paddle && paddle <= each.getLastPaddle()) {
        return each;
      }
    }
    return null;
  }

  /** The code of a bidder's platform, or "" for the house's own bidder. */
  public static String of(Sale sale, String bidder) {
    if (sale.terms().getPlatformsCount() == 0) {
      return "";
    }
    String code = PlatformIds.platform(bidder);
    return named(sale.terms(), code) == null ? "" : code;
  }

  /** The id of the bidder who stands for a platform's paddle, or "" if it is in no range. */
  public static String standIn(Sale sale, int paddle) {
    OtherPlatform platform = ofPaddle(sale.terms(), paddle);
    return platform == null ? "" : PlatformIds.ofPaddle(platform.getCode(), paddle);
  }

  /** The paddle that a bidder stands for, or 0. */
  public static int paddleOf(Sale sale, String bidder) {
    int paddle = sale.terms().getPlatformsCount() == 0 ? 0 : PlatformIds.paddle(bidder);
    return paddle != 0 && standIn(sale, paddle).equals(bidder) ? paddle : 0;
  }

  /**
   * Makes a bid that staff or a platform entered that platform's, or with "" the house's own. A
   * platform's is replayed as a hand's, but keeps the clerk's source in case its paddle was a slip.
   */
  public static Event.Builder attribute(Shard shard, Event.Builder bid, String platform) {
    BidSource entered = bid.hasEnteredAs() ? bid.getEnteredAs() : bid.getSource();
    bid.setPlatform(platform)
        .setSource(platform.isEmpty() ? entered : BidSource.FLOOR)
        .clearEnteredAs();
    return bid.getSource() != entered && shard.features().keepsStandings()
        ? bid.setEnteredAs(entered)
        : bid;
  }

  /** A platform's bid without a paddle can be given only one of that platform's. */
  public static Refusal.@Nullable Builder checkBuyer(Sale sale, Lot lot, Bidder buyer) {
    OtherPlatform platform = named(sale.terms(), lot.state.getChargedAs().getPlatform());
    return platform == null || of(sale, buyer.id).equals(platform.getCode())
        ? null
        : Code.BUYER_NEEDED.refusal("the leading bid is from " + withRange(platform));
  }

  public static String withRange(OtherPlatform platform) {
    return "%s, whose paddles are %s to %s"
        .formatted(platform.getTitle(), platform.getFirstPaddle(), platform.getLastPaddle());
  }

  public static Result unknown(String code) {
    return Code.FORBIDDEN.result("the sale's terms list no platform " + SizeLimits.quote(code));
  }
}
