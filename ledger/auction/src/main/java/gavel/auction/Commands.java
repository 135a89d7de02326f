package gavel.auction;

import com.google.protobuf.ByteString;
import gavel.auction.bidders.Registry;
import gavel.auction.bidding.Bidding;
import gavel.auction.bidding.Corrections;
import gavel.auction.bidding.EndOfSale;
import gavel.auction.bidding.OnCommission;
import gavel.auction.bidding.OnlineBids;
import gavel.auction.bidding.Outcome;
import gavel.auction.bidding.RestingLeads;
import gavel.auction.bidding.WaitingBids;
import gavel.auction.catalogue.CatalogueEdits;
import gavel.auction.catalogue.Drafts;
import gavel.auction.catalogue.Installer;
import gavel.auction.catalogue.Revisions;
import gavel.auction.catalogue.Sales;
import gavel.auction.catalogue.Staging;
import gavel.auction.house.Profiles;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Access;
import gavel.auction.state.Answer;
import gavel.auction.state.Answer.Decided;
import gavel.auction.state.Answer.Encoded;
import gavel.auction.state.BidRequest;
import gavel.auction.state.Code;
import gavel.auction.state.Description;
import gavel.auction.state.Keys;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Strikes;
import gavel.auction.state.Timers;
import gavel.auction.state.Wait;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.Views;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.CommandRecord;
import org.jspecify.annotations.Nullable;

/**
 * The steps that clients' commands share: who sent one, whether its key is known, and whether it
 * must wait. {@link Descriptions} has what differs.
 */
final class Commands {

  private static final Answer ERASED =
      new Decided(Code.ERASED.result("the answer had a name or an email, and has been erased"));

  private static final Answer OVERRULED =
      new Decided(
          Code.BOOKING_DIFFERS.result(
              "a recovery undid this, because the accounts system had booked the lot otherwise"));

  private static final Answer KEY_REUSED = new Encoded(OnlineBids.KEY_REUSED);

  private static final Result BAD_KEY =
      Code.INVALID.result("key must be 1 to " + SizeLimits.MAX_KEY + " characters");

  private final WorkingSet workingSet;
  private final Timers timers;
  private final Settlements settlements;
  private final OnlineBids onlineBids;
  private final Staging staging;
  private final Installer installer;
  private final EndOfSale endOfSale;
  private final Corrections corrections;
  private final Revisions revisions;
  private final Answers answers;
  private final OpenEnds openEnds;
  private final Sales sales;
  private final Descriptions descriptions;
  private final WaitingBids waitingBids;
  private final RestingLeads restingLeads;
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
    this.settlements = settlements;
    this.installer = installer;
    var bidding = new Bidding(workingSet);
    waitingBids = new WaitingBids(workingSet, timers, bidding, registry, installer);
    restingLeads = new RestingLeads(workingSet);
    var onCommission = new OnCommission(workingSet, bidding, registry, waitingBids);
    onlineBids = new OnlineBids(workingSet, bidding, registry);
    sales = new Sales(workingSet);

