package gavel.auction.query;

import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.bidders.SaleConditions;
import gavel.auction.bidding.Outcome;
import gavel.auction.bidding.WatchLists;
import gavel.auction.catalogue.Revisions;
import gavel.auction.catalogue.Staging;
import gavel.auction.house.HouseDesk;
import gavel.auction.house.Profiles;
import gavel.auction.settlement.Disputes;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Access;
import gavel.auction.state.BidRequest;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.Records;
import gavel.auction.state.RunningOrders;
import gavel.auction.state.Sale;
import gavel.auction.state.SaleViews;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Timeline;
import gavel.auction.state.Wait;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.EventFeed;
import gavel.auction.view.Maximums;
import gavel.auction.view.Views;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventPage;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.MaximumCut;
import gavel.protocol.auction.MyBid;
import gavel.protocol.auction.MyBidPage;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.RegistrationPage;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SalePage;
import gavel.protocol.auction.SaleSummary;
import gavel.protocol.auction.SettlementView;
import gavel.protocol.auction.store.OwnBid;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Answers queries from the applied state. Nothing here writes to the store. */
public final class Queries {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{0,18}");

  private final WorkingSet workingSet;
  private final Records records;
  private final Settlements settlements;
  private final Views views;
  private final HouseDesk houses;
  private final Invoices invoices;
  private final Maximums maximums;
  private final Eligibility eligibility;
  private final Revisions revisions;
  private final Disputes disputes;
  private final Function<BidRequest, @Nullable Outcome> answered;

  public Queries(
      WorkingSet workingSet,
      Settlements settlements,
      Views views,
      HouseDesk houses,
      Function<BidRequest, @Nullable Outcome> answered) {
    this.answered = answered;
    this.workingSet = workingSet;
    this.records = workingSet.records;
    this.settlements = settlements;
    this.views = views;
    this.houses = houses;
    invoices = new Invoices(workingSet, settlements);
    maximums = new Maximums(workingSet);
    eligibility = new Eligibility(workingSet);
    revisions = new Revisions(workingSet);
    disputes = new Disputes(workingSet);
  }

  public Result answer(Query query) {
    if (query.getKind() == Query.Kind.EVENTS || query.getKind() == Query.Kind.HOUSE_EVENTS) {
      return maximums.withholdLimits(query, new EventFeed(workingSet).answer(query));
    }
    if (query.getKind() == Query.Kind.SALE && query.getSalesCount() > 0) {
      return sales(query);
    }
    if (query.getKind() == Query.Kind.HOUSE) {
      return houses.progress(query);
    }
    if (query.getKind() == Query.Kind.PROFILE) {
      return new Profiles(workingSet).read(query);
    }
    Sale sale = workingSet.findSale(query.getSale());
    if (sale == null) {
      return workingSet.missing(query.getActor(), query.getSale());
    }
    if (isHidden(sale, query)) {
      return Access.hidden(sale);
    }
    if ((showsRowsOnTheirWay(sale, query) || sale.isBeingEnded() || sale.isStriking())
        && query.getKind() != Query.Kind.IMPORT
        && query.getKind() != Query.Kind.BID_ANSWER) {
      return Wait.IMPORT.result();
    }
    if (query.getKind() != Query.Kind.FILTERED_LOTS
        && !query.getAfter().isEmpty()
        && !SizeLimits.isId(query.getAfter())) {
      return badCursor();
    }
    return maximums.withhold(sale, query, answer(sale, query));
  }

  private static boolean showsRowsOnTheirWay(Sale sale, Query query) {
    return sale.isInstalling()
        && switch (query.getKind()) {
          case SALE, LOT, LOTS, WATCHLIST, FILTERED_LOTS, FACETS, PUBLIC_BIDS, RUNNING_ORDER ->
              sale.state.getImport().getOfLots();
          case REGISTRATION, REGISTRATIONS -> !sale.state.getImport().getOfLots();
          default -> true;
        };
  }

