package gavel.auction;

import com.google.protobuf.ByteString;
import gavel.auction.bidders.Registry;
import gavel.auction.bidding.Bidding;
import gavel.auction.bidding.Clerk;
import gavel.auction.bidding.Corrections;
import gavel.auction.bidding.EndOfSale;
import gavel.auction.bidding.OnCommission;
import gavel.auction.bidding.OnlineBids;
import gavel.auction.bidding.Outcome;
import gavel.auction.bidding.WatchLists;
import gavel.auction.catalogue.CatalogueEdits;
import gavel.auction.catalogue.Drafts;
import gavel.auction.catalogue.ImportSteps;
import gavel.auction.catalogue.Installer;
import gavel.auction.catalogue.Revisions;
import gavel.auction.catalogue.Sales;
import gavel.auction.catalogue.Staging;
import gavel.auction.settlement.Adjustments;
import gavel.auction.settlement.Releases;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Access;
import gavel.auction.state.BidRequest;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.FormatFeatures;
import gavel.auction.state.KeyIndex;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Strikes;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.Views;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.CommandRecord;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks who sent a client's command and whether its key is known, then hands it to its rule. */
public final class Commands {

  private static final ByteString ERASED =
      Code.ERASED.result("the answer had a name or an email, and has been erased").toByteString();

  private static final ByteString OVERRULED =
      Code.BOOKING_DIFFERS
          .result("a recovery undid this, because the accounts system had booked the lot otherwise")
          .toByteString();

  private static final Result BAD_KEY =
      Code.INVALID.result("key must be 1 to " + SizeLimits.MAX_KEY + " characters");

  private final WorkingSet workingSet;
  private final Timers timers;
  private final Registry registry;
  private final Settlements settlements;
  private final OnlineBids onlineBids;
  private final Sales sales;
  private final CatalogueEdits catalogue;
  private final Staging staging;
  private final Installer installer;
  private final Clerk clerk;
  private final Drafts drafts;
  private final WatchLists watchLists;
  private final EndOfSale endOfSale;
  private final OnCommission onCommission;
  private final Corrections corrections;
  private final Releases releases;
  private final Adjustments adjustments;
  private final Revisions revisions;
  private final Answers answers;
  private final OpenEnds openEnds;
  private final BidRequest request = new BidRequest();

  Commands(
      WorkingSet workingSet,
      Timers timers,
      Registry registry,
      Settlements settlements,
      Views views,
      CatalogueEdits catalogue,
      Installer installer) {
    this.workingSet = workingSet;
    this.timers = timers;
    this.registry = registry;
    this.settlements = settlements;
    var bidding = new Bidding(workingSet);
    onlineBids = new OnlineBids(workingSet, bidding, registry);
    sales = new Sales(workingSet);
    revisions = new Revisions(workingSet);
    answers = new Answers(workingSet);
    this.catalogue = catalogue;
    this.installer = installer;
    staging = new Staging(workingSet, catalogue, registry);
    onCommission = new OnCommission(workingSet, bidding, registry);
    openEnds = new OpenEnds(workingSet, onCommission);
    drafts = new Drafts(workingSet, timers, catalogue, views);
    watchLists = new WatchLists(workingSet);
    endOfSale = new EndOfSale(workingSet, settlements);
    corrections = new Corrections(workingSet, bidding, catalogue, registry, settlements, views);
    clerk = new Clerk(workingSet, bidding, registry, settlements, views, corrections);
    releases = new Releases(workingSet, timers, settlements);
    adjustments = new Adjustments(workingSet, registry, settlements);
  }

  ByteString apply(Command logged, long readAt) {
    Command command = Formats.beforeThird(logged, workingSet.shard.features().format());
    Result refusal = check(command);
    if (refusal != null) {
      return refusal.toByteString();
    }
    if (command.hasBid()) {
      return bid(request.read(command, readAt)).toResult(request);
    }
    Sale sale = workingSet.findSaleToChange(command.getSale());
    if (sale == null) {
      return createSale(command);
    }
    if (sale.isDraft() && role(command) == Role.BIDDER) {
      return Access.noSuchSale(sale.id).toByteString();
    }
    if (!Access.isOfHouse(command.getActor(), sale)) {
      return (command.hasPutSale()
              ? Code.SALE_ID_TAKEN.result("another house has a sale with this id")
              : Access.otherHouse(role(command), sale))
          .toByteString();
    }
    return once(sale, command, readAt);
  }

