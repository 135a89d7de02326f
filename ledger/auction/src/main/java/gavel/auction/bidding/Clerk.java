package gavel.auction.bidding;

import gavel.auction.bidders.Consent;
import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.Platforms;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.Views;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.OtherPlatform;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rostrum of a live sale. Each action returns its refusal, or null once it is done. */
public final class Clerk {
  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final Eligibility eligibility;
  private final Registry registry;
  private final Settlements settlements;
  private final Views views;
  private final Corrections corrections;

  public Clerk(
      WorkingSet workingSet,
      Bidding bidding,
      Registry registry,
      Settlements settlements,
      Views views,
      Corrections corrections) {
    this.workingSet = workingSet;
    this.bidding = bidding;
    eligibility = new Eligibility(workingSet);
    this.registry = registry;
    this.settlements = settlements;
    this.views = views;
    this.corrections = corrections;
  }

  public Result act(Sale sale, Lot lot, Command command) {
    Rostrum rostrum = command.getRostrum();
    boolean admits = workingSet.shard.features().admitsOnEveryPath();
    Bidder bidder = null;
    if (!rostrum.getBidder().isEmpty() || rostrum.getPaddle() != 0) {
      bidder =
          admits
              ? eligibility.named(registry, sale, rostrum.getBidder(), rostrum.getPaddle())
              : registry.find(sale, rostrum.getBidder(), rostrum.getPaddle());
      if (bidder == null) {
        return Code.noSuchBidder();
      }
    }
    var refusal = check(sale, lot, rostrum);
    if (refusal == null
        && rostrum.getAction() == Rostrum.Action.REOPEN
        && lot.state.getReplaysAtReopening()) {
      return corrections.reoffer(sale, lot, command);
    }
    if (refusal == null
        && rostrum.getAction() == Rostrum.Action.OPEN
        && (lot.hasHeldBids() || new RestingLeads(workingSet).rests(sale, lot))) {
      return corrections.unseal(sale, lot, command, () -> open(sale, lot, command));
    }
    if (refusal == null) {
      if (admits && bidder != null) {
        registry.admitIfOpen(sale, bidder);
      }
      refusal =
          switch (rostrum.getAction()) {
            case OPEN -> open(sale, lot, command);
            case BID -> bid(sale, lot, bidder, command);
            case ASK ->
                rostrum.hasStep()
                    ? ClerkSteps.set(workingSet, sale, lot, command)
                    : setAsk(sale, lot, command);
            case FAIR_WARNING -> warn(sale, lot, command);
            case HAMMER -> hammer(sale, lot, bidder, command);
            case PASS -> pass(sale, lot, command);
            case REOPEN -> reopen(sale, lot, command);
            case CONFIRM -> close(sale, lot, LotStatus.SOLD, command);
            case UNSPECIFIED -> putBack(sale, lot, command);
            case UNRECOGNIZED -> throw new IllegalStateException("unchecked action");
          };
    } else if (rostrum.getAction() == Rostrum.Action.BID) {
      noteRefusedBid(sale, lot, bidder, command, refusal);
    }
    return refusal == null ? views.forStaff(sale, lot) : Code.result(refusal);
  }

  /** Refuses a command that was given while looking at another version of the lot. */
  static Refusal.@Nullable Builder checkVersion(long seen, long version) {
    return seen == version
        ? null
        : Code.STALE_VERSION
            .refusal("the lot is at version " + version + ", not " + Long.toUnsignedString(seen))
            .setVersion(version);
  }

  private Refusal.@Nullable Builder check(Sale sale, Lot lot, Rostrum rostrum) {
    Rostrum.Action action = rostrum.getAction();
    if ((action == Rostrum.Action.UNSPECIFIED) != rostrum.getPutBack()
        || action == Rostrum.Action.UNRECOGNIZED) {
      return Code.INVALID.refusal("action is unknown");
    }
    if (rostrum.hasStep() && (action != Rostrum.Action.ASK || rostrum.getAmount() != 0)) {
      return Code.INVALID.refusal("a step takes the place of an ask's amount");
    }
    boolean needsAmount =
        action == Rostrum.Action.BID || (action == Rostrum.Action.ASK && !rostrum.hasStep());
    boolean atThePrice = action == Rostrum.Action.BID && isAtThePrice(rostrum);
    if (needsAmount && !atThePrice && !SizeLimits.isAmount(rostrum.getAmount())) {
      return Code.INVALID.refusal("amount " + SizeLimits.AMOUNT_RULE);
    }
    if (sale.isTimed()) {
      return Code.NOT_LIVE.refusal("a timed sale has no rostrum");
    }
    var refusal = bidding.checkNotOver(sale, lot);
    if (refusal == null) {
      refusal = bidding.checkOpened(sale);
    }
    if (refusal == null) {
      refusal = checkVersion(rostrum.getVersion(), workingSet.shard.version(lot));
    }
    if (refusal != null) {
      return refusal;
    }
    return sale.isPaused() ? Code.PAUSED.refusal("the sale is paused") : checkStatus(lot, action);
  }

