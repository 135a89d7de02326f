package gavel.auction.twin;

import gavel.protocol.auction.BidSource;

/** One bid, with all that was true when it was made. Placed and held bids are alike. */
final class TwinBid {
  /** Empty for a hand or a platform's bid that has no paddle. */
  String bidder;

  /** What cuts and lowerings have left of it, and what lowerings alone have. */
  long amount;

  long uncut;
  boolean exact;
  boolean override;
  boolean lowered;
  boolean mayStep = true;
  long plusOneAt;
  String eitherOr = "";

  /** As its bidder or the clerk gave it. */
  final BidSource source;

  boolean byPlatform;
  final Rates rates;
  String buyerClass;

  /** Orders a lot's placed and held bids together. */
  int serial;

  // What it met, and what it left.
  long askMet;
  long priceMet;
  boolean byLeader;
  long priceAfter;
  boolean stepped;

  TwinBid(String bidder, long amount, BidSource source, Rates rates, String buyerClass) {
    this.bidder = bidder;
    this.amount = amount;
    this.source = source;
    this.rates = rates;
    this.buyerClass = buyerClass;
    uncut = amount;
    byPlatform = Twin.isPlatforms(bidder);
  }

  TwinBid copy() {
    var copy = new TwinBid(bidder, amount, source, rates, buyerClass);
    copy.uncut = uncut;
    copy.exact = exact;
    copy.override = override;
    copy.lowered = lowered;
    copy.plusOneAt = plusOneAt;
    copy.eitherOr = eitherOr;
    copy.byPlatform = byPlatform;
    return copy;
  }

  boolean isInTheRoom() {
    return exact && (byPlatform || source == BidSource.FLOOR || source == BidSource.TELEPHONE);
  }
}
