package gavel.auction.bidding;

import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.catalogue.CatalogueEdits;
import gavel.auction.catalogue.MovedGoods;
import gavel.auction.catalogue.Revisions;
import gavel.auction.catalogue.Turns;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Bidder;
import gavel.auction.state.Calls;
import gavel.auction.state.Code;
import gavel.auction.state.FirstLot;
import gavel.auction.state.FormatFeatures;
import gavel.auction.state.History;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Offerings;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.ReofferIds;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Strikes;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.Views;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LowerMaximum;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.OwnBid;
import gavel.protocol.auction.store.StrikeRecord;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What staff do to a lot where a room would undo something. */
public final class Corrections {
  private static final long REOFFER_MS = 120_000;

  /** Watch lists and feeds read every offering of a lot's goods. */
  private static final int MAX_OFFERINGS = 200;

  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final CatalogueEdits catalogue;
  private final Registry registry;
  private final Settlements settlements;
  private final Views views;

  public Corrections(
      WorkingSet workingSet,
      Bidding bidding,
      CatalogueEdits catalogue,
      Registry registry,
      Settlements settlements,
      Views views) {
    this.workingSet = workingSet;
    this.bidding = bidding;
    this.catalogue = catalogue;
    this.registry = registry;
    this.settlements = settlements;
    this.views = views;
  }

  public Result withdraw(Sale sale, Lot lot, Command command) {
    var refusal = checkErasing(sale, lot, command, command.getWithdraw().getVersion());
    if (refusal != null) {
      return Code.result(refusal);
    }
    settlements.close(sale, lot, LotStatus.WITHDRAWN, History.byStaff(Event.Type.CLOSED, command));
    FirstLot.passWithdrawn(workingSet, sale);
    return views.forStaff(sale, lot);
  }

  /**
   * If this leaves the sale striking, the result is empty, and {@link #carryOn} gives the real one.
   */
  public Result reoffer(Sale sale, Lot lot, Command command) {
    Reoffer reoffer = CarryOver.askedBy(command);
    FormatFeatures features = workingSet.shard.features();
    Refusal.Builder refusal;
    if (lot.isCancelled()
        || (lot.isLeftUnsold()
            && (reoffer.getCarryBids() || features.reoffersUnsoldLotsAfresh()))) {
      refusal = checkSecondOffer(lot, reoffer);
    } else if (lot.isSold() && features.refusesDoubtfulRows()) {
      refusal = Code.CLOSED.refusal("the lot is sold; to offer it again, first cancel its sale");
    } else if (reoffer.getCarryBids()) {
      refusal = check(sale, lot, command, reoffer.getVersion());
    } else {
      refusal = checkErasing(sale, lot, command, reoffer.getVersion());
    }
    if (refusal != null) {
      return Code.result(refusal);
    }
    LotSpec spec = newSpec(sale, lot, newId(sale, lot, command), reoffer);
    var problems = new Problems();
    long clock = reoffer.getEndsAt() == 0 ? clock(sale) : workingSet.shard.now();
    catalogue.checkNew(sale, spec, clock, problems);
    if (workingSet.findLot(sale, spec.getLot()) != null) {
      problems.conflict(Code.LOT_EXISTS, "new_lot", "is already in the sale");
    }
    if (features.boundsWork() && hasMostOfferings(sale, lot)) {
      problems.conflict(Code.LOT_CONFLICT, "lot", "has been offered " + MAX_OFFERINGS + " times");
    }
    if (lot.isClosed()) {
      catalogue.checkGroup(sale, spec, 0, problems);
    }
    if (problems.any()) {
      return problems.refusal();
    }
    var progress = StrikeRecord.newBuilder().setReplaysTheRoom(features.replaysTheRoom());
    var replay = new CarryOver(workingSet, bidding, sale, lot, command, progress);
    refusal = replay.prepare(registry);
    if (refusal != null) {
      return Code.result(refusal);
    }
    if (features.admitsOnEveryPath()) {
      progress
          .getRightBiddersList()
          .forEach(id -> registry.admitIfOpen(sale, workingSet.bidder(sale, id)));
    }
    if (replay.makesLeaderAct()) {
      new Eligibility(workingSet).cutMaximum(sale, lot);
    }
    if (replay.isLong() || Unsealing.isLong(lot)) {
      prepareSteps(sale, lot, command, progress);
    }
    // Time that is given for answering a correction extends the lot. A new end from staff does not.
    boolean extended =
        !lot.isClosed() && reoffer.getEndsAt() == 0 && spec.getEndsAt() > lot.state.getEndsAt();
    long logged = workingSet.history.end(sale.record().getHouse());
    Lot next = replace(sale, lot, spec, command);
    if (extended && !next.isClosed()) {
      workingSet.groups.extendWithCorrected(sale, next);
    }
    // After a recovery, a lot that the books have already is closed as soon as it is created.
    if (!reoffer.getCarryBids() || next.isClosed()) {
      return views.forStaff(sale, next);
    }
    return begin(sale, logged, advance(sale, lot, next, replay, progress));
  }