  private static Refusal.@Nullable Builder checkStatus(Lot lot, Rostrum.Action action) {
    if (action == Rostrum.Action.REOPEN || action == Rostrum.Action.CONFIRM) {
      return lot.is(LotStatus.HAMMERED)
          ? null
          : Code.NOT_HAMMERED.refusal("the hammer has not fallen");
    }
    if (lot.is(LotStatus.HAMMERED)) {
      return Code.HAMMERED.refusal("the hammer has fallen; reopen the lot or confirm it");
    }
    return lot.is(LotStatus.OPEN) || action == Rostrum.Action.OPEN
        ? null
        : Code.NOT_ON_BLOCK.refusal("the lot is not on the block");
  }

  private Refusal.@Nullable Builder open(Sale sale, Lot lot, Command command) {
    Lot last = workingSet.lot(sale, sale.state.getCurrentLot());
    if (last.is(LotStatus.OPEN)) {
      return Code.BLOCK_OCCUPIED.refusal("lot " + SizeLimits.quote(last.id()) + " is on the block");
    }
    if (workingSet.shard.features().checksLastLot() && isUnseen(last, command.getRostrum())) {
      return Code.STALE_VERSION
          .refusal("the last lot, " + SizeLimits.quote(last.id()) + ", is not as it was seen")
          .setVersion(workingSet.shard.version(lot));
    }
    if (last.is(LotStatus.HAMMERED)) {
      close(sale, last, LotStatus.SOLD, command);
    }
    sale.state.setStarted(true);
    sale.setCurrentLot(lot.id());
    return move(sale, lot, LotStatus.OPEN, Event.Type.OPENED, command);
  }

  /** It stays the sale's current lot. It may hold only what an upcoming lot could have taken. */
  private Refusal.@Nullable Builder putBack(Sale sale, Lot lot, Command command) {
    List<Event> found = new ArrayList<>(1);
    long unread =
        Moves.walk(
            workingSet.history.of(sale, lot),
            Moves.newest(lot),
            Moves.MAX_READ,
            move -> !(needsTheBlock(move) && found.add(move)));
    if (unread != 0 || !found.isEmpty()) {
      return Code.LOT_CONFLICT.refusal(
          "bidding has begun; strike its bids and asks first, or void the lot and offer it again");
    }
    move(sale, lot, LotStatus.UPCOMING, Event.Type.PUT_BACK, command);
    new RestingLeads(workingSet).rest(sale, lot);
    return null;
  }

  private static boolean needsTheBlock(Event move) {
    return move.getType() == Event.Type.ASK_SET
        || (move.getType() == Event.Type.BID_ACCEPTED && move.getKind() == BidKind.EXACT);
  }

  /** Whether the clerk named the last lot to be offered, and it has changed or is another. */
  private boolean isUnseen(Lot last, Rostrum rostrum) {
    boolean seen =
        last.id().equals(rostrum.getLastLot())
            && workingSet.shard.version(last) == rostrum.getLastVersion();
    return !rostrum.getLastLot().isEmpty() && !last.is(LotStatus.UPCOMING) && !seen;
  }

  private Refusal.@Nullable Builder bid(
      Sale sale, Lot lot, @Nullable Bidder bidder, Command command) {
    var event = bidEvent(Event.Type.BID_ACCEPTED, command);
    Platforms.attribute(
        workingSet.shard, event, bidder == null ? "" : Platforms.of(sale, bidder.id));
    if (isAtThePrice(command.getRostrum())) {
      event.setAmount(lot.state.getPrice());
    }
    return bidding.place(sale, lot, bidder, event, Consent.PRESENT, Long.MAX_VALUE);
  }

  private static boolean isAtThePrice(Rostrum bid) {
    return bid.getOverride() && bid.getAmount() == 0;
  }

  /** Records a well-formed bid that the rostrum turned away before the bidding saw it. */
  private void noteRefusedBid(
      Sale sale, Lot lot, @Nullable Bidder bidder, Command command, Refusal.Builder refusal) {
    boolean wellFormed = !sale.isTimed() && SizeLimits.isAmount(command.getRostrum().getAmount());
    if (wellFormed && workingSet.shard.features().recordsRostrumRefusals()) {
      var event = bidEvent(Event.Type.BID_REFUSED, command).setCode(refusal.getCode());
      workingSet.history.add(sale, lot, event.setBidder(bidder == null ? "" : bidder.id));
    }
  }

