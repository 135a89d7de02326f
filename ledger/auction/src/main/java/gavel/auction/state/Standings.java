package gavel.auction.state;

import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.ChargedAs;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventOrBuilder;
import gavel.protocol.auction.store.OwnBid;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one answer to which bid a bidder has on a lot, and on what terms. That bid may be the winning
 * one, one that was outbid, or one that is still held. See journal/a-bidders-standing.md.
 */
public final class Standings {
  private final WorkingSet workingSet;

  public Standings(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** The bidder's latest bid on a closed lot, or null if they made none. */
  public @Nullable OwnBid latest(Sale sale, Lot lot, Bidder bidder) {
    if (bidder.id.equals(lot.state.getSettlement().getBuyer())) {
      return OwnBid.newBuilder().setChargedAs(ofLeader(sale, lot)).build();
    }
    OwnBid own = OwnBids.find(workingSet.records, sale, lot, bidder);
    if (own == null || !workingSet.shard.features().keepsStandings()) {
      return own == null || own.getAmount() == 0 ? null : own;
    }
    Event placed = own.getAmount() == 0 ? null : lastPlaced(sale, lot, bidder);
    if (own.getHeld() != 0 && (placed == null || placed.getSequence() < own.getHeldAs())) {
      Keys row = HeldBids.key(sale, lot, own.getHeld(), own.getHeldAs());
      return OwnBids.of(lot, workingSet.records.get(row, Event.parser())).build();
    }
    if (own.getAmount() == 0) {
      return null;
    }
    return own.hasChargedAs() ? own : own.toBuilder().setChargedAs(sourceOf(placed)).build();
  }

  /** How the leading bid is charged. Before format 7 a lot might not say, but its event does. */
  public ChargedAs ofLeader(Sale sale, Lot lot) {
    return lot.state.hasChargedAs() || !workingSet.shard.features().keepsStandings()
        ? lot.state.getChargedAs()
        : sourceOf(last(sale, lot, Event::getLeading));
  }

  /** A bid whose event cannot be found bears no charge that goes by source. */
  public static ChargedAs sourceOf(@Nullable EventOrBuilder bid) {
    if (bid == null) {
      return ChargedAs.newBuilder().setWithoutBid(true).build();
    }
    return bid.hasChargedAs() || bid.getSource() == BidSource.INTERNET
        ? bid.getChargedAs()
        : ChargedAs.newBuilder().setSource(bid.getSource()).build();
  }

  /** A bidder's last accepted bid on a lot, or null if it is too far back. */
  public @Nullable Event lastPlaced(Sale sale, Lot lot, Bidder bidder) {
    return last(sale, lot, bid -> bid.getBidder().equals(bidder.id));
  }

  private @Nullable Event last(Sale sale, Lot lot, Predicate<Event> test) {
    List<Event> found = new ArrayList<>(1);
    Moves.walk(
        workingSet.history.of(sale, lot),
        Moves.newest(lot),
        Moves.MAX_READ,
        move -> !(move.getType() == Event.Type.BID_ACCEPTED && test.test(move) && found.add(move)));
    return found.isEmpty() ? null : found.getFirst();
  }

  /**
   * The paddle whose bid this buyer would stand for if the lot went to them now, or "". A
   * platform's own buyers never bid: they take a lot over from its paddle.
   */
  public String paddleBehind(Sale sale, Lot lot, String buyer) {
    return paddleBehind(sale, buyers(lot), buyer);
  }

  private String paddleBehind(Sale sale, List<String> earlier, String buyer) {
    String platform = Platforms.of(sale, buyer);
    if (platform.isEmpty()
        || Platforms.paddleOf(sale, buyer) != 0
        || !workingSet.shard.features().keepsStandings()) {
      return "";
    }
    return earlier.reversed().stream()
        .takeWhile(id -> Platforms.of(sale, id).equals(platform))
        .filter(id -> Platforms.paddleOf(sale, id) != 0)
        .findFirst()
        .orElse("");
  }

  /**
   * Those whose bids a re-offer leaves behind: the lot's winner, and any buyer whose sale was
   * cancelled.
   *
   * @param everyBuyer before format 5, also those from whom an adjustment took it
   */
  public Set<String> formerBuyers(Sale sale, Lot lot, boolean everyBuyer) {
    List<String> buyers = buyers(lot);
    Set<String> former = new HashSet<>(everyBuyer ? buyers : buyers.subList(0, 1));
    for (int i = 0; i + 1 < buyers.size(); i++) {
      if (buyers.get(i + 1).isEmpty()) {
        former.add(buyers.get(i));
        former.add(paddleBehind(sale, buyers.subList(0, i), buyers.get(i)));
      }
    }
    former.remove("");
    return former;
  }

  /** That of the close and then of each adjustment, with "" for none. */
  private static List<String> buyers(Lot lot) {
    return Stream.concat(
            Stream.of(lot.state.getSettlement().getBuyer()),
            lot.state.getAdjustmentsList().stream().map(Adjustment::getBuyer))
        .toList();
  }
}
