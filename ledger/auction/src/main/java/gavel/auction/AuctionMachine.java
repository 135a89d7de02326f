package gavel.auction;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.bidders.Registry;
import gavel.auction.bidding.FlatBids;
import gavel.auction.bidding.Outcome;
import gavel.auction.catalogue.CatalogueEdits;
import gavel.auction.catalogue.Installer;
import gavel.auction.house.HouseDesk;
import gavel.auction.query.LongPages;
import gavel.auction.query.Queries;
import gavel.auction.settlement.Comparison;
import gavel.auction.settlement.DeliveryHolds;
import gavel.auction.settlement.PendingSettlements;
import gavel.auction.settlement.Reconciliation;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Answer;
import gavel.auction.state.Answer.Decided;
import gavel.auction.state.BidRequest;
import gavel.auction.state.Cache;
import gavel.auction.state.Code;
import gavel.auction.state.Description;
import gavel.auction.state.FormatFeatures;
import gavel.auction.state.Listings;
import gavel.auction.state.Outage;
import gavel.auction.state.PastSales;
import gavel.auction.state.RetiredSale;
import gavel.auction.state.Sale;
import gavel.auction.state.SaleListener;
import gavel.auction.state.SaleTimes;
import gavel.auction.state.ScratchStore;
import gavel.auction.state.Shard;
import gavel.auction.state.Strikes;
import gavel.auction.state.Timers;
import gavel.auction.state.Wait;
import gavel.auction.state.Work;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.Views;
import gavel.ports.Packs;
import gavel.ports.Results;
import gavel.ports.StateMachine;
import gavel.ports.Store;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LeaseTable;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.disk.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The auction rules for one shard's sales. Creating one reads a single record. If the store is
 * replaced, as by a snapshot, create a new one.
 */
public final class AuctionMachine implements StateMachine {
  /** This long between two stamps is a gap, whose time is given back. */
  public static final long GAP_MILLIS = Shard.LONG_GAP_MS;

  /** The newest format of a shard's records and rules. */
  public static final int FORMAT = FormatFeatures.NEWEST;

  /** The answer to staff while {@link #awaitsBooks}. */
  public static final ByteString AWAITING_BOOKS = Reconciliation.AWAITING_BOOKS.toByteString();

  /** An owner's answer to a decline or an erasure that a restore could still lose. */
  public static final ByteString UNARCHIVED =
      Code.OUTCOME_UNKNOWN
          .result("this is in force, but the archive does not have it yet; retry with the same key")
          .toByteString();

  /** Told what an entry changed, at the end of {@link #apply}. It may read from the machine. */
  public interface Listener extends SaleListener {
    Listener NONE = new Listener() {};

    /** Any view may have changed. */
    default void everythingChanged() {}

    /** The entry closed or adjusted one lot or more. */
    default void settlementCreated() {}
  }

  /**
   * A short command can have a long answer, which is also stored under its key. Without a limit,
   * one entry could need more memory than any replica has, at every start.
   */
  private static final int ANSWER_BYTES_AN_ENTRY = 1 << 20;

  /**
   * Watermarks are always a little old. That is overlooked if no lot ends meanwhile, so that pauses
   * and gaps begin when they seem to. A longer silence is kept, for the next owner to give back.
   */
  private static final long ROUTINE_WATERMARK_LAG_MILLIS = 500;

  private static final Answer UNDECODABLE =
      new Decided(Code.INVALID.result("the command cannot be decoded"));

  /** The answer to a read of a past sale, on a replica that has yet to copy it. */
  public static final ByteString PACK_MISSING =
      Code.RECOVERING
          .result(
              "this past sale's records have yet to come from another ledger or the archive's store; try again later")
          .toByteString();

  private final FlatBids flat = new FlatBids();
  private final Listener listener;
  private final Supplier<AuctionMachine> scratchCopy;
  private final WorkingSet workingSet;
  private final Shard shard;
  private final Timers timers;
  private final PendingSettlements pendingSettlements;
  private final Reconciliation reconciliation;
  private final Views views;
  private final OwnerDuties ownerDuties;
  private final Commands commands;
  private final Queries queries;
  private final HouseDesk houses;

  public AuctionMachine(Store store, Listener listener) {
    this(store, listener, new Cache(Cache.DEFAULT_BYTES));
  }