  private static Event.Builder bidEvent(Event.Type type, Command command) {
    boolean telephone = command.getRostrum().getSource() == Rostrum.Source.TELEPHONE;
    return History.byStaff(type, command)
        .setAmount(command.getRostrum().getAmount())
        .setOverride(command.getRostrum().getOverride())
        .setSource(telephone ? BidSource.TELEPHONE : BidSource.FLOOR);
  }

  private Refusal.@Nullable Builder setAsk(Sale sale, Lot lot, Command command) {
    long ask = command.getRostrum().getAmount();
    if (ask <= lot.state.getPrice()) {
      return Code.TOO_LOW.refusal("the ask must be above " + sale.money(lot.state.getPrice()));
    }
    lot.setAsk(sale, ask);
    workingSet.history.add(sale, lot, History.byStaff(Event.Type.ASK_SET, command).setAmount(ask));
    return null;
  }

  private Refusal.@Nullable Builder warn(Sale sale, Lot lot, Command command) {
    long end = workingSet.shard.now() + sale.terms().getFairWarningMs();
    if (end != lot.state.getFairWarningEndsAt()) {
      lot.state.setFairWarningEndsAt(end);
      lot.newVersion();
    }
    workingSet.history.add(sale, lot, History.byStaff(Event.Type.FAIR_WARNING, command));
    return null;
  }

  private Refusal.@Nullable Builder hammer(
      Sale sale, Lot lot, @Nullable Bidder buyer, Command command) {
    if (!lot.hasBids()) {
      return Code.NO_BIDS.refusal("the lot has no bid; pass it instead");
    }
    if (!lot.reserveMet()) {
      return Code.RESERVE_NOT_MET.refusal("the price is under the reserve");
    }
    String leader = lot.state.getLeader();
    if (leader.isEmpty()) {
      if (buyer == null) {
        OtherPlatform platform =
            Platforms.named(sale.terms(), lot.state.getChargedAs().getPlatform());
        return Code.BUYER_NEEDED.refusal(
            "the leading bid is %s; name its paddle"
                .formatted(
                    platform == null ? "the room's" : "from " + Platforms.withRange(platform)));
      }
      long price = lot.state.getPrice();
      var refusal = Platforms.checkBuyer(sale, lot, buyer);
      if (refusal == null) {
        refusal = eligibility.checkNew(sale, lot, buyer, price);
      }
      if (refusal == null) {
        refusal = new EitherOrs(workingSet).check(sale, lot, buyer);
      }
      if (refusal != null) {
        return refusal;
      }
      bidding.lead(sale, lot, buyer, price);
      if (workingSet.shard.features().marksNamedBuyers()) {
        lot.state.setNamedAtHammer(true);
      } else {
        bidding.rememberRoomsBid(sale, lot, buyer);
      }
    } else if (buyer != null && !buyer.id.equals(leader)) {
      return Code.BUYER_NEEDED.refusal("the leading bid is that of " + SizeLimits.quote(leader));
    } else {
      var refusal = eligibility.checkLeader(sale, lot);
      if (refusal != null) {
        return refusal;
      }
    }
    return move(sale, lot, LotStatus.HAMMERED, Event.Type.HAMMERED, command);
  }

  private Refusal.@Nullable Builder reopen(Sale sale, Lot lot, Command command) {
    bidding.takeBackPaddle(sale, lot);
    return move(sale, lot, LotStatus.OPEN, Event.Type.REOPENED, command);
  }

  private Refusal.@Nullable Builder pass(Sale sale, Lot lot, Command command) {
    return lot.wouldSell() && eligibility.checkLeader(sale, lot) == null
        ? Code.RESERVE_MET.refusal("the lot has a bid that buys it; hammer, void or withdraw it")
        : close(sale, lot, LotStatus.PASSED, command);
  }

  private Refusal.@Nullable Builder move(
      Sale sale, Lot lot, LotStatus status, Event.Type type, Command command) {
    lot.state.setStatus(status).clearFairWarningEndsAt();
    lot.newVersion();
    workingSet.history.add(
        sale, lot, History.byStaff(type, command).setBidder(lot.state.getLeader()));
    return null;
  }

  private Refusal.@Nullable Builder close(Sale sale, Lot lot, LotStatus outcome, Command command) {
    if (lot.state.getNamedAtHammer()) {
      Bidder buyer = workingSet.bidder(sale, lot.state.getLeader());
      bidding.rememberRoomsBid(sale, lot, buyer);
    }
    settlements.close(sale, lot, outcome, History.byStaff(Event.Type.CLOSED, command));
    return null;
  }
}