  /**
   * Plays a lot's sealed bids, unless {@code open} refuses to put it on the block. Like {@link
   * #reoffer}, it may leave the sale striking.
   */
  Result unseal(Sale sale, Lot lot, Command command, Supplier<Refusal.@Nullable Builder> open) {
    var progress =
        StrikeRecord.newBuilder()
            .setReplaysTheRoom(true)
            .setReplayed(LotEntry.Carried.getDefaultInstance());
    prepareSteps(sale, lot, command, progress);
    long logged = workingSet.history.end(sale.record().getHouse());
    var leads = new RestingLeads(workingSet);
    boolean rested = leads.rests(sale, lot);
    var refusal = open.get();
    if (refusal != null) {
      return Code.result(refusal);
    }
    if (rested && !leads.wake(sale, lot)) {
      // The underbidders get the price that they would have had. If the lot cannot be offered
      // again,
      // it stays open, and its leader is checked at the hammer.
      Result replayed = reoffer(sale, lot, command);
      if (!replayed.hasRefusal()) {
        return replayed;
      }
    }
    return lot.hasHeldBids()
        ? begin(sale, logged, moveBook(sale, lot, lot, progress))
        : views.forStaff(sale, lot);
  }

  private void prepareSteps(Sale sale, Lot lot, Command command, StrikeRecord.Builder progress) {
    progress.setCommand(command.toByteString());
    Optional.ofNullable(views.watched(sale, lot.id())).ifPresent(progress::setLotBefore);
    Optional.ofNullable(views.watched(sale, "")).ifPresent(progress::setCurrentBefore);
  }

  private Result begin(Sale sale, long logged, Result firstStep) {
    if (sale.isStriking()) {
      Strikes.begun(workingSet.shard, sale, logged);
    }
    return firstStep;
  }

  /**
   * Takes the next step of the sale's strike. After the last, {@code done} gets the command's
   * result.
   */
  public void carryOn(Sale sale, BiConsumer<Command, Result> done) {
    var progress = workingSet.records.get(Keys.strike(sale.id), StrikeRecord.parser()).toBuilder();
    Command command = Records.parse(progress.getCommand().toByteArray(), Command.parser());
    Lot lot = workingSet.lot(sale, sale.state.getStriking(0));
    Lot next = workingSet.lot(sale, sale.state.getStriking(1));
    var replay = new CarryOver(workingSet, bidding, sale, lot, command, progress);
    Result result = advance(sale, lot, next, replay, progress);
    if (!sale.isStriking()) {
      workingSet.records.delete(Keys.strike(sale.id));
      Strikes.ended(workingSet.shard, sale);
      lot.changedVisibly = true;
      next.changedVisibly = true;
      done.accept(command, result);
    }
  }

  private Result advance(
      Sale sale, Lot lot, Lot next, CarryOver replay, StrikeRecord.Builder progress) {
    // Watchers must hear of the old lot first, and a step may change the new one with no event.
    sale.changed(lot);
    sale.changed(next);
    if (!progress.hasReplayed()) {
      Optional.ofNullable(replay.advance(next)).ifPresent(progress::setReplayed);
    }
    return moveBook(sale, lot, next, progress);
  }

  /** Ends a step. The sealed bids go after all others, since they are the newest. */
  private Result moveBook(Sale sale, Lot lot, Lot next, StrikeRecord.Builder progress) {
    if (progress.hasReplayed() && lot.hasHeldBids()) {
      new Unsealing(workingSet, bidding, sale, progress).advance(lot, next);
    }
    sale.state.clearStriking();
    if (!progress.hasReplayed() || lot.hasHeldBids()) {
      sale.state.addStriking(lot.id()).addStriking(next.id());
      workingSet.records.put(Keys.strike(sale.id), progress.build());
      return Result.getDefaultInstance();
    }
    return Result.newBuilder()
        .setLot(views.entry(sale, next, true).setCarried(progress.getReplayed()))
        .build();
  }

