package gavel.auction.query;

import com.google.protobuf.ByteString;
import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Eligibility;
import gavel.auction.bidding.PlusOne;
import gavel.auction.state.Access;
import gavel.auction.state.Bidder;
import gavel.auction.state.Calls;
import gavel.auction.state.Code;
import gavel.auction.state.HeldBids;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.Views;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.BookLine;
import gavel.protocol.auction.BookPage;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventPage;
import gavel.protocol.auction.MaximumCut;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.LotRecord;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The auctioneer's book: how far the leading bid on each lot will go. */
final class Book {
  /** A console reads the book every few seconds, so a hot lot must not be searched to its start. */
  private static final int MAX_MOVES_READ = 50;

  /** Each costs the read of a bidder. */
  private static final int MAX_CALLS_READ = 1_000;

  private static final int MAX_NAMED_LOTS = 20;

  private static final Pattern SEALED_CURSOR = Pattern.compile("([0-9]{1,18})_([0-9]{1,18})");

  private final WorkingSet workingSet;
  private final Views views;
  private final Eligibility eligibility;

  Book(WorkingSet workingSet, Views views) {
    this.workingSet = workingSet;
    this.views = views;
    eligibility = new Eligibility(workingSet);
  }

  Result page(Sale sale, Query query) {
    Result refusal = Access.check(query.getActor(), Role.CLERK, sale);
    if (refusal != null) {
      return refusal;
    }
    if (query.getSealedBids()) {
      return sealedBids(sale, query);
    }
    if (query.getLotsCount() > 0) {
      return ofLots(sale, query.getLotsList());
    }
    var page = new Page<BookLine>(query);
    int[] calls = {0};
    byte[] start =
        query.getAfter().isEmpty()
            ? Keys.lots(sale.id).lot(query.getLot()).bytes()
            : Keys.lots(sale.id).lot(query.getAfter()).end();
    workingSet.records.scan(
        Keys.lots(sale.id),
        ByteString.copyFrom(start),
        (_, value) -> {
          var lot = new Lot(Records.parse(value, LotRecord.parser()).toBuilder());
          if (query.getCalls()) {
            if (lot.isClosed() || !lot.state.getHasCalls() || calls[0] >= MAX_CALLS_READ) {
              return page.skip(lot.id(), calls[0] >= MAX_CALLS_READ);
            }
            BookLine line = withCalls(sale, lot);
            calls[0] += line.getCallsCount();
            return page.add(lot.id(), line);
          }
          return (lot.isClosed() || !(lot.hasBids() || lot.hasHeldBids()))
              ? page.skip(lot.id(), false)
              : page.add(lot.id(), line(sale, lot));
        });
    return Result.newBuilder()
        .setBook(BookPage.newBuilder().addAllLines(page.items).setNext(page.next()))
        .build();
  }

  /** A console's next lots may lie anywhere in the catalogue. */
  private Result ofLots(Sale sale, List<String> ids) {
    if (ids.size() > MAX_NAMED_LOTS) {
      return Code.INVALID.result("lot may be given " + MAX_NAMED_LOTS + " times");
    }
    var page = BookPage.newBuilder();
    for (String id : ids) {
      Lot lot = workingSet.findLot(sale, id);
      if (lot != null
          && !lot.isClosed()
          && (lot.hasBids() || lot.hasHeldBids() || lot.state.getHasCalls())) {
        page.addLines(withCalls(sale, lot));
      }
    }
    return Result.newBuilder().setBook(page).build();
  }

  private BookLine withCalls(Sale sale, Lot lot) {
    var line = line(sale, lot).toBuilder();
    for (Call call : Calls.of(workingSet.records, sale, lot)) {
      line.addCalls(Calls.shown(lot, workingSet.bidder(sale, call.getBidder()), call.getCaller()));
    }
    return line.build();
  }

