package gavel.auction.bidders;

import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Platforms;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Spellings;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.MaximumCut;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.house.HouseBidder;
import org.jspecify.annotations.Nullable;

/**
 * Whether a bidder may bid, in person or through a maximum that they left earlier. A maximum is
 * checked each time that it is about to act, so a decision about a bidder, or about all of them,
 * never has to visit their lots.
 */
public final class Eligibility {
  private final WorkingSet workingSet;
  private final EitherOrs eitherOrs;

  public Eligibility(WorkingSet workingSet) {
    this.workingSet = workingSet;
    eitherOrs = new EitherOrs(workingSet);
  }

  /** Refuses a bidder who may not bid this much more for each piece of this lot. */
  public Refusal.@Nullable Builder check(Sale sale, Lot lot, Bidder bidder, long more) {
    if (sells(sale, lot, bidder)) {
      return Code.OWN_LOT.refusal("a seller may not bid on their own lot");
    }
    if (workingSet.houses.statusOf(sale, bidder) == HouseBidder.Status.BARRED) {
      return Code.NOT_APPROVED.refusal("the house has barred this bidder");
    }
    if (!bidder.isApproved()
        && !(workingSet.shard.features().admitsOnEveryPath()
            && isAdmittedByBidding(sale, bidder))) {
      return Code.NOT_APPROVED.refusal(
          switch (bidder.state.getStatus()) {
            case PENDING -> "the registration for this sale is waiting for approval";
            case DECLINED -> "the registration for this sale was declined";
            default -> "this sale needs an approved registration";
          });
    }
    long total = committed(lot, bidder) + lot.whole(more);
    if (total > bidder.limit(sale)) {
      return Code.OVER_LIMIT.refusal(
          "lots won and led would come to "
              + sale.money(total)
              + "; the limit is "
              + sale.money(bidder.limit(sale)));
    }
    return null;
  }

  /** Whether the house, or a platform, has approved someone on whom the sale has yet to decide. */
  public boolean isAdmittedByBidding(Sale sale, Bidder bidder) {
    if (!bidder.isRegistered() && Platforms.paddleOf(sale, bidder.id) != 0) {
      return true;
    }
    return (!bidder.isRegistered() || bidder.state.getStatus() == RegistrationStatus.PENDING)
        && workingSet.houses.statusOf(sale, bidder) == HouseBidder.Status.APPROVED;
  }

  /** Whom staff name for a bid. Even where registration is open, a mistyped id is nobody. */
  public @Nullable Bidder named(Registry registry, Sale sale, String id, int paddle) {
    Bidder known = registry.find(sale, id, paddle);
    if (known != null || paddle != 0 || !SizeLimits.isId(id)) {
      return known;
    }
    Bidder stranger = workingSet.bidder(sale, id);
    return isAdmittedByBidding(sale, stranger) ? stranger : null;
  }

  /**
   * The most that a bidder's limit lets them bid on a lot, in place of a maximum that they hold.
   */
  public static long room(Sale sale, Lot lot, Bidder bidder, long held) {
    return lot.each(bidder.limit(sale) - (committed(lot, bidder) - lot.whole(held)));
  }

  /**
   * What the bidder's limit leaves of an earlier maximum, if that is worth bidding, or else all.
   */
  public static long affordable(Sale sale, Lot lot, Bidder bidder, long maximum) {
    long held = bidder.id.equals(lot.state.getLeader()) ? lot.state.getMaximum() : 0;
    long room = room(sale, lot, bidder, held);
    long cut = sale.increments().floor(room);
    return room < maximum && cut >= lot.ask(sale) && cut > held ? cut : maximum;
  }

  /** How much of a sealed bid would be played if its lot opened now, or 0. */
  public long playable(Sale sale, Lot lot, Bidder bidder, long maximum) {
    long amount = affordable(sale, lot, bidder, maximum);
    long held = bidder.id.equals(lot.state.getLeader()) ? lot.state.getMaximum() : 0;
    return check(sale, lot, bidder, amount - held) == null
            && eitherOrs.check(sale, lot, bidder) == null
        ? amount
        : 0;
  }

  /** A lead that rests counts only on its own lot. */
  private static long committed(Lot lot, Bidder bidder) {
    boolean rests = lot.state.getLeadRests() && bidder.id.equals(lot.state.getLeader());
    return bidder.state.getCommitted() + (rests ? lot.whole(lot.state.getMaximum()) : 0);
  }

  public boolean sells(Sale sale, Lot lot, Bidder bidder) {
    if (!workingSet.shard.features().barsSellers()) {
      return false;
    }
    String consignor = consignor(sale, lot);
    // An id may begin or end with a space.
    boolean byExactId = bidder.state.getConsignor().isEmpty() && bidder.id.equals(consignor);
    return bidder.isConsignor(consignor)
        || isRespeltSeller(bidder, consignor)
        || (byExactId && workingSet.shard.features().matchesSellersExactly());
  }

  /** A spreadsheet may have respelt the consignor, in the catalogue or in the list of bidders. */
  private boolean isRespeltSeller(Bidder bidder, String consignor) {
    if (consignor.isEmpty() || !workingSet.shard.features().weighsCells()) {
      return false;
    }
    String code = bidder.state.getConsignor();
    return code.isEmpty()
        ? Spellings.unguarded(bidder.id).equals(Spellings.unguarded(consignor.strip()))
        : Spellings.plain(code).equalsIgnoreCase(Spellings.plain(consignor.strip()));
  }