  Outcome bid(BidRequest bid) {
    if (!SizeLimits.isId(bid.bidder)) {
      return new Outcome().whole(Access.forbidden(Role.BIDDER));
    }
    if (!isKey(bid.key)) {
      return new Outcome().whole(BAD_KEY);
    }
    Sale sale = workingSet.findSaleToChange(bid.sale);
    if (sale == null || sale.isDraft()) {
      return new Outcome().whole(Access.noSuchSale(bid.sale));
    }
    if (!bid.house.equals(sale.record().getHouse())) {
      return new Outcome().whole(Access.otherHouse(Role.BIDDER, sale));
    }
    if (Strikes.holdUp(workingSet, sale, bid)) {
      Strikes.noteWaiting(workingSet.shard, sale, bid);
      return new Outcome().whole(Strikes.WAIT);
    }
    installer.prepareForBid(sale, bid.lot, bid.bidder);
    if (sale.isInstalling() && workingSet.shard.features().cutsMaximums()) {
      prepareOthers(sale, bid.lot);
    }
    return onlineBids.bid(sale, bid);
  }

  @Nullable Outcome answered(BidRequest bid) {
    Sale sale = workingSet.findSale(bid.sale);
    boolean wellFormed = SizeLimits.isId(bid.bidder) && isKey(bid.key);
    return wellFormed && sale != null && bid.house.equals(sale.record().getHouse())
        ? onlineBids.answered(sale, bid)
        : null;
  }

  /**
   * Takes the next step of a command that needs several entries, and returns whether there is one.
   */
  boolean advance(Sale sale) {
    if (!sale.isStriking()) {
      return endOfSale.advance(sale);
    }
    corrections.carryOn(
        sale,
        (command, result) -> {
          revisions.note(sale, command, sale.terms(), result);
          remember(command, result);
        });
    return true;
  }

  /** Takes all the steps that are left of a sale's strike, since a booking may close either lot. */
  void finishStrike(String id) {
    Sale sale = workingSet.findSale(id);
    while (sale != null && sale.isStriking()) {
      advance(workingSet.saleToChange(id));
      timers.reindex(sale);
    }
  }

  /** Call after an entry's last command. */
  void endEntry() {
    workingSet.salesInEntry().forEach(staging::recheck);
  }

  /**
   * A committed list may have declined the bidder whose maximum is about to answer, or linked lots.
   */
  private void prepareOthers(Sale sale, String id) {
    Lot lot = workingSet.findLot(sale, id);
    if (lot != null) {
      installer.prepareForBid(sale, id, lot.state.getLeader());
      installer.prepareGroup(sale, lot);
    }
  }

  private static @Nullable Result check(Command command) {
    if (command.getBodyCase() == Command.BodyCase.BODY_NOT_SET) {
      return Code.INVALID.result("the command is unknown");
    }
    Actor actor = command.getActor();
    if (!Access.hasRole(actor, role(command))) {
      return Access.forbidden(role(command));
    }
    if (!isKey(command.getKey())) {
      return BAD_KEY;
    }
    if (!SizeLimits.fits(actor.getReason(), SizeLimits.MAX_LINE)) {
      return Code.INVALID.result("reason is over " + SizeLimits.MAX_LINE + " characters");
    }
    return null;
  }

  private static boolean isKey(String key) {
    return !key.isEmpty() && SizeLimits.fits(key, SizeLimits.MAX_KEY);
  }

  private static Role role(Command command) {
    return switch (command.getBodyCase()) {
      case BID, REGISTER, WATCH, USE_LINK -> Role.BIDDER;
      case PUT_BIDDER, PUT_BIDDERS, ROSTRUM, PAUSE, RESUME, END_SALE -> Role.CLERK;
      case WITHDRAW, REOFFER, LOWER_RESERVE, LOWER_MAXIMUM, CLIENT_BID, CLIENT_BIDS -> Role.CLERK;
      case DELETE_LOT, RENUMBER_LOT -> Role.ADMIN;
      case IMPORT_STEP -> command.getImportStep().hasLots() ? Role.ADMIN : Role.CLERK;
      case PUT_SALE, PUT_LOT, PUT_LOTS, ADJUST, RELEASE, MAKE_LINK, OWNER, BODY_NOT_SET ->
          Role.ADMIN;
    };
  }

  private ByteString createSale(Command command) {
    if (!command.hasPutSale() || command.getBasedOn() != 0) {
      return Access.noSuchSale(command.getSale()).toByteString();
    }
    Result result = sales.create(command);
    return result.hasRefusal() ? result.toByteString() : remember(command, result);
  }