  private BookLine line(Sale sale, Lot lot) {
    workingSet.clocks.fold(sale, lot);
    MaximumCut cut = eligibility.dueCut(sale, lot);
    String leader = lot.state.getLeader();
    var line =
        BookLine.newBuilder()
            .setView(views.lot(sale, lot).setLeader(leader))
            .setMaximum(cut == null ? lot.state.getMaximum() : cut.getMaximum())
            .setReserve(lot.state.getReserve());
    if (lot.hasHeldBids()) {
      line.setSealedBids(lot.state.getHeldBids());
      Event best = sale.isTimed() ? null : leaderAtOpening(sale, lot, line.getMaximum());
      if (best != null) {
        describe(line.setMaximum(best.getAmount()), best);
        return named(sale, lot, line, best.getBidder());
      }
    }
    // Bids from before format 4 are not linked, and finding one would read the whole history.
    if (lot.state.getLastMove() != 0) {
      Moves.walk(
          workingSet.history.of(sale, lot),
          Moves.newest(lot),
          MAX_MOVES_READ,
          move -> {
            if (move.getLeading()) {
              describe(line, move);
            }
            return !move.getLeading() && move.getPreviousMove() != 0;
          });
    }
    return named(sale, lot, line, leader);
  }

  /** The sealed bid that would take the lead from this maximum, or null. */
  private @Nullable Event leaderAtOpening(Sale sale, Lot lot, long maximum) {
    Event first = firstToPlay(sale, lot);
    if (first == null) {
      return null;
    }
    Event stepping = new PlusOne(workingSet).firstHeldToStep(sale, lot, first.getAmount());
    if (first.getAmount() > maximum) {
      return stepping == null ? first : stepping;
    }
    return first.getAmount() == maximum && !PlusOne.leads(lot) ? stepping : null;
  }

  /** The highest sealed bid that could be played now, as its bidder's limit would cut it. */
  private @Nullable Event firstToPlay(Sale sale, Lot lot) {
    Event best = Event.getDefaultInstance();
    Event bid = best;
    for (int read = 0; read < Math.min(MAX_MOVES_READ, lot.state.getHeldBids()); read++) {
      bid = HeldBids.after(workingSet.records, sale, lot, bid, 1).getFirst();
      if (bid.getAmount() < best.getAmount()) {
        break;
      }
      long amount =
          eligibility.playable(
              sale, lot, workingSet.bidder(sale, bid.getBidder()), bid.getAmount());
      if (amount > best.getAmount()
          || (amount == best.getAmount() && bid.getSequence() < best.getSequence())) {
        best = bid.toBuilder().setAmount(amount).build();
      }
      if (amount == bid.getAmount()) {
        break;
      }
    }
    return best.getAmount() == 0 ? null : best;
  }

  private static void describe(BookLine.Builder line, Event bid) {
    line.setSource(bid.getSource())
        .setPlatform(bid.getPlatform())
        .setEitherOr(bid.getEitherOr())
        .setPlusOne(bid.getPlusOneAt() == line.getMaximum());
  }

  private BookLine named(Sale sale, Lot lot, BookLine.Builder line, String id) {
    if (!id.isEmpty()) {
      Bidder bidder = workingSet.bidder(sale, id);
      line.setPaddle(bidder.state.getPaddle()).setName(bidder.state.getName());
      line.getViewBuilder().setLeader(id);
      if (line.getEitherOr().isEmpty()) {
        line.setEitherOr(new EitherOrs(workingSet).nameOfGroup(sale, lot, bidder));
      }
    }
    return line.build();
  }

  private Result sealedBids(Sale sale, Query query) {
    Lot lot = workingSet.findLot(sale, query.getLot());
    if (lot == null) {
      return Code.noSuchLot(query.getLot());
    }
    var last = Event.newBuilder();
    Matcher cursor = SEALED_CURSOR.matcher(query.getAfter());
    if (cursor.matches()) {
      last.setAmount(Long.parseLong(cursor.group(1))).setSequence(Long.parseLong(cursor.group(2)));
    } else if (!query.getAfter().isEmpty()) {
      return Queries.badCursor();
    }
    var page = new Page<Event>(query);
    for (Event bid : HeldBids.after(workingSet.records, sale, lot, last.build(), page.limit + 1)) {
      var bidder = workingSet.bidder(sale, bid.getBidder()).state;
      Event named = bid.toBuilder().setName(bidder.getName()).setPaddle(bidder.getPaddle()).build();
      if (!page.add(bid.getAmount() + "_" + bid.getSequence(), named)) {
        break;
      }
    }
    return Result.newBuilder()
        .setHistory(EventPage.newBuilder().addAllEvents(page.items).setNext(page.next()))
        .build();
  }
}