  /**
   * No close records that a closed lot was offered again. The fixed id makes two histories that
   * both did so meet in the books, which take only one charge for it.
   */
  private Refusal.@Nullable Builder checkSecondOffer(Lot lot, Reoffer reoffer) {
    if (!lot.state.getReofferedAs().isEmpty()) {
      return Code.CLOSED.refusal(
          "the lot has been offered again as lot " + SizeLimits.quote(lot.state.getReofferedAs()));
    }
    // A booking does not say why its lot was withdrawn.
    if (lot.state.getDuplicate() || (lot.isRecovered() && lot.is(LotStatus.WITHDRAWN))) {
      return Code.CLOSED.refusal("since a recovery, another lot may have these goods");
    }
    String id = reoffer.getNewLot();
    if (!id.isEmpty() && !id.equals(ReofferIds.usual(lot.id()))) {
      return Code.INVALID.refusal("new_lot cannot be chosen once the lot has closed");
    }
    return checkSeen(lot, reoffer.getVersion());
  }

  /** Voids a lot unless it has closed, and returns the one that takes its place. */
  private Lot replace(Sale sale, Lot lot, LotSpec spec, Command command) {
    Reoffer reoffer = CarryOver.askedBy(command);
    var record = Lot.blank(sale).setReofferOf(lot.id());
    if (reoffer.getNewLot().isEmpty()) {
      String number = lot.state.getNumber();
      record.setNumber(
          number.isEmpty() && (reoffer.getCarryBids() || lot.isClosed()) ? lot.id() : number);
    }
    // A bid that was made for the old lot may follow it here.
    boolean guardsGoods = workingSet.shard.features().guardsGoods();
    if ((reoffer.getCarryBids() || guardsGoods) && lot.state.hasTaxCodeChange()) {
      record.setTaxCodeChange(lot.state.getTaxCodeChange());
    }
    if (guardsGoods) {
      record
          .setTitleChangedAt(lot.state.getTitleChangedAt())
          .setTitleEdition(lot.state.getTitleEdition())
          .setQuantityChangedAt(lot.state.getQuantityChangedAt())
          .setQuantityEdition(lot.state.getQuantityEdition());
    }
    if (!sale.isTimed() && hasTheBlock(sale, lot)) {
      record.setStatus(LotStatus.OPEN);
      sale.setCurrentLot(spec.getLot());
    } else if (isStillShown(sale, lot)) {
      sale.setCurrentLot(spec.getLot());
    }
    new MovedGoods(workingSet, sale).carry(lot, spec.getLot(), record);
    Calls.carry(workingSet.records, sale, lot, spec.getLot(), record);
    lot.state.setReofferedAs(spec.getLot());
    if (lot.isClosed()) {
      sale.state.setHasSecondOffers(true);
      if (workingSet.shard.features().recordsCorrections()) {
        sale.state.setSecondOffers(sale.state.getSecondOffers() + 1);
      }
      lot.newVersion();
      workingSet.history.add(sale, lot, History.byStaff(Event.Type.REOFFERED, command));
    } else {
      settlements.close(sale, lot, LotStatus.VOID, History.byStaff(Event.Type.CLOSED, command));
    }
    Lot next = catalogue.create(sale, spec, command, record);
    new Offerings(workingSet).shorten(sale, lot);
    return next;
  }

  /** Screens stay on a lot that was put back, until the next is opened. */
  private boolean isStillShown(Sale sale, Lot lot) {
    return !sale.isTimed()
        && sale.state.getStarted()
        && lot.id().equals(sale.state.getCurrentLot())
        && workingSet.shard.features().keepsStandings();
  }

  private static boolean hasTheBlock(Sale sale, Lot lot) {
    return lot.isClosed()
        ? sale.state.getStarted() && lot.id().equals(sale.state.getCurrentLot())
        : !lot.is(LotStatus.UPCOMING);
  }