  /** Refusals are remembered too, or a late copy could succeed after its sender gave up. */
  private ByteString once(Sale sale, Command command, long readAt) {
    boolean dryList =
        command.getPutLots().getDryRun()
            || command.getPutBidders().getDryRun()
            || command.getClientBids().getDryRun();
    boolean dryRun = dryList || Staging.isDryRun(command.getImportStep());
    CommandRecord known =
        dryRun ? null : workingSet.records.find(key(command), CommandRecord.parser());
    if (known != null) {
      if (known.getErased()) {
        return ERASED;
      }
      if (!Answers.isCopy(command, known)) {
        return OnlineBids.KEY_REUSED;
      }
      ByteString first = answers.of(sale.id, known);
      return settlements.wasOverruled(sale, command, first) ? OVERRULED : first;
    }
    boolean sharesBidsKeys =
        command.hasRegister()
            || (command.hasWatch() && workingSet.shard.features().sharesWatchKeys());
    if (sharesBidsKeys && onlineBids.isBidKey(sale, command)) {
      return OnlineBids.KEY_REUSED;
    }
    if (sale.isStriking()) {
      if (role(command) != Role.BIDDER) {
        Strikes.noteWaiting(workingSet.shard, sale, command);
      }
      return Strikes.WAIT;
    }
    if ((sale.isInstalling() && !goesAheadOfImport(sale, command))
        || sale.isBeingEnded()
        || Drafts.mustWait(sale, command)
        || (command.hasImportStep() && staging.mustWait(sale, command))) {
      return ImportSteps.WAIT;
    }
    if (openEnds.holdUp(sale, command, readAt)) {
      return OnlineBids.UNDECIDED;
    }
    if (dryList) {
      return run(sale, command, readAt).toByteString();
    }
    if (command.hasRegister()) {
      Bidder bidder = workingSet.bidder(sale, command.getActor().getSubject());
      Result capped = registry.spendKey(sale, bidder);
      if (capped != null) {
        return capped.toByteString();
      }
      workingSet.keyIndex.add(bidder, command.getKey(), KeyIndex.MAY_HAVE_A_ROW);
    }
    Result overspent = command.hasWatch() ? watchLists.spendKey(sale, command) : null;
    if (overspent != null) {
      return overspent.toByteString();
    }
    if (role(command) != Role.BIDDER && !dryRun && answers.isOverAllowance(command)) {
      return Answers.OVER_ALLOWANCE;
    }
    boolean savesLots = command.getImportStep().hasLots() && !dryRun;
    if (savesLots) {
      Strikes.noteStep(workingSet.shard, sale, readAt);
    }
    // An import takes effect only once it is whole, and lots close meanwhile.
    long asked = command.hasImportStep() ? workingSet.shard.now() - sale.importWaitedMs() : readAt;
    Result result = workingSet.shard.askedAt(asked, () -> run(sale, command, readAt));
    if (savesLots) {
      // The first step has only now made the record.
      Strikes.noteStep(workingSet.shard, sale, readAt);
    }
    timers.reindex(sale);
    if (sale.isStriking()) {
      return Strikes.WAIT;
    }
    boolean unfinished = result.hasProgress() || result.equals(ImportSteps.WAITING);
    return dryRun || unfinished ? result.toByteString() : remember(command, result);
  }

  /**
   * Whether a command need not wait for a committed list. If so, the rows that it needs move now.
   */
  private boolean goesAheadOfImport(Sale sale, Command command) {
    FormatFeatures features = workingSet.shard.features();
    return switch (command.getBodyCase()) {
      case PAUSE -> features.runsDuringImports();
      case RESUME -> features.resumesDuringImports();
      case CLIENT_BID -> {
        if (features.datesClientBids()) {
          installer.prepareForClient(sale, command.getClientBid());
          prepareOthers(sale, command.getClientBid().getLot());
        }
        yield features.datesClientBids();
      }
      // A live sale may have to move on to a lot that is not yet in place.
      case WITHDRAW -> sale.isTimed() && prepareToCorrect(sale, command.getWithdraw().getLot());
      case LOWER_RESERVE -> prepareToCorrect(sale, command.getLowerReserve().getLot());
      case LOWER_MAXIMUM -> prepareToCorrect(sale, command.getLowerMaximum().getLot());
      case PUT_BIDDER, REGISTER ->
          features.correctsDuringImports() && sale.state.getImport().getOfLots();
      default -> false;
    };
  }