  private Result answer(Sale sale, Query query) {
    Actor actor = query.getActor();
    boolean staff = Access.hasRole(actor, Role.VIEWER) && Access.isOfHouse(actor, sale);
    Function<Lot, LotEntry.Builder> entry =
        lot -> Views.adjusted(views.entry(sale, lot, staff), lot);
    return switch (query.getKind()) {
      case SALE -> Result.newBuilder().setSale(SaleViews.asRead(workingSet.shard, sale)).build();
      case CONDITIONS -> new SaleConditions(workingSet).read(sale, query.getConditionsVersion());
      case RUNNING_ORDER -> RunningOrders.answer(workingSet, sale, query.getLimit());
      case LOT -> lot(sale, query.getLot(), staff);
      case LOTS -> lots(sale, query, entry);
      case FILTERED_LOTS -> new FilteredLots(workingSet, sale, query).page(entry);
      case FACETS -> new FilteredLots(workingSet, sale, query).facets();
      case PUBLIC_BIDS -> {
        Lot lot = workingSet.findLot(sale, query.getLot());
        yield lot == null ? Code.noSuchLot(query.getLot()) : PublicBids.of(workingSet, sale, lot);
      }
      case RESULTS -> asStaff(sale, query, () -> atMoment(query, dated -> results(sale, dated)));
      case HISTORY -> asStaff(sale, query, () -> byNumber(query, n -> history(sale, query, n)));
      case BIDS -> asStaff(sale, query, () -> byNumber(query, n -> bids(sale, query, n)));
      case BOOK -> new Book(workingSet, views).page(sale, query);
      case SETTLEMENT -> asStaff(sale, query, () -> settlement(sale, query.getLot()));
      case INVOICES ->
          asStaff(sale, query, () -> atMoment(query, dated -> invoices.page(sale, dated)));
      case REGISTRATIONS ->
          asStaff(sale, query, () -> byNumber(query, n -> registrations(sale, query, n)));
      case SUMMARY -> asStaff(sale, query, () -> summary(sale));
      case HOLD ->
          asStaff(sale, query, () -> Result.newBuilder().setHold(disputes.view(sale.id)).build());
      case IMPORT -> asStaff(sale, query, () -> Staging.progress(sale));
      case INVOICE ->
          asBidder(
              sale, query, bidder -> atMoment(query, dated -> invoices.one(sale, bidder, dated)));
      case REGISTRATION ->
          about(sale, query, id -> registration(sale, workingSet.peekBidder(sale, id)));
      case MY_BIDS ->
          about(sale, query, id -> myBids(sale, workingSet.peekBidder(sale, id), query));
      case WATCHLIST -> asBidder(sale, query, bidder -> watchList(sale, bidder, query));
      case BID_ANSWER -> {
        Result refusal = Access.check(actor, Role.BIDDER, sale);
        yield refusal == null ? bidAnswer(query) : refusal;
      }
      case HOUSE, EVENTS, HOUSE_EVENTS, PROFILE, UNRECOGNIZED ->
          Code.INVALID.result("the kind of query is unknown");
    };
  }

  private Result bidAnswer(Query query) {
    var bid =
        new BidRequest().read(query.getActor(), query.getSale(), query.getKey(), query.getBid());
    Outcome known = answered.apply(bid);
    return known == null
        ? Code.INVALID.result("no bid was made under this key")
        : Records.parse(known.toResult(bid).toByteArray(), Result.parser());
  }

  private static boolean isHidden(Sale sale, Query query) {
    return sale.isDraft() && Access.check(query.getActor(), Role.VIEWER, sale) != null;
  }

  private Result sales(Query query) {
    var page = SalePage.newBuilder();
    for (String id : query.getSalesList()) {
      Sale sale = workingSet.findSale(id);
      if (sale != null && !isHidden(sale, query)) {
        page.addSales(
            revised(sale)
                .getSaleBuilder()
                .setVoidLots(sale.state.getVoided())
                .setSecondOffers(sale.state.getSecondOffers()));
      }
    }
    return Result.newBuilder().setSales(page).build();
  }

