package gavel.auction;

import static gavel.protocol.auction.Actor.Role.ADMIN;
import static gavel.protocol.auction.Actor.Role.BIDDER;
import static gavel.protocol.auction.Actor.Role.CLERK;

import gavel.auction.bidders.Registry;
import gavel.auction.bidders.SaleConditions;
import gavel.auction.bidding.Bidding;
import gavel.auction.bidding.CallBookings;
import gavel.auction.bidding.Cancellations;
import gavel.auction.bidding.Clerk;
import gavel.auction.bidding.Corrections;
import gavel.auction.bidding.EndOfSale;
import gavel.auction.bidding.OnCommission;
import gavel.auction.bidding.PlatformBuyers;
import gavel.auction.bidding.WaitingBids;
import gavel.auction.bidding.WatchLists;
import gavel.auction.catalogue.Announcements;
import gavel.auction.catalogue.BidderCells;
import gavel.auction.catalogue.CatalogueEdits;
import gavel.auction.catalogue.Drafts;
import gavel.auction.catalogue.Installer;
import gavel.auction.catalogue.RunningOrderEdits;
import gavel.auction.catalogue.Sales;
import gavel.auction.catalogue.Staging;
import gavel.auction.settlement.Adjustments;
import gavel.auction.settlement.Releases;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Description;
import gavel.auction.state.Description.Awaits;
import gavel.auction.state.Description.Revision;
import gavel.auction.state.Description.Stage;
import gavel.auction.state.FormatFeatures;
import gavel.auction.state.KeyIndex;
import gavel.auction.state.Sale;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.Views;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.ImportStep;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.PlatformResults;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The one place that describes each command of a client. {@link Commands} does the rest. */
final class Descriptions {

  /** {@link Commands#bid} decides a bid, and this says only who may send one. */
  private static final Description BID = decidedElsewhere(BIDDER, false);

  /** A profile belongs to no sale. */
  private static final Description PROFILE = decidedElsewhere(BIDDER, true);

  private static final Description NOT_A_CLIENTS = decidedElsewhere(ADMIN, false);

  private final WorkingSet workingSet;
  private final Installer installer;
  private final Staging staging;
  private final EndOfSale endOfSale;
  private final Corrections corrections;
  private final Registry registry;
  private final Sales sales;
  private final CatalogueEdits catalogue;
  private final Clerk clerk;
  private final Drafts drafts;
  private final WatchLists watchLists;
  private final OnCommission onCommission;
  private final Cancellations cancellations;
  private final Releases releases;
  private final CallBookings callBookings;
  private final Adjustments adjustments;
  private final PlatformBuyers platformBuyers;
  private final WaitingBids waitingBids;

  Descriptions(
      WorkingSet workingSet,
      Timers timers,
      Registry registry,
      Settlements settlements,
      Views views,
      CatalogueEdits catalogue,
      Installer installer,
      Staging staging,
      Bidding bidding,
      OnCommission onCommission,
      WaitingBids waitingBids,
      EndOfSale endOfSale,
      Corrections corrections) {
    this.workingSet = workingSet;
    this.registry = registry;
    this.catalogue = catalogue;
    this.installer = installer;
    this.staging = staging;
    this.onCommission = onCommission;
    this.endOfSale = endOfSale;
    this.corrections = corrections;
    sales = new Sales(workingSet);
    drafts = new Drafts(workingSet, timers, catalogue, views);
    watchLists = new WatchLists(workingSet);
    clerk = new Clerk(workingSet, bidding, registry, settlements, views, corrections);
    cancellations = new Cancellations(workingSet, bidding, registry);
    callBookings = new CallBookings(workingSet, bidding, registry);
    releases = new Releases(workingSet, timers, settlements);
    adjustments = new Adjustments(workingSet, registry, settlements);
    platformBuyers = new PlatformBuyers(workingSet, registry, settlements);
    this.waitingBids = waitingBids;
  }