  private boolean prepareToCorrect(Sale sale, String lot) {
    if (!workingSet.shard.features().correctsDuringImports()) {
      return false;
    }
    prepareOthers(sale, lot);
    return true;
  }

  private Result run(Sale sale, Command command, long readAt) {
    Result misplaced = Drafts.check(sale, command);
    if (misplaced != null) {
      return misplaced;
    }
    Result overtaken = revisions.check(sale, command);
    if (overtaken != null) {
      return overtaken;
    }
    SaleTerms before = sale.terms();
    Result result = carryOut(sale, command, readAt);
    if (!sale.isStriking()) {
      revisions.note(sale, command, before, result);
    }
    return result;
  }

  private Result carryOut(Sale sale, Command command, long readAt) {
    return switch (command.getBodyCase()) {
      case REGISTER ->
          registry.register(sale, command.getActor().getSubject(), command.getRegister());
      case WATCH ->
          onLot(sale, command.getWatch().getLot(), lot -> watchLists.change(sale, lot, command));
      case USE_LINK -> useLink(sale, command);
      case MAKE_LINK -> Result.newBuilder().setLink(command.getMakeLink()).build();
      case PUT_SALE -> sales.update(sale, command);
      case PAUSE -> sales.pause(sale, command);
      case RESUME -> sales.resume(sale, command);
      case RELEASE -> releases.release(sale, command);
      case PUT_LOT -> catalogue.putLot(sale, command);
      case PUT_LOTS -> {
        var list = command.getPutLots();
        yield catalogue.putLots(sale, command, list.getLotsList(), list.getDryRun());
      }
      case PUT_BIDDER -> registry.putBidder(sale, command);
      case PUT_BIDDERS -> {
        var list = command.getPutBidders();
        yield registry.putBidders(sale, command, list.getBiddersList(), list.getDryRun());
      }
      case IMPORT_STEP -> staging.step(sale, command);
      case CLIENT_BID ->
          onLot(
              sale,
              command.getClientBid().getLot(),
              lot -> onCommission.one(sale, lot, command, readAt));
      case CLIENT_BIDS -> onCommission.list(sale, command, readAt);
      case END_SALE -> endOfSale.begin(sale, command);
      case DELETE_LOT ->
          onLot(sale, command.getDeleteLot().getLot(), lot -> drafts.delete(sale, lot, command));
      case RENUMBER_LOT ->
          onLot(
              sale, command.getRenumberLot().getLot(), lot -> drafts.renumber(sale, lot, command));
      case ROSTRUM ->
          onLot(sale, command.getRostrum().getLot(), lot -> clerk.act(sale, lot, command));
      case WITHDRAW ->
          onLot(
              sale,
              command.getWithdraw().getLot(),
              lot -> corrections.withdraw(sale, lot, command));
      case REOFFER ->
          onLot(
              sale, command.getReoffer().getLot(), lot -> corrections.reoffer(sale, lot, command));
      case LOWER_RESERVE ->
          onLot(
              sale,
              command.getLowerReserve().getLot(),
              lot -> corrections.lowerReserve(sale, lot, command));
      case LOWER_MAXIMUM ->
          onLot(
              sale,
              command.getLowerMaximum().getLot(),
              lot -> corrections.lowerMaximum(sale, lot, command));
      case ADJUST ->
          onLot(sale, command.getAdjust().getLot(), lot -> adjustments.adjust(sale, lot, command));
      case BID, OWNER, BODY_NOT_SET -> throw new IllegalStateException("handled elsewhere");
    };
  }

  /** The record that a link was used may have been lost, so none outlasts a recovery unused. */
  private Result useLink(Sale sale, Command command) {
    long since = Math.max(workingSet.shard.state.getRecovered(), sale.record().getCreatedEpoch());
    return command.getLinkEpoch() < since
        ? Code.LINK_USED.result("this sign-in link may have been used; ask for a new one")
        : Result.getDefaultInstance();
  }

  private Result onLot(Sale sale, String id, Function<Lot, Result> rule) {
    Lot lot = workingSet.findLot(sale, id);
    return lot == null ? Code.noSuchLot(id) : rule.apply(lot);
  }

  private ByteString remember(Command command, Result result) {
    int bytes = answers.put(key(command), command, result);
    if (role(command) != Role.BIDDER) {
      answers.countAgainstAllowance(command, bytes);
    }
    return result.toByteString();
  }

  private static Keys key(Command command) {
    return Keys.commandKey(
        command.getSale(),
        role(command) != Role.BIDDER,
        command.getActor().getSubject(),
        command.getKey());
  }
}