  private static Result asStaff(Sale sale, Query query, Supplier<Result> answer) {
    Result refusal = Access.check(query.getActor(), Role.VIEWER, sale);
    return refusal == null ? answer.get() : refusal;
  }

  private Result asBidder(Sale sale, Query query, Function<Bidder, Result> answer) {
    return about(sale, query, id -> answer.apply(workingSet.bidder(sale, id)));
  }

  /** Bidders may ask about themselves, and staff about anyone. */
  private static Result about(Sale sale, Query query, Function<String, Result> answer) {
    Actor actor = query.getActor();
    String id = query.getBidder().isEmpty() ? actor.getSubject() : query.getBidder();
    boolean self = actor.getRole() == Role.BIDDER && id.equals(actor.getSubject());
    Result refusal = Access.check(actor, self ? Role.BIDDER : Role.VIEWER, sale);
    if (refusal != null) {
      return refusal;
    }
    return SizeLimits.isId(id) ? answer.apply(id) : Code.noSuchBidder();
  }

  /** Answers as of the query's moment, or else of the present one, and says which it was. */
  private Result atMoment(Query query, Function<Query, Result> answer) {
    long moment = query.getMoment() == 0 ? settlements.moment() : query.getMoment();
    if (moment <= workingSet.shard.version(0) || moment > settlements.moment()) {
      return Code.INVALID.result("after is from before a recovery; read the list from its start");
    }
    Query dated = query.toBuilder().setMoment(moment).build();
    return answer.apply(dated).toBuilder().setMoment(moment).build();
  }

  private Result summary(Sale sale) {
    var summary = revised(sale).setChargesHeld(disputes.hold(sale.id));
    return Result.newBuilder().setSummary(summary).build();
  }

  /** Its view of the sale has all that a gateway needs to read a file. */
  private SaleSummary.Builder revised(Sale sale) {
    var summary = SaleViews.summary(workingSet.shard, sale).toBuilder();
    summary.getSaleBuilder().setRevision(revisions.of(sale));
    return summary;
  }

  private Result results(Sale sale, Query query) {
    return lots(sale, query, lot -> views.outcome(sale, lot, query.getMoment()));
  }

  private static Result byNumber(Query query, LongFunction<Result> pageAfter) {
    String after = query.getAfter();
    return NUMBER.matcher(after).matches()
        ? pageAfter.apply(after.isEmpty() ? 0 : Long.parseLong(after))
        : badCursor();
  }

  static Result badCursor() {
    return Code.INVALID.result("after is not a cursor of this list");
  }

  private Result lot(Sale sale, String id, boolean staff) {
    Lot lot = views.topic(sale, id);
    if (lot == null) {
      return Code.noSuchLot(id);
    }
    LotEntry.Builder entry = Views.adjusted(views.entry(sale, lot, staff), lot);
    entry.getViewBuilder().setTurn(views.turn(sale, id));
    return Result.newBuilder().setLot(entry).build();
  }

  private Result lots(Sale sale, Query query, Function<Lot, LotEntry.Builder> entry) {
    return new LotList(workingSet, sale, query, entry).read();
  }

  private Result watchList(Sale sale, Bidder bidder, Query query) {
    return new LotList(
            workingSet, sale, query, lot -> Views.adjusted(views.entry(sale, lot, false), lot))
        .numbered(new WatchLists(workingSet).of(sale, bidder));
  }

  private Result history(Sale sale, Query query, long after) {
    Lot lot = workingSet.findLot(sale, query.getLot());
    if (lot == null && !query.getLot().isEmpty()) {
      return Code.noSuchLot(query.getLot());
    }
    var page = new Page<Event>(query);
    var timeline = lot == null ? workingSet.history.of(sale) : workingSet.history.of(sale, lot);
    timeline.read(
        after,
        event ->
            page.add(
                Long.toString(event.getSequence()), query.getNames() ? named(sale, event) : event));
    return Result.newBuilder().setHistory(eventPage(page)).build();
  }