    revisions = new Revisions(workingSet);
    answers = new Answers(workingSet);
    staging = new Staging(workingSet, catalogue, registry);
    openEnds = new OpenEnds(workingSet, onCommission);
    endOfSale = new EndOfSale(workingSet, settlements);
    corrections = new Corrections(workingSet, bidding, catalogue, registry, settlements, views);
    descriptions =
        new Descriptions(
            workingSet,
            timers,
            registry,
            settlements,
            views,
            catalogue,
            installer,
            staging,
            bidding,
            onCommission,
            waitingBids,
            endOfSale,
            corrections);
  }

  Description describe(Command command) {
    return descriptions.of(command);
  }

  Answer apply(Command logged, long readAt) {
    Command command = Formats.beforeThird(logged, workingSet.shard.features().format());
    Description description = describe(command);
    Result refusal = check(command, description.role());
    if (refusal != null) {
      return new Decided(refusal);
    }
    if (command.hasBid()) {
      Outcome outcome = bid(request.read(command, readAt));
      return outcome.wait != null ? outcome.wait : new Encoded(outcome.toResult(request));
    }
    if (command.hasSaveProfile()) {
      return new Decided(new Profiles(workingSet).save(command));
    }
    Sale sale = workingSet.findSaleToChange(command.getSale(), command.getActor().getHouse());
    if (sale == null) {
      Sale deleted = workingSet.findUnfoldedSale(command.getSale());
      return new Decided(
          deleted == null ? createSale(command, description) : afterDeletion(deleted, command));
    }
    if (sale.isDraft() && (!description.isStaffs() || description.role() == Role.ANONYMOUS)) {
      return new Decided(Access.noSuchSale(sale.id));
    }
    if (!Access.isOfHouse(command.getActor(), sale)) {
      return new Decided(
          command.hasPutSale()
              ? Code.SALE_ID_TAKEN.result("another house has a sale with this id")
              : Access.otherHouse(description.role(), sale));
    }
    return once(sale, command, description, readAt);
  }

  Outcome bid(BidRequest bid) {
    if (!SizeLimits.isId(bid.bidder)) {
      return new Outcome().whole(Access.forbidden(Role.BIDDER));
    }
    if (!isKey(bid.key)) {
      return new Outcome().whole(BAD_KEY);
    }
    Sale sale = workingSet.findSaleToChange(bid.sale, bid.house);
    if (sale == null || sale.isDraft()) {
      return new Outcome().whole(Access.noSuchSale(bid.sale));
    }
    if (!bid.house.equals(sale.record().getHouse())) {
      return new Outcome().whole(Access.otherHouse(Role.BIDDER, sale));
    }
    if (Strikes.holdUp(workingSet, sale, bid)) {
      Strikes.noteWaiting(workingSet.shard, sale, bid);
      return new Outcome().waiting(Wait.STRIKE);
    }
    restingLeads.restOlder(sale);
    installer.prepareForBid(sale, bid.lot, bid.bidder);
    if (sale.isInstalling() && workingSet.shard.features().cutsMaximums()) {
      installer.prepareOthers(sale, bid.lot);
    }
    long before = sale.freeAsOfRequest(bid.readAt);
    Outcome outcome = onlineBids.bid(sale, bid);
    sale.freeAsOf(before);
    return outcome;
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
          Description description = describe(command);
          revisions.note(sale, command, description, sale.terms(), result);
          remember(command, description, result);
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
    waitingBids.endEntry(workingSet.salesInEntry());
    workingSet.salesInEntry().forEach(staging::recheck);
  }

  private static @Nullable Result check(Command command, Role role) {
    if (command.getBodyCase() == Command.BodyCase.BODY_NOT_SET) {
      return Code.INVALID.result("the command is unknown");
    }
    Actor actor = command.getActor();
    if (!Access.hasRole(actor, role)) {
      return Access.forbidden(role);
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

  /** Its stored answers have gone with it, so a copy of the deletion is not known by its key. */
  private static Result afterDeletion(Sale sale, Command command) {
    boolean own = Access.isOfHouse(command.getActor(), sale);
    if (command.hasPutSale() && !own) {
      return Code.SALE_ID_TAKEN.result("another house has a sale with this id");
    }
    return command.hasDeleteSale() && own
        ? Result.getDefaultInstance()
        : Access.deleted(command.getActor(), sale);
  }

  private Result createSale(Command command, Description description) {
    if (!command.hasPutSale() || command.getBasedOn() != 0) {
      return Access.noSuchSale(command.getSale());
    }
    Result result = sales.create(command);
    if (!result.hasRefusal()) {
      remember(command, description, result);
    }
    return result;
  }

  /** Refusals are remembered too, or a late copy could succeed after its sender gave up. */
  private Answer once(Sale sale, Command command, Description description, long readAt) {
    Answer known = description.isDryRun() ? null : known(sale, command, description);
    if (known != null) {
      return known;
    }
    Wait wait = waitOf(sale, command, description, readAt);
    if (wait != null) {
      return wait;
    }
    restingLeads.restOlder(sale);
    if (description.isDryRun() && !command.hasImportStep()) {
      return run(sale, command, description, readAt);
    }
    Result overspent = description.spendKey().apply(sale);
    if (overspent != null) {
      return new Decided(overspent);
    }
    if (description.isStaffs() && !description.isDryRun() && answers.isOverAllowance(command)) {
      return new Encoded(Answers.OVER_ALLOWANCE);
    }
    sale.state.clearDetailsErased().clearSweptThrough();
    boolean savesLots = command.getImportStep().hasLots() && !description.isDryRun();
    if (savesLots) {
      Strikes.noteStep(workingSet.shard, sale, readAt);
    }
    // An import takes effect only once it is whole, and lots close meanwhile.
    long asked = command.hasImportStep() ? workingSet.shard.now() - sale.importWaitedMs() : readAt;
    long before = sale.freeAsOfRequest(readAt);
    Answer answer = workingSet.shard.askedAt(asked, () -> run(sale, command, description, readAt));
    sale.freeAsOf(before);
    if (sale.state.getDeleted()) {
      return answer;
    }
    if (savesLots) {
      // The first step has only now made the record.
      Strikes.noteStep(workingSet.shard, sale, readAt);
    }
    timers.reindex(sale);
    if (sale.isStriking()) {
      return strikeWait(sale, command, description);
    }
    if (answer instanceof Decided(Result result)
        && !result.hasProgress()
        && !description.isDryRun()) {
      remember(command, description, result);
    }
    return answer;
  }

  /** The answer to a command whose key has been used, or null. */
  private @Nullable Answer known(Sale sale, Command command, Description description) {
    CommandRecord known =
        workingSet.records.find(key(command, description), CommandRecord.parser());
    if (known == null) {
      return description.sharesBidKeys() && onlineBids.isBidKey(sale, command) ? KEY_REUSED : null;
    }
    if (known.getErased()) {
      return ERASED;
    }
    if (!Answers.isCopy(command, known)) {
      return KEY_REUSED;
    }
    ByteString first = answers.of(sale.id, known);
    return description.mayClose()
            && settlements.wasOverruled(sale, description.lots().getFirst(), first)
        ? OVERRULED
        : new Encoded(first);
  }

  private static Wait strikeWait(Sale sale, Command command, Description description) {
    return description.isDated() && Strikes.concerns(sale, command.getReoffer().getLot())
        ? Wait.OWN_STRIKE
        : Wait.STRIKE;
  }

  private @Nullable Wait waitOf(Sale sale, Command command, Description description, long readAt) {
    if (sale.isStriking()) {
      if (description.isStaffs()) {
        Strikes.noteWaiting(workingSet.shard, sale, command);
      }
      return strikeWait(sale, command, description);
    }
    if ((sale.isInstalling() && !description.passImport().test(sale))
        || sale.isBeingEnded()
        || description.awaitsImport().test(sale)) {
      return Wait.IMPORT;
    }
    if (description.awaits() == Description.Awaits.BIDS
        && description.lots().stream()
            .anyMatch(lot -> Strikes.awaitsFreedClients(workingSet, sale, lot))) {
      return Wait.STRIKE;
    }
    return openEnds.holdUp(sale, command, description, readAt) ? Wait.OPEN_END : null;
  }

  private Answer run(Sale sale, Command command, Description description, long readAt) {
    Result refusal = Drafts.check(sale, description.stage());
    if (refusal == null) {
      refusal = revisions.check(sale, command, description);
    }
    if (refusal != null) {
      return new Decided(refusal);
    }
    SaleTerms before = sale.terms();
    Answer answer = description.rule().apply(sale, command, readAt);
    if (answer instanceof Decided(Result result)
        && !sale.isStriking()
        && !sale.state.getDeleted()) {
      revisions.note(sale, command, description, before, result);
    }
    return answer;
  }

  private void remember(Command command, Description description, Result result) {
    int bytes = answers.put(key(command, description), command, result);
    if (description.isStaffs()) {
      answers.countAgainstAllowance(command, bytes);
    }
  }

  private static Keys key(Command command, Description description) {
    return Keys.commandKey(
        command.getSale(),
        description.isStaffs(),
        command.getActor().getSubject(),
        command.getKey());
  }
}