  /** It reads no record. The switch has no default, so a command that it lacks does not compile. */
  Description of(Command command) {
    return switch (command.getBodyCase()) {
      case BID -> BID;
      case SAVE_PROFILE -> PROFILE;
      case OWNER, BODY_NOT_SET -> NOT_A_CLIENTS;

      // Bidders.
      case REGISTER ->
          describe(BIDDER, Stage.ANY, Awaits.NO_END, Revision.NONE)
              .sharesBidKeys(true)
              .spendKey(sale -> spendRegistrationKey(sale, command))
              .passImport(this::isImportingLots)
              .run(
                  (sale, _) ->
                      registry.register(
                          sale, command.getActor().getSubject(), command.getRegister()));
      case WATCH ->
          describe(BIDDER, Stage.ANY, Awaits.NO_END, Revision.NONE)
              .sharesBidKeys(features().sharesWatchKeys())
              .spendKey(sale -> watchLists.spendKey(sale, command))
              .runOn(workingSet, command.getWatch().getLot(), watchLists::change);
      case CANCEL_BID ->
          describe(BIDDER, Stage.PUBLISHED, Awaits.NO_END, Revision.NONE)
              .sharesBidKeys(true)
              .spendKey(sale -> spendRegistrationKey(sale, command))
              .runOn(workingSet, command.getCancelBid().getLot(), cancellations::byBidder);
      case USE_LINK -> describe(BIDDER, Stage.ANY, Awaits.NO_END, Revision.NONE).run(this::useLink);
      case MAKE_LINK ->
          describe(ADMIN, Stage.ANY, Awaits.NO_END, Revision.NONE)
              .run((_, _) -> Result.newBuilder().setLink(command.getMakeLink()).build());
      case PUT_BIDDER ->
          describe(CLERK, Stage.ANY, Awaits.NO_END, Revision.WRITES_SALE)
              .passImport(this::isImportingLots)
              .run(
                  (sale, _) ->
                      BidderCells.saveByHand(
                          workingSet,
                          sale,
                          command.getPutBidder().getBidder(),
                          () -> registry.putBidder(sale, command)));
      case PUT_BIDDERS -> {
        PutBidders list = command.getPutBidders();
        yield describe(CLERK, Stage.ANY, Awaits.NO_END, Revision.WRITES_SALE)
            .dryRun(list.getDryRun())
            .takesRoom(true)
            .run(
                (sale, _) ->
                    registry.putBidders(sale, command, list.getBiddersList(), list.getDryRun()));
      }

      // The sale as a whole.
      case PUT_SALE ->
          describe(ADMIN, Stage.ANY, Awaits.NO_END, Revision.WRITES_SALE)
              .takesRoom(true)
              .run(sales::update);
      case DELETE_SALE ->
          describe(ADMIN, Stage.ANY, Awaits.NO_END, Revision.WRITES_SALE)
              .awaitsImport(Sale::isStaging)
              .run(drafts::deleteSale);
      case PUT_CONDITIONS ->
          describe(ADMIN, Stage.ANY, Awaits.NO_END, Revision.NONE)
              .takesRoom(true)
              .run(new SaleConditions(workingSet)::put);
      case PAUSE ->
          describe(CLERK, Stage.PUBLISHED, Awaits.SALE, Revision.WRITES_SALE)
              .dated(features().datesStaffCommands())
              .passImport(_ -> features().runsDuringImports())
              .run(sales::pause);
      case RESUME ->
          describe(CLERK, Stage.ANY, Awaits.NO_END, Revision.WRITES_SALE)
              .passImport(_ -> features().resumesDuringImports())
              .run(sales::resume);
      case END_SALE ->
          describe(CLERK, Stage.PUBLISHED, Awaits.NO_END, Revision.WRITES_SALE)
              .run(endOfSale::begin);
      case RELEASE ->
          describe(ADMIN, Stage.ANY, Awaits.LOTS, Revision.WRITES_SALE)
              .lots(command.getRelease().getWithdrawList())
              .run(releases::release);

      // The catalogue.
      case PUT_LOT ->
          describe(ADMIN, Stage.ANY, Awaits.LOTS, Revision.WRITES_LOTS)
              .lot(command.getPutLot().getLot())
              .dated(features().datesStaffCommands())
              .takesRoom(true)
              .run(catalogue::putLot);
      case PUT_LOTS -> {
        PutLots list = command.getPutLots();
        yield describe(ADMIN, Stage.ANY, Awaits.LOTS, Revision.WRITES_LOTS)
            .lots(ids(list))
            .dryRun(list.getDryRun())
            .takesRoom(true)
            .run(
                (sale, _) ->
                    catalogue.putLots(sale, command, list.getLotsList(), list.getDryRun()));
      }
      case IMPORT_STEP -> {
        ImportStep step = command.getImportStep();
        yield describe(step.hasLots() ? ADMIN : CLERK, Stage.ANY, Awaits.LOTS, Revision.WRITES_SALE)
            .lots(ids(step.getLots()))
            .dryRun(Staging.isDryRun(step))
            .takesRoom(step.hasLots() || step.hasBidders())
            .awaitsImport(sale -> staging.mustWait(sale, command))
            .run(staging::step);
      }
      // An import's rows were checked against the lots as they are, so none may vanish meanwhile.
      case DELETE_LOT ->
          describe(ADMIN, Stage.DRAFT, Awaits.NO_END, Revision.WRITES_LOTS)
              .awaitsImport(Sale::isStaging)
              .runOn(workingSet, command.getDeleteLot().getLot(), drafts::delete);
      case RENUMBER_LOT ->
          describe(ADMIN, Stage.DRAFT, Awaits.NO_END, Revision.WRITES_LOTS)
              .takesRoom(true)
              .awaitsImport(Sale::isStaging)
              .runOn(workingSet, command.getRenumberLot().getLot(), drafts::renumber);

      // Bids that staff take.
      case ROSTRUM ->
          describe(CLERK, Stage.PUBLISHED, Awaits.LOTS, Revision.NONE)
              .mayClose()
              .runOn(workingSet, command.getRostrum().getLot(), clerk::act);
      case CLIENT_BID ->
          describe(orPlatform(CLERK, command), Stage.PUBLISHED, Awaits.BIDS, Revision.READS_LOTS)
              .lot(command.getClientBid().getLot())
              .passImport(sale -> prepareForClient(sale, command.getClientBid()))
              .runOrWait(onCommission::one);
      case CANCEL_CLIENT_BID ->
          describe(CLERK, Stage.PUBLISHED, Awaits.NO_END, Revision.NONE)
              .runOn(workingSet, command.getCancelClientBid().getLot(), cancellations::byStaff);
      case END_EITHER_OR ->
          describe(CLERK, Stage.PUBLISHED, Awaits.NO_END, Revision.NONE).run(waitingBids::end);
      case CLIENT_BIDS ->
          describe(CLERK, Stage.PUBLISHED, Awaits.BIDS, Revision.READS_LOTS)
              .lots(command.getClientBids().getBidsList().stream().map(ClientBid::getLot).toList())
              .dryRun(command.getClientBids().getDryRun())
              .runOrWait(onCommission::list);

      // The rostrum's aids.
      case ANNOUNCE ->
          describe(CLERK, Stage.PUBLISHED, Awaits.NO_END, Revision.NONE)
              .run((sale, _) -> Announcements.announce(workingSet, sale, command));
      case PUT_RUNNING_ORDER ->
          describe(CLERK, Stage.ANY, Awaits.NO_END, Revision.READS_LOTS)
              .lots(command.getPutRunningOrder().getLotsList())
              .dryRun(command.getPutRunningOrder().getDryRun())
              .run(new RunningOrderEdits(workingSet)::put);
      case BOOK_CALL ->
          describe(CLERK, Stage.PUBLISHED, Awaits.NO_END, Revision.NONE)
              .runOn(workingSet, command.getBookCall().getLot(), callBookings::book);
      case CANCEL_CALL ->
          describe(CLERK, Stage.PUBLISHED, Awaits.NO_END, Revision.NONE)
              .runOn(workingSet, command.getCancelCall().getLot(), callBookings::cancel);
      case BOOK_CALLS ->
          describe(CLERK, Stage.PUBLISHED, Awaits.NO_END, Revision.READS_LOTS)
              .lots(command.getBookCalls().getCallsList().stream().map(Call::getLot).toList())
              .dryRun(command.getBookCalls().getDryRun())
              .run(callBookings::bookAll);

      // Corrections.
      case WITHDRAW -> {
        String lot = command.getWithdraw().getLot();
        yield describe(CLERK, Stage.PUBLISHED, awaitsOfVersioned(), Revision.WRITES_LOTS)
            .mayClose()
            .dated(features().datesStaffCommands())
            // A live sale may have to move on to a lot that is not yet in place.
            .passImport(sale -> sale.isTimed() && prepareToCorrect(sale, lot))
            .runOn(workingSet, lot, corrections::withdraw);
      }
      case REOFFER ->
          describe(CLERK, Stage.PUBLISHED, Awaits.GROUPS, Revision.WRITES_LOTS)
              .dated(features().datesStaffCommands())
              .mayClose()
              .runOn(workingSet, command.getReoffer().getLot(), corrections::reoffer);
      case LOWER_RESERVE -> {
        String lot = command.getLowerReserve().getLot();
        yield describe(CLERK, Stage.ANY, Awaits.LOTS, Revision.WRITES_LOTS)
            .passImport(sale -> prepareToCorrect(sale, lot))
            .dated(features().datesStaffCommands())
            .runOn(workingSet, lot, corrections::lowerReserve);
      }
      case LOWER_MAXIMUM -> {
        String lot = command.getLowerMaximum().getLot();
        yield describe(CLERK, Stage.ANY, awaitsOfVersioned(), Revision.WRITES_LOTS)
            .passImport(sale -> prepareToCorrect(sale, lot))
            .dated(features().datesStaffCommands())
            .runOn(workingSet, lot, corrections::lowerMaximum);
      }
      case PLATFORM_RESULTS ->
          describe(
                  orPlatform(ADMIN, command),
                  Stage.PUBLISHED,
                  Awaits.NO_END,
                  features().gatesFiles() ? Revision.READS_LOTS : Revision.NONE)
              .lots(
                  command.getPlatformResults().getRowsList().stream()
                      .map(PlatformResults.Row::getLot)
                      .toList())
              .dryRun(command.getPlatformResults().getDryRun())
              .run(platformBuyers::name);
      case ADJUST ->
          describe(ADMIN, Stage.ANY, Awaits.NO_END, Revision.WRITES_LOTS)
              .mayClose()
              .runOn(workingSet, command.getAdjust().getLot(), adjustments::adjust);
    };
  }