  /** For a shard in which no sale retires. */
  public AuctionMachine(Store store, Listener listener, Cache cache) {
    this(store, Packs.NONE, listener, cache);
  }

  /** Machines that share a cache must run on one thread. */
  public AuctionMachine(Store store, Packs packs, Listener listener, Cache cache) {
    this.listener = listener;
    scratchCopy =
        () ->
            new AuctionMachine(
                new ScratchStore(store), packs, Listener.NONE, new Cache(Cache.DEFAULT_BYTES));
    workingSet = new WorkingSet(store, packs, cache);
    shard = workingSet.shard;
    timers = new Timers(workingSet);
    var registry = new Registry(workingSet);
    pendingSettlements = new PendingSettlements(workingSet);
    var settlements = new Settlements(workingSet, timers, pendingSettlements);
    views = new Views(workingSet, settlements);
    reconciliation =
        new Reconciliation(workingSet, timers, registry, settlements, pendingSettlements);
    var catalogue = new CatalogueEdits(workingSet, timers, views, reconciliation);
    var installer = new Installer(workingSet, catalogue, registry);
    commands = new Commands(workingSet, timers, registry, settlements, views, catalogue, installer);
    houses = new HouseDesk(workingSet, commands::describe);
    queries = new Queries(workingSet, settlements, views, houses, commands::answered);
    ownerDuties =
        new OwnerDuties(
            workingSet,
            timers,
            pendingSettlements,
            settlements,
            reconciliation,
            installer,
            commands,
            houses);
  }

  /** An entry with no commands is a tick. */
  @Override
  public Results apply(long fencingToken, Batch batch) {
    long stamp = batch.getStamp();
    List<ByteString> entry = batch.getCommandsList();
    shard.salesWithGaps.clear();
    long closes = shard.state.getSettlements();
    boolean newEpoch = shard.followToken(fencingToken);
    shard.state.setUncommittedMs(batch.getUncommittedMs());
    shard.beginEntry(stamp, heardBy(batch));
    if (newEpoch) {
      // Every shard follows the directory's epoch, so this also hears of a vouch for that alone.
      workingSet.deletions.renewGrace(stamp);
    }
    var results = new Results(entry.size());
    long answerBytes = 0;
    for (ByteString command : entry) {
      long waited = batch.getWaitedMsCount() == 0 ? 0 : batch.getWaitedMs(results.size());
      try {
        apply(command, stamp - waited, answerBytes >= ANSWER_BYTES_AN_ENTRY, results);
      } catch (RetiredSale retired) {
        results.defer(retired);
      }
      answerBytes += results.getLast().size();
    }
    commands.endEntry();
    List<Runnable> news = workingSet.save(listener);
    shard.endEntry();
    workingSet.trim();
    news.forEach(Runnable::run);
    if (newEpoch || shard.salesWithGaps.contains("")) {
      listener.everythingChanged();
    } else {
      shard.salesWithGaps.forEach(listener::saleChanged);
    }
    if (shard.state.getSettlements() != closes) {
      listener.settlementCreated();
    }
    return results;
  }

  private SaleTimes heardBy(Batch batch) {
    long stamp = batch.getStamp();
    Map<String, Long> behind = new HashMap<>();
    batch.getSaleLagsMsMap().forEach((sale, lag) -> behind.put(sale, stamp - lag));
    return new SaleTimes(stamp - batch.getWatermarkLagMs(), behind)
        .map(
            heard ->
                stamp - heard < ROUTINE_WATERMARK_LAG_MILLIS
                    ? Math.max(heard, nextDeadline() - 1)
                    : heard);
  }

  /**
   * What a retry of this bid would get, or null if it must be logged. Call it between entries. The
   * next bid overwrites the outcome.
   */
  public @Nullable Outcome answered(BidRequest bid) {
    if (shard.awaitsBooksOf(bid.house)) {
      return null;
    }
    if (past().isRetired(bid.sale)) {
      return past()
          .read(() -> Optional.ofNullable(commands.answered(bid)))
          .flatMap(it -> it)
          .orElse(null);
    }
    Outcome known = commands.answered(bid);
    workingSet.trim();
    return known;
  }

  /** Likewise for a command, if it is a flat bid. A shard that is recovering knows no answers. */
  public @Nullable ByteString knownAnswer(ByteString command) {
    return knownAnswer(command, newWork());
  }