  private EventPage.Builder eventPage(Page<Event> page) {
    return EventPage.newBuilder()
        .addAllEvents(page.items)
        .setNext(page.next())
        .addAllUnconfirmed(
            page.items.stream().filter(this::isUnconfirmed).map(Event::getSequence).toList());
  }

  private boolean isUnconfirmed(Event event) {
    return workingSet.shard.state.getUnconfirmedList().stream()
        .anyMatch(span -> span.getFrom() <= event.getAt() && event.getAt() <= span.getThrough());
  }

  private Event named(Sale sale, Event event) {
    if (!SizeLimits.isId(event.getBidder())) {
      return event;
    }
    var bidder = workingSet.bidder(sale, event.getBidder()).state;
    return event.toBuilder().setName(bidder.getName()).setPaddle(bidder.getPaddle()).build();
  }

  private Result bids(Sale sale, Query query, long before) {
    Lot lot = workingSet.findLot(sale, query.getLot());
    if (lot == null) {
      return Code.noSuchLot(query.getLot());
    }
    var page = new Page<Event>(query);
    Predicate<Event> add =
        move ->
            (move.getType() != Event.Type.BID_ACCEPTED && move.getType() != Event.Type.ASK_SET)
                || (before != 0 && move.getSequence() >= before)
                || page.add(Long.toString(move.getSequence()), move);
    Timeline timeline = workingSet.history.of(sale, lot);
    long from = timeline.find(before) == null ? Moves.newest(lot) : before;
    if (Moves.walk(timeline, from, Moves.MAX_READ, add) != 0) {
      return Code.TOO_LARGE.result("the lot has too many bids to list; read its history");
    }
    return Result.newBuilder().setHistory(eventPage(page)).build();
  }

  private Result settlement(Sale sale, String id) {
    Lot lot = workingSet.findLot(sale, id);
    if (lot == null) {
      return Code.noSuchLot(id);
    }
    return lot.isClosed()
        ? Result.newBuilder().setSettlement(settlements.view(lot)).build()
        : Code.NOT_CLOSED.result("a lot has no settlement until it closes");
  }

  private Result registration(Sale sale, @Nullable Bidder bidder) {
    return bidder != null && bidder.isRegistered()
        ? Result.newBuilder()
            .setRegistration(Registry.registration(workingSet.houses, sale, bidder))
            .build()
        : Code.noSuchBidder();
  }

  private Result registrations(Sale sale, Query query, long after) {
    var page = new Page<Registration>(query);
    var filter = new BidderFilter(query);
    records.scanAfter(
        Keys.paddles(sale.id),
        Keys.paddles(sale.id).number(after),
        (_, id) -> {
          Bidder bidder = workingSet.bidder(sale, Records.id(id));
          String paddle = Integer.toString(bidder.state.getPaddle());
          return filter.wants(bidder)
              ? page.add(paddle, Registry.registration(workingSet.houses, sale, bidder))
              : page.skip(paddle, filter.isSpent());
        });
    return Result.newBuilder()
        .setRegistrations(
            RegistrationPage.newBuilder().addAllRegistrations(page.items).setNext(page.next()))
        .build();
  }

  /** Every page reads this as it comes, so it makes no scan that must find nothing. */
  private Result myBids(Sale sale, @Nullable Bidder bidder, Query query) {
    MyBidPage.Builder mine = bidder == null ? MyBidPage.newBuilder() : bidsOf(sale, bidder, query);
    if (query.getAfter().isEmpty() && query.getActor().getRole() == Role.BIDDER) {
      mine.setRegistration(registration(sale, bidder).getRegistration());
    }
    return Result.newBuilder().setMyBids(mine).build();
  }