  private static Description.Builder describe(
      Role role, Stage stage, Awaits awaits, Revision revision) {
    return new Description.Builder(role, stage, awaits, revision);
  }

  /** A platform's key has no role, and the command's rule says what it may do. */
  private static Role orPlatform(Role role, Command command) {
    return command.getActor().getPlatform().isEmpty() ? role : Role.ANONYMOUS;
  }

  private static Description decidedElsewhere(Role role, boolean takesRoom) {
    return describe(role, Stage.ANY, Awaits.NO_END, Revision.NONE)
        .takesRoom(takesRoom)
        .run(
            (_, _) -> {
              throw new IllegalStateException("decided elsewhere");
            });
  }

  private static List<String> ids(PutLots list) {
    return list.getLotsList().stream().map(LotSpec::getLot).toList();
  }

  private FormatFeatures features() {
    return workingSet.shard.features();
  }

  private boolean isImportingLots(Sale sale) {
    return features().correctsDuringImports() && sale.state.getImport().getOfLots();
  }

  private boolean prepareForClient(Sale sale, ClientBid bid) {
    if (!features().datesClientBids()) {
      return false;
    }
    installer.prepareForClient(sale, bid);
    installer.prepareOthers(sale, bid.getLot());
    return true;
  }

  private boolean prepareToCorrect(Sale sale, String lot) {
    if (!features().correctsDuringImports()) {
      return false;
    }
    installer.prepareOthers(sale, lot);
    return true;
  }

  /** A correction that a bid has overtaken extends its lot, and so its closing group. */
  private Awaits awaitsOfVersioned() {
    return features().datesStaffCommands() ? Awaits.GROUPS : Awaits.LOTS;
  }

  private @Nullable Result spendRegistrationKey(Sale sale, Command command) {
    Bidder bidder = workingSet.bidder(sale, command.getActor().getSubject());
    Result capped = registry.spendKey(sale, bidder);
    if (capped == null) {
      workingSet.keyIndex.add(bidder, command.getKey(), KeyIndex.MAY_HAVE_A_ROW);
    }
    return capped;
  }

  /** The record that a link was used may have been lost, so none outlasts a recovery unused. */
  private Result useLink(Sale sale, Command command) {
    long since = Math.max(workingSet.shard.state.getRecovered(), sale.record().getCreatedEpoch());
    return command.getLinkEpoch() < since
        ? Code.LINK_USED.result("this sign-in link may have been used; ask for a new one")
        : Result.getDefaultInstance();
  }
}