  /** The same, and adds what logging the command could change to an entry's work. */
  public @Nullable ByteString knownAnswer(ByteString command, Work work) {
    BidRequest bid = flat.read(command, 0);
    if (bid == null) {
      work.addCommand(saleOf(command), command.size());
      return null;
    }
    work.addBid(bid.sale, bid.lot);
    Outcome known = answered(bid);
    return known == null ? null : flat.encode(known);
  }

  /** That of a command which is no flat bid, or "" if it cannot be decoded. */
  public static String saleOf(ByteString command) {
    try {
      return Command.parseFrom(command).getSale();
    } catch (InvalidProtocolBufferException _) {
      return "";
    }
  }

  public Description describe(Command command) {
    return commands.describe(command);
  }

  public Work newWork() {
    return new Work(workingSet);
  }

  @Override
  public ByteString query(ByteString query) {
    Query asked;
    try {
      asked = Query.parseFrom(query);
    } catch (InvalidProtocolBufferException _) {
      return Code.INVALID.result("the query cannot be decoded").toByteString();
    }
    if (asked.getRehearsal().hasClientBids()) {
      return rehearse(asked.getRehearsal());
    }
    return past().read(() -> answer(asked).toByteString()).orElse(PACK_MISSING);
  }

  /** The store must have every row, as it has for the machine of a {@link LongPages long read}. */
  private ByteString rehearse(Command bids) {
    return scratchCopy.get().apply(0, shard.now(), List.of(bids.toByteString())).getFirst();
  }

  private Result answer(Query query) {
    boolean withheld = awaitsBooksFor(query) && !showsNoLot(query);
    return withheld ? Reconciliation.AWAITING_BOOKS : queries.answer(query);
  }

  private boolean awaitsBooksFor(Query query) {
    return shard.awaitsBooksOf(query.getActor().getHouse())
        || holdsSale(query.getSale())
        || (query.getSalesCount() > 0 && query.getSalesList().stream().anyMatch(this::holdsSale));
  }

  private static boolean showsNoLot(Query query) {
    return query.getKind() == Query.Kind.HOUSE
        || (query.getKind() == Query.Kind.SALE && !isList(query));
  }

  /** Whether a query may read many records. */
  public static boolean isList(Query query) {
    return switch (query.getKind()) {
      case SALE -> query.getSalesCount() > 0;
      case LOT,
          SETTLEMENT,
          REGISTRATION,
          SUMMARY,
          IMPORT,
          BID_ANSWER,
          HOUSE,
          PROFILE,
          CONDITIONS,
          UNRECOGNIZED ->
          false;
      case LOTS,
          RUNNING_ORDER,
          RESULTS,
          HISTORY,
          INVOICE,
          INVOICES,
          REGISTRATIONS,
          MY_BIDS,
          WATCHLIST,
          FILTERED_LOTS,
          FACETS,
          PUBLIC_BIDS,
          HOLD,
          BIDS,
          BOOK,
          EVENTS,
          HOUSE_EVENTS ->
          true;
    };
  }

  /** A topic's LotView, with its leader, or {@link #PACK_MISSING}. Null if there is no such lot. */
  public @Nullable ByteString view(String saleId, String lotId) {
    return past()
        .read(() -> watched(saleId, lotId).map(LotView::toByteString))
        .orElse(Optional.of(PACK_MISSING))
        .orElse(null);
  }

  private Optional<LotView> watched(String saleId, String lotId) {
    return Optional.ofNullable(workingSet.findSale(saleId)).map(it -> views.sent(it, lotId));
  }

  /**
   * It is 0 for a lot that is missing or not timed, and in a past sale, which has no end to race.
   */
  public long endOf(String saleId, String lotId) {
    long end =
        past().isRetired(saleId) ? 0 : watched(saleId, lotId).map(LotView::getEndsAt).orElse(0L);
    workingSet.trim();
    return end;
  }

  /**
   * No lot is due before this; {@code Long.MAX_VALUE} if there are no timers. It may be early, in
   * which case {@link OwnerCommands#closeDue} closes nothing and moves it on.
   */
  public long nextDeadline() {
    return timers.nextDeadline();
  }

  /** Likewise for one sale. */
  public long nextDeadline(String saleId) {
    Sale sale = workingSet.findUnfoldedSale(saleId);
    workingSet.trim();
    return sale != null && sale.state.hasWakeAt() ? sale.state.getWakeAt() : Long.MAX_VALUE;
  }