  /**
   * As {@link #check}, for a bid that has yet to be accepted. An id that is the consignor's but for
   * its zeros may be the seller's, which is reason to refuse a bid but not to undo one.
   */
  public Refusal.@Nullable Builder checkNew(Sale sale, Lot lot, Bidder bidder, long more) {
    var refusal = check(sale, lot, bidder, more);
    return refusal == null && maySell(sale, lot, bidder)
        ? Code.OWN_LOT.refusal("this bidder may be the lot's seller; staff can say otherwise")
        : refusal;
  }

  public boolean maySell(Sale sale, Lot lot, Bidder bidder) {
    if (!workingSet.shard.features().weighsCells() || !bidder.state.getConsignor().isEmpty()) {
      return false;
    }
    String seller = Spellings.unguarded(consignor(sale, lot).strip());
    return !seller.isEmpty()
        && Spellings.plain(bidder.id).equals(Spellings.plain(seller))
        && !(SizeLimits.isId(seller) && workingSet.bidder(sale, seller).isRegistered());
  }

  /**
   * Why the leader may not buy the lot after all, or null. Staff may have named them as its seller
   * since, or a recovery have given them another of their either/or lots.
   */
  public Refusal.@Nullable Builder checkLeader(Sale sale, Lot lot) {
    if (lot.state.getLeader().isEmpty()) {
      return null;
    }
    Bidder leader = workingSet.bidder(sale, lot.state.getLeader());
    return sells(sale, lot, leader)
        ? Code.OWN_LOT.refusal("the leading bid is the seller's; pass the lot, or void it")
        : eitherOrs.check(sale, lot, leader);
  }

  /** What would become of the leader's maximum if it had to act now, or null if it would stand. */
  public @Nullable MaximumCut dueCut(Sale sale, Lot lot) {
    long price = lot.state.getPrice();
    long maximum = lot.state.getMaximum();
    if (maximum == price
        || lot.state.getLeader().isEmpty()
        || !workingSet.shard.features().cutsMaximums()) {
      return null;
    }
    Bidder leader = workingSet.bidder(sale, lot.state.getLeader());
    var refusal = eitherOrs.check(sale, lot, leader);
    if (refusal == null) {
      refusal = check(sale, lot, leader, 0);
    }
    if (refusal == null) {
      return null;
    }
    long room = room(sale, lot, leader, maximum);
    boolean mayBidLess = refusal.getCode().equals(Code.OVER_LIMIT.word());
    long affordable = mayBidLess ? sale.increments().floor(room) : 0;
    if (affordable < lot.ask(sale) && workingSet.shard.features().cutsUselessMaximums()) {
      affordable = price;
    }
    return MaximumCut.newBuilder()
        .setMaximum(Math.max(price, affordable))
        .setCode(refusal.getCode())
        .build();
  }

  /**
   * Notes that the leader's maximum has been checked, and returns whether the default limit may
   * have left them less room than at the check before.
   */
  public boolean noteCheck(Sale sale, Lot lot) {
    if (!sale.terms().hasDefaultLimit()
        || lot.state.getLeader().isEmpty()
        || !workingSet.shard.features().hidesCuts()) {
      return false;
    }
    var leader = workingSet.bidder(sale, lot.state.getLeader()).state;
    long before = lot.state.getLimitChecked();
    lot.state.setLimitChecked(1 + sale.state.getLimitFalls() + leader.getLimitFalls());
    return !leader.hasLimit() && before != lot.state.getLimitChecked();
  }

  /** Or the mere place of a cut in the history would tell a viewer that the limit was reached. */
  public void recordNoCut(Sale sale, Lot lot) {
    if (noteCheck(sale, lot)) {
      var checked = Event.newBuilder().setType(Event.Type.MAXIMUM_CHECKED);
      workingSet.history.add(sale, lot, checked.setBidder(lot.state.getLeader()));
    }
  }

  /** Call before the leader's maximum moves the price. Watchers can see nothing of a cut. */
  public void cutMaximum(Sale sale, Lot lot) {
    MaximumCut cut = dueCut(sale, lot);
    if (cut == null) {
      recordNoCut(sale, lot);
      return;
    }
    noteCheck(sale, lot);
    Bidder leader = workingSet.bidder(sale, lot.state.getLeader());
    leader.commit(sale, lot.committedBy(cut.getMaximum() - lot.state.getMaximum()));
    lot.state.setMaximum(cut.getMaximum());
    OwnBids.cut(workingSet, sale, lot, leader, cut);
    workingSet.history.add(
        sale,
        lot,
        Event.newBuilder()
            .setType(Event.Type.MAXIMUM_CUT)
            .setBidder(leader.id)
            .setAmount(cut.getMaximum())
            .setCode(cut.getCode()));
  }

  /**
   * Spares later bids a read, if the lot was created in the first format. It must then be saved.
   */
  public void upgrade(Sale sale, Lot lot) {
    if (!lot.state.hasConsignor() && workingSet.shard.features().barsSellers()) {
      lot.state.setConsignor(consignor(sale, lot));
    }
  }

  public String consignor(Sale sale, Lot lot) {
    return lot.state.hasConsignor()
        ? lot.state.getConsignor()
        : workingSet.records.get(Keys.spec(sale.id, lot.id()), LotSpec.parser()).getConsignor();
  }
}
