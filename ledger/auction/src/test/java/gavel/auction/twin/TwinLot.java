package gavel.auction.twin;

import gavel.protocol.auction.LotStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One offering of some goods. */
final class TwinLot {
  /** A step that the clerk set after so many bids, and at this price. */
  record Step(long size, int afterBids, long price) {}

  final String id;

  /** The id of the goods' first offering. */
  final String goods;

  long opening;
  long reserve;
  int pieces = 1;
  long end;
  String consignor = "";
  String group = "";
  boolean royalty;
  String number = "";
  String reofferOf = "";
  String reofferedAs = "";
  boolean bidsCarried;

  LotStatus status;
  long version = 1;
  long bids;
  long price;
  long maximum;
  String leader = "";
  long plusOneAt;
  @Nullable TwinBid leading;

  /** The bid with which the leader took the lead. */
  @Nullable TwinBid tookTheLead;

  /** Both are oldest first. */
  final List<TwinBid> placed = new ArrayList<>();

  final SequencedMap<String, TwinBid> held = new LinkedHashMap<>();

  /** The prices that bids have shown to the public, oldest first. */
  final List<Long> shown = new ArrayList<>();

  long clerkAsk;
  boolean hadAsk;
  long step;
  final List<Step> steps = new ArrayList<>();
  long fairWarningEnd;
  final List<String> calls = new ArrayList<>();

  /** Who owes for it now, whose bid that stands for, and how it is charged. */
  String buyer = "";

  String standsFor = "";
  long hammer;
  Rates.Bill bill = new Rates.Bill(0, 0, 0, 0);
  String chargedClass = "";
  @Nullable Rates soldUnder;
  final Set<String> formerBuyers = new TreeSet<>();

  TwinLot(String id, String goods, LotStatus status) {
    this.id = id;
    this.goods = goods;
    this.status = status;
  }

  boolean isClosed() {
    return !Set.of(LotStatus.UPCOMING, LotStatus.OPEN, LotStatus.HAMMERED).contains(status);
  }

  boolean isLedBy(String bidder) {
    return !bidder.isEmpty() && bidder.equals(leader);
  }

  boolean isLeftUnsold() {
    return isClosed() && status != LotStatus.VOID && buyer.isEmpty();
  }

  /** The winning bid, or else the last that the bidder made, whether or not it was ever placed. */
  @Nullable TwinBid latestOf(String bidder) {
    return status == LotStatus.SOLD && isLedBy(bidder)
        ? leading
        : Stream.concat(placed.stream(), held.values().stream())
            .filter(bid -> bid.bidder.equals(bidder))
            .max(Comparator.comparingInt(bid -> bid.serial))
            .orElse(null);
  }
}