  /** Whether one of the sale's running lots may end after the first time, and by the second. */
  public boolean hasEndBetween(String saleId, long after, long by) {
    Sale sale = workingSet.findSale(saleId);
    boolean found = sale != null && workingSet.clocks.hasEndBetween(sale, after, by);
    workingSet.trim();
    return found;
  }

  /** As {@link #nextDeadline()}, for the sales that have none up to this time. */
  public long nextDeadlineAfter(long time) {
    return timers.nextDeadlineAfter(time);
  }

  /** The sales in which a lot may be due by this time. */
  public List<String> salesDueBy(long time) {
    return timers.salesDueBy(SaleTimes.all(time), Integer.MAX_VALUE);
  }

  public boolean isAnyDueBy(SaleTimes times) {
    return timers.isAnyDueBy(times);
  }

  /** Whether the owner must log an entry each second, so that a gap can be measured. */
  public boolean needsTicks() {
    return shard.state.getOpenTimedLots() > 0;
  }

  /** Up to {@code max} settlements that are still to be delivered, in the order of their closes. */
  public List<Settlement> pendingSettlements(long afterSequence, int max) {
    return pendingSettlements.pending(afterSequence, max);
  }

  public boolean isDelivered(Settlement settlement) {
    return pendingSettlements.isDelivered(settlement.getSequence());
  }

  public HouseDesk houses() {
    return houses;
  }

  /** What decides whether a pending settlement may be delivered. */
  public DeliveryHolds deliveryHolds() {
    return new DeliveryHolds(workingSet, pendingSettlements);
  }

  @Override
  public int format() {
    return shard.state.getFormat();
  }

  @Override
  public int formatToRead(ByteString command) {
    return Formats.stepOf(command);
  }

  public FormatFeatures features() {
    return shard.features();
  }

  /** False in format 1, whose ends are final as soon as they pass. */
  public boolean waitsForWatermarks() {
    return shard.features().waitsForWatermarks();
  }

  public long epoch() {
    return shard.state.getEpoch();
  }

  /** Whether the first entry under this token will pause every sale, and await the bookings. */
  public boolean isNewVouch(long fencingToken) {
    return shard.isNewVouch(fencingToken);
  }

  /**
   * Whether staff's commands are refused and no lot is shown, until {@link
   * OwnerCommands#booksRead}.
   */
  public boolean awaitsBooks() {
    return shard.state.getAwaitsBooks();
  }

  /** Likewise for one house, which may stay held when the others go on. */
  public boolean holdsHouse(String house) {
    return shard.awaitsBooksOf(house);
  }

  public boolean holdsSale(String id) {
    return shard.state.hasHeldHouses() ? holdsHouse(houseOf(id)) : awaitsBooks();
  }

  /** It is "" if there is no such sale. */
  public String houseOf(String saleId) {
    Sale sale = workingSet.findUnfoldedSale(saleId);
    workingSet.trim();
    return sale == null ? "" : sale.record().getHouse();
  }

  /** The recovery that is over but for the houses that it names, who may be none. */
  public BooksGiven heldHouses() {
    return awaitsBooks() ? BooksGiven.getDefaultInstance() : shard.state.getHeldHouses();
  }

  /** The books that the receiver has yet to confirm, if any. */
  public @Nullable BooksGiven unconfirmedBooks() {
    return shard.state.hasBooksGiven() ? shard.state.getBooksGiven() : null;
  }

  /** {@link OwnerCommands#booked}, or what spares a retired sale its revival. */
  public ByteString commandFor(Settlement booking) {
    return past().isRetired(booking.getSale()) && !needsRevival(booking)
        ? OwnerCommands.bookedAsPacked(booking)
        : OwnerCommands.booked(booking);
  }

  /** Whether its lot's pack is missing, which is then fetched. */
  public boolean lacksPackFor(Settlement booking) {
    return past().isRetired(booking.getSale()) && hasPacked(booking).isEmpty();
  }

  /** A recovery is given every booking that there has ever been, and few of them are news. */
  public boolean needsRevival(Settlement booking) {
    return past().isRetired(booking.getSale()) && !hasPacked(booking).orElse(false);
  }

  private Optional<Boolean> hasPacked(Settlement booking) {
    return past().read(() -> new Comparison(workingSet, reconciliation).isKnown(booking));
  }

  public PastSales past() {
    return workingSet.past;
  }

  @Override
  public long lastPack() {
    return shard.state.getLastPack();
  }