  /** Watchers can see nothing of it. */
  public Result lowerMaximum(Sale sale, Lot lot, Command command) {
    LowerMaximum lower = command.getLowerMaximum();
    long amount = lower.getAmount();
    if (!SizeLimits.isAmount(amount)) {
      return Code.INVALID.result("amount " + SizeLimits.AMOUNT_RULE);
    }
    var refusal = checkErasing(sale, lot, command, lower.getVersion());
    if (refusal == null) {
      refusal = checkLowering(sale, lot, lower);
    }
    if (refusal == null
        && !lot.state.getLeader().isEmpty()
        && workingSet.shard.features().keepsStandings()) {
      // It would be played at the opening, whatever the maximum had been lowered to.
      refusal =
          new SealedBook(workingSet)
              .checkNone(sale, lot, workingSet.bidder(sale, lot.state.getLeader()));
    }
    if (refusal != null) {
      return Code.result(refusal);
    }
    if (amount < lot.state.getMaximum()) {
      String id = lot.state.getLeader();
      Bidder leader = id.isEmpty() ? null : workingSet.bidder(sale, id);
      if (leader != null && workingSet.shard.features().weighsCells()) {
        var lowerings = new OlderLowerings(workingSet, sale);
        new BidCells(workingSet, sale, lot, leader, lowerings, OnEdits.REFUSE_FILE)
            .rememberStanding();
      }
      if (workingSet.shard.features().replaysAsStrikes()) {
        LoweredMaximums.note(
            lot, workingSet.history.of(sale, lot), amount, workingSet.shard.features());
      }
      bidding.lead(sale, lot, leader, amount);
      if (leader != null) {
        OwnBids.amend(workingSet.records, sale, lot, leader, bid -> lowered(bid, amount));
      }
      var event = History.byStaff(Event.Type.MAXIMUM_LOWERED, command);
      workingSet.history.add(sale, lot, event.setBidder(id).setAmount(amount));
    }
    return views.forStaff(sale, lot);
  }

  private OwnBid.Builder lowered(OwnBid.Builder bid, long amount) {
    if (workingSet.shard.features().recordsCorrections()) {
      bid.setLoweredFrom(Math.max(bid.getLoweredFrom(), bid.getAmount()));
    }
    return bid.setAmount(amount).clearCut();
  }

  private static Refusal.@Nullable Builder checkLowering(Sale sale, Lot lot, LowerMaximum lower) {
    long amount = lower.getAmount();
    long price = lot.state.getPrice();
    if (!lot.hasBids()) {
      return Code.NO_BIDS.refusal(
          lot.hasHeldBids()
              ? "the lot's bids are sealed; cancel one, and enter a lower"
              : "the lot has no bid");
    }
    if (!lower.getBidder().isEmpty() && !lower.getBidder().equals(lot.state.getLeader())) {
      return Code.NOT_LEADING.refusal("that bidder does not lead the lot");
    }
    if (amount > lot.state.getMaximum()) {
      return Code.MAXIMUM_RAISED.refusal("staff may lower a maximum, never raise it");
    }
    if (amount < price) {
      return Code.TOO_LOW.refusal(
          "the price is " + sale.money(price) + "; to go below it, strike the bid");
    }
    long below = sale.increments().floor(amount);
    if (amount == price || amount == below) {
      return null;
    }
    return Code.OFF_INCREMENT
        .refusal(sale.money(amount) + " is not on the ladder")
        .setRungBelow(Math.max(price, below))
        .setRungAbove(sale.increments().next(amount));
  }

  public Result lowerReserve(Sale sale, Lot lot, Command command) {
    long reserve = command.getLowerReserve().getReserve();
    if (reserve != 0 && !SizeLimits.isAmount(reserve)) {
      return Code.INVALID.result("reserve " + SizeLimits.AMOUNT_RULE + ", or 0 for none");
    }
    var refusal = check(sale, lot, command, 0);
    if (refusal != null) {
      return Code.result(refusal);
    }
    if (reserve > lot.state.getReserve()) {
      return Code.RESERVE_RAISED.result("a reserve may be lowered, never raised");
    }
    if (reserve < lot.state.getReserve()) {
      boolean met = lot.reserveMet();
      lot.state.setReserve(reserve);
      bidding.meetReserve(sale, lot);
      if (lot.state.getClerkAsk() <= lot.state.getPrice()) {
        lot.state.clearClerkAsk();
      }
      if (lot.reserveMet() != met) {
        lot.newVersion();
      }
      workingSet.history.add(
          sale, lot, History.byStaff(Event.Type.RESERVE_LOWERED, command).setAmount(reserve));
    }
    return views.forStaff(sale, lot);
  }