  private MyBidPage.Builder bidsOf(Sale sale, Bidder bidder, Query query) {
    var page = new Page<MyBid>(query);
    Keys after = Keys.ownBids(sale.id, bidder.id).lot(query.getAfter());
    NavigableMap<byte[], OwnBid> bids = new TreeMap<>(Arrays::compareUnsigned);
    if (bidder.state.hasLastBid()) {
      records.scanAfter(
          Keys.ownBids(sale.id, bidder.id),
          after,
          (key, value) -> {
            bids.put(key, Records.parse(value, OwnBid.parser()));
            return bids.size() <= page.limit;
          });
      OwnBid last = bidder.state.getLastBid();
      bids.put(Keys.ownBids(sale.id, bidder.id).lot(last.getLot()).bytes(), last);
    }
    if (sale.state.hasTotals() || sale.state.getTotalsOverflowed()) {
      addPurchases(sale, bidder, query.getAfter(), page.limit, bids);
    }
    for (OwnBid bid : bids.tailMap(after.end()).values()) {
      if (!page.add(bid.getLot(), myBid(sale, bidder, bid))) {
        break;
      }
    }
    var mine = MyBidPage.newBuilder().addAllBids(page.items).setNext(page.next());
    if (query.getAfter().isEmpty()) {
      mine.addAllWatching(new WatchLists(workingSet).numbers(sale, bidder));
    }
    return mine;
  }

  /** An adjustment can give a lot to someone who never bid on it. */
  private void addPurchases(
      Sale sale, Bidder bidder, String after, int limit, NavigableMap<byte[], OwnBid> bids) {
    int[] read = {0};
    records.scanAfter(
        Keys.purchases(sale.id).text(bidder.id),
        Keys.purchases(sale.id).text(bidder.id).lot(after),
        (_, value) -> {
          String id = Records.id(value);
          Lot lot = workingSet.lot(sale, id);
          SettlementView owed = settlements.view(lot);
          if (!owed.getBuyer().equals(bidder.id)) {
            return true;
          }
          long price = Math.max(1, lot.each(owed.getAmounts().getHammer()));
          bids.computeIfAbsent(
              Keys.ownBids(sale.id, bidder.id).lot(id).bytes(),
              _ -> OwnBid.newBuilder().setLot(id).setAmount(price).build());
          return ++read[0] <= limit;
        });
  }

  private MyBid myBid(Sale sale, Bidder bidder, OwnBid bid) {
    Lot lot = workingSet.lot(sale, bid.getLot());
    MyBid.Standing standing;
    if (lot.isClosed()) {
      boolean won = settlements.view(lot).getBuyer().equals(bidder.id);
      standing = won ? MyBid.Standing.WON : MyBid.Standing.LOST;
    } else if (bid.getAmount() == 0) {
      standing = bid.getHeld() == 0 ? MyBid.Standing.DROPPED : MyBid.Standing.HELD;
    } else {
      boolean leads = lot.state.getLeader().equals(bidder.id);
      standing = leads ? MyBid.Standing.LEADING : MyBid.Standing.OUTBID;
    }
    MaximumCut due = standing == MyBid.Standing.LEADING ? eligibility.dueCut(sale, lot) : null;
    var mine = MyBid.newBuilder();
    if (due != null || bid.hasCut()) {
      mine.setCut(due == null ? bid.getCut() : due);
    }
    if (bid.hasDropped()) {
      mine.setDropped(bid.getDropped());
    }
    var view = views.lot(sale, lot);
    if (standing == MyBid.Standing.WON && lot.state.getAdjustmentsCount() > 0) {
      view.setAdjustedHammer(lot.state.getAdjustmentsList().getLast().getAmounts().getHammer());
    }
    return mine.setView(view)
        .setStanding(standing)
        .setAmount(
            bid.getAmount() == 0
                ? Math.max(bid.getHeld(), bid.getDropped().getAmount())
                : bid.getAmount())
        .setHeld(lot.isClosed() ? 0 : bid.getHeld())
        .setLoweredFrom(bid.getLoweredFrom())
        .setKind(bid.getKind())
        .build();
  }
}