  @Override
  public List<ByteString> packsAfter(ByteString id, int most) {
    return workingSet.past.packsAfter(id, most);
  }

  @Override
  public boolean refersToPack(ByteString id) {
    return workingSet.past.refersToPack(id);
  }

  public Listings listings() {
    return workingSet.listings;
  }

  public long openLots() {
    return shard.state.getOpenLots();
  }

  /** At least this many of the sale's lots have been booked by the accounts system. */
  public long settledLots(String saleId) {
    Sale sale = workingSet.findUnfoldedSale(saleId);
    long settled = sale == null ? 0 : Listings.settledLots(sale.state);
    workingSet.trim();
    return settled;
  }

  /** Settlements up to this may be delivered once this state is archived. It never falls. */
  public long lastSettlement() {
    return Strikes.lastSettlement(workingSet);
  }

  public long unsettledLots() {
    return shard.state.getUnsettled();
  }

  /** Ends up to these times are final. */
  public SaleTimes heard() {
    return shard.heard();
  }

  /** For a batch with this stamp that follows others which have yet to be applied. */
  public long uncommittedMillis(long stamp) {
    return shard.features().marksUnconfirmed() ? stamp - shard.heard().earliest() : 0;
  }

  /** False before format 4, whose leases are only in their owner's memory. */
  public boolean keepsLeases() {
    return shard.features().keepsLeases();
  }

  /** Null until an owner has logged one. */
  public @Nullable LeaseTable leases() {
    return shard.leases();
  }

  public Outage outage() {
    return shard.outage();
  }

  /** When an owner last gave time back, or 0. */
  public long givenBackAt() {
    return shard.state.getGivenBackAt();
  }

  public boolean hasSale(String id) {
    boolean found = workingSet.findUnfoldedSale(id) != null;
    workingSet.trim();
    return found;
  }

  /** Whether commands that got {@link Wait#STRIKE} in this sale would get it again. */
  public boolean isStriking(String id) {
    Sale sale = workingSet.findUnfoldedSale(id);
    workingSet.trim();
    return sale != null && sale.isStriking();
  }

  /**
   * Whether a booking would have to finish the sale's import or strike in its own entry. Log {@link
   * OwnerCommands#carryOn} until it would not. Before format 5 that cannot be done.
   */
  public boolean hasStepsLeft(String id) {
    Sale sale = workingSet.findUnfoldedSale(id);
    workingSet.trim();
    return sale != null
        && (sale.isInstalling() || sale.isStriking())
        && shard.features().boundsWork();
  }

  /** How many gaps there have been. */
  public long gaps() {
    return shard.state.getGaps();
  }

  /** The end of the last gap that moved every lot that was due in it, or 0. */
  public long movedThrough() {
    return shard.state.getMovedThrough();
  }

  /** The last entry's stamp, or 0. */
  public long lastStamp() {
    return shard.now();
  }

  private void apply(ByteString bytes, long readAt, boolean entryFull, Results results) {
    if (!FlatBid.is(bytes) || !shard.features().logsFlatBids()) {
      Answer answer = apply(bytes, readAt, entryFull);
      if (answer instanceof Wait wait) {
        results.defer(wait);
      } else {
        results.append(answer.bytes());
      }
      return;
    }
    BidRequest bid = flat.read(bytes, readAt);
    if (bid == null) {
      results.append(UNDECODABLE.bytes());
      return;
    }
    Outcome outcome = commands.bid(bid);
    if (outcome.wait == null) {
      results.append(flat.encode(outcome));
    } else {
      results.defer(outcome.wait);
    }
  }

  private Answer apply(ByteString bytes, long readAt, boolean entryFull) {
    Command command;
    try {
      command = Formats.read(bytes, format());
    } catch (InvalidProtocolBufferException _) {
      return UNDECODABLE;
    }
    if (entryFull && !command.hasOwner() && !command.hasBid()) {
      // Its key is not looked up, so an earlier copy may have been applied.
      return Wait.FULL_ENTRY;
    }
    if (!command.hasOwner()) {
      Result refusal = reconciliation.check(command);
      return refusal == null ? commands.apply(command, readAt) : new Decided(refusal);
    }
    return new Decided(
        command.hasActor()
            ? Code.FORBIDDEN.result("only the shard's owner may send this")
            : ownerDuties.apply(command.getOwner()));
  }
}