  private Refusal.@Nullable Builder check(Sale sale, Lot lot, Command command, long seen) {
    var over =
        lot.isOver(sale, workingSet.shard.askedAt()) ? bidding.checkNotOver(sale, lot) : null;
    return over != null ? over : withTimeToRepeat(sale, lot, command, checkSeen(lot, seen));
  }

  /** The same for a command that would erase a leader's raise, which no version shows. */
  private Refusal.@Nullable Builder checkErasing(Sale sale, Lot lot, Command command, long seen) {
    var refusal = check(sale, lot, command, seen);
    return refusal != null
        ? refusal
        : withTimeToRepeat(
            sale, lot, command, new Revisions(workingSet).checkRaise(lot, command, seen));
  }

  /**
   * Keeps a lot open if a bid has overtaken a timely correction. Only staff know whether they still
   * mean it. See journal/dating-staff-commands.md.
   */
  private Refusal.@Nullable Builder withTimeToRepeat(
      Sale sale, Lot lot, Command command, Refusal.@Nullable Builder overtaken) {
    long end = workingSet.shard.now() + REOFFER_MS;
    if (overtaken != null
        && workingSet.shard.features().datesStaffCommands()
        && sale.isTimed()
        && !sale.isDraft()
        && !sale.isPaused()
        && lot.state.getEndsAt() < end
        && !lot.isOver(sale, workingSet.shard.movableAfter(sale))) {
      lot.extendTo(end, workingSet.shard.features());
      var event = History.byStaff(Event.Type.EXTENDED, command).setCode(overtaken.getCode());
      workingSet.history.add(sale, lot, event);
      workingSet.groups.extendWithCorrected(sale, lot);
    }
    return overtaken;
  }

  /** A failover moves the end and so the version, which must not cost staff a timely correction. */
  private Refusal.@Nullable Builder checkSeen(Lot lot, long seen) {
    long version = workingSet.shard.version(lot);
    long excused =
        workingSet.shard.features().datesStaffCommands() ? lot.state.getClockVersions() : 0;
    boolean isAsSeen = seen == 0 || (version - excused <= seen && seen <= version);
    return isAsSeen ? null : Clerk.checkVersion(seen, version);
  }

  /** The time on the lots' clocks, which a pause stops until the resume gives it all back. */
  private long clock(Sale sale) {
    return sale.isPaused() && workingSet.shard.features().correctsByPausedClock()
        ? sale.state.getPausedAt()
        : workingSet.shard.now();
  }

  /** A reopening cannot name an id, so it takes the first that is free. */
  private String newId(Sale sale, Lot lot, Command command) {
    String given = command.getReoffer().getNewLot();
    String id = given.isEmpty() ? ReofferIds.usual(lot.id()) : given;
    boolean anyWillDo = command.hasRostrum() && workingSet.shard.features().replaysAsStrikes();
    while (anyWillDo && workingSet.findLot(sale, id) != null) {
      id = ReofferIds.usual(id);
    }
    return id;
  }

  private LotSpec newSpec(Sale sale, Lot lot, String id, Reoffer reoffer) {
    var spec = views.spec(sale, lot).setEndsAt(reoffer.getEndsAt());
    spec.setLot(id);
    if (reoffer.getOpening() != 0) {
      spec.setOpening(reoffer.getOpening());
    }
    if (sale.isTimed() && reoffer.getEndsAt() == 0) {
      long end = Math.max(lot.state.getEndsAt(), new Turns(workingSet).movedEnd(sale, lot.id()));
      spec.setEndsAt(Math.max(end, clock(sale) + REOFFER_MS));
    }
    return spec.build();
  }

  private boolean hasMostOfferings(Sale sale, Lot last) {
    int offerings = 1;
    Lot lot = last;
    while (offerings < MAX_OFFERINGS && !lot.state.getReofferOf().isEmpty()) {
      lot = workingSet.peekLot(sale, lot.state.getReofferOf());
      offerings++;
    }
    return offerings == MAX_OFFERINGS;
  }
}
