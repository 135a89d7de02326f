package gavel.auction.bidding;

import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.state.Bidder;
import gavel.auction.state.Calls;
import gavel.auction.state.Code;
import gavel.auction.state.FirstLot;
import gavel.auction.state.History;
import gavel.auction.state.ImportRows;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BookCalls;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.FileCells;
import gavel.protocol.auction.store.ImportRow.Effect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Books and cancels telephone calls. They move no price, use no limit and show to no watcher. */
public final class CallBookings {
  public static final int MAX_A_LOT = 30;

  private static final int MAX_TELEPHONE = 40;
  private static final int MAX_CALLER = 60;
  private static final Result NOT_LIVE = Code.NOT_LIVE.result("a timed sale has no calls to book");

  /** A call that has passed its checks. */
  private record Booking(Lot lot, Bidder bidder, Call given) {}

  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final Registry registry;

  public CallBookings(WorkingSet workingSet, Bidding bidding, Registry registry) {
    this.workingSet = workingSet;
    this.bidding = bidding;
    this.registry = registry;
  }

  public Result book(Sale sale, Lot named, Command command) {
    Call call = command.getBookCall();
    var problems = new Problems();
    checkFields(call, problems);
    if (sale.isTimed() || problems.any()) {
      return sale.isTimed() ? NOT_LIVE : problems.refusal();
    }
    Bidder bidder = registry.find(sale, call.getBidder(), call.getPaddle());
    if (bidder == null) {
      return Code.noSuchBidder();
    }
    var booking = new Booking(FirstLot.latest(workingSet, sale, named), bidder, call);
    var refusal = check(sale, booking, 0);
    if (refusal != null) {
      return Code.result(refusal);
    }
    save(sale, booking, command);
    return shown(booking.lot(), bidder, caller(sale, booking));
  }

  public Result cancel(Sale sale, Lot named, Command command) {
    Call call = command.getCancelCall();
    Bidder bidder = registry.find(sale, call.getBidder(), call.getPaddle());
    if (bidder == null) {
      return Code.noSuchBidder();
    }
    Lot lot = FirstLot.latest(workingSet, sale, named);
    List<Call> calls = new ArrayList<>(Calls.of(workingSet.records, sale, lot));
    int at = indexOf(calls, bidder);
    if (at < 0) {
      return Code.NO_CALL.result("the bidder has no call booked on this lot");
    }
    String caller = calls.remove(at).getCaller();
    Calls.save(workingSet.records, sale, lot, calls);
    workingSet.history.add(
        sale, lot, History.byStaff(Event.Type.CALL_CANCELLED, command).setBidder(bidder.id));
    return shown(lot, bidder, caller);
  }

  public Result bookAll(Sale sale, Command command) {
    BookCalls list = command.getBookCalls();
    if (sale.isTimed()) {
      return NOT_LIVE;
    }
    if (list.getCallsCount() > SizeLimits.MAX_CALLS) {
      return Code.TOO_LARGE.result("a list may have " + SizeLimits.MAX_CALLS + " calls");
    }
    var problems = new Problems();
    var counts = Imported.newBuilder().setDryRun(list.getDryRun());
    List<Booking> bookings = checkAll(sale, list.getCallsList(), counts, problems);
    if (problems.any()) {
      return problems.refusal();
    }
    bookings.forEach(booking -> ImportRows.count(effect(sale, booking), counts));
    if (!list.getDryRun()) {
      bookings.forEach(booking -> save(sale, booking, command));
    }
    return Result.newBuilder().setImported(counts).build();
  }

  private List<Booking> checkAll(
      Sale sale, List<Call> calls, Imported.Builder counts, Problems problems) {
    List<Booking> bookings = new ArrayList<>();
    Set<List<String>> listed = new HashSet<>();
    Map<String, Integer> added = new HashMap<>();
    Map<String, String> telephones = new HashMap<>();
    for (int i = 0; i < calls.size(); i++) {
      Call call = calls.get(i);
      problems.at(i, call.getLot());
      checkFields(call, problems);
      Lot named = workingSet.findLot(sale, call.getLot());
      Bidder bidder = registry.find(sale, call.getBidder(), call.getPaddle());
      String who = call.getBidder().isEmpty() ? "paddle" : "bidder";
      problems.require(named != null, "lot", "is not in the sale");
      problems.require(bidder != null, who, "is not registered for the sale");
      if (named == null || bidder == null) {
        continue;
      }
      Lot lot = FirstLot.latest(workingSet, sale, named);
      if (!call.getTelephone().isEmpty() && isErased(sale, bidder)) {
        call = call.toBuilder().clearTelephone().build();
        counts.setStillErased(counts.getStillErased() + 1);
      }
      var booking = new Booking(lot, bidder, call);
      problems.require(
          listed.add(List.of(lot.id(), bidder.id)), who, "is listed twice for this lot");
      String telephone = call.getTelephone();
      problems.require(
          telephone.isEmpty()
              || telephones.computeIfAbsent(bidder.id, _ -> telephone).equals(telephone),
          "telephone",
          "differs from the bidder's in an earlier row");
      var refusal = check(sale, booking, added.getOrDefault(lot.id(), 0));
      if (refusal != null) {
        problems.conflict(Code.LOT_CONFLICT, who, "cannot be booked: " + refusal.getDetail());
      } else if (effect(sale, booking) == Effect.CREATE) {
        added.merge(lot.id(), 1, Integer::sum);
      }
      bookings.add(booking);
    }
    return bookings;
  }

  /** No file brings back what has been erased. */
  private boolean isErased(Sale sale, Bidder bidder) {
    FileCells cells =
        workingSet.records.find(Keys.bidderCells(sale.id, bidder.id), FileCells.parser());
    return cells != null && cells.getErased();
  }

  private static void checkFields(Call call, Problems problems) {
    checkLine("telephone", call.getTelephone(), MAX_TELEPHONE, problems);
    checkLine("caller", call.getCaller(), MAX_CALLER, problems);
  }

  private static void checkLine(String field, String text, int most, Problems problems) {
    problems.require(
        SizeLimits.fits(text, most) && text.chars().noneMatch(Character::isISOControl),
        field,
        "may have " + most + " characters, on one line");
  }

  /**
   * A bidder who could not bid now is not booked.
   *
   * @param ahead how many other calls the same command adds to the lot
   */
  private Refusal.@Nullable Builder check(Sale sale, Booking booking, int ahead) {
    var refusal = bidding.checkNotOver(sale, booking.lot());
    if (refusal == null) {
      refusal = new Eligibility(workingSet).checkNew(sale, booking.lot(), booking.bidder(), 0);
    }
    List<Call> calls = Calls.of(workingSet.records, sale, booking.lot());
    boolean full = indexOf(calls, booking.bidder()) < 0 && calls.size() + ahead >= MAX_A_LOT;
    return refusal == null && full
        ? Code.LOT_CONFLICT.refusal("a lot may have " + MAX_A_LOT + " calls")
        : refusal;
  }

  private Effect effect(Sale sale, Booking booking) {
    List<Call> calls = Calls.of(workingSet.records, sale, booking.lot());
    int at = indexOf(calls, booking.bidder());
    if (at < 0) {
      return Effect.CREATE;
    }
    String telephone = booking.given().getTelephone();
    boolean same =
        calls.get(at).getCaller().equals(caller(sale, booking))
            && (telephone.isEmpty() || telephone.equals(booking.bidder().state.getTelephone()));
    return same ? Effect.NONE : Effect.UPDATE;
  }

  /** A booking that names no caller keeps the one that it has. */
  private String caller(Sale sale, Booking booking) {
    List<Call> calls = Calls.of(workingSet.records, sale, booking.lot());
    int at = indexOf(calls, booking.bidder());
    String given = booking.given().getCaller();
    return given.isEmpty() && at >= 0 ? calls.get(at).getCaller() : given;
  }

  private void save(Sale sale, Booking booking, Command command) {
    if (effect(sale, booking) == Effect.NONE) {
      return;
    }
    Bidder bidder = booking.bidder();
    if (!booking.given().getTelephone().isEmpty()) {
      bidder.state.setTelephone(booking.given().getTelephone());
      sale.changed(bidder);
    }
    List<Call> calls = new ArrayList<>(Calls.of(workingSet.records, sale, booking.lot()));
    Call kept = Call.newBuilder().setBidder(bidder.id).setCaller(caller(sale, booking)).build();
    int at = indexOf(calls, bidder);
    if (at < 0) {
      calls.add(kept);
    } else {
      calls.set(at, kept);
    }
    Calls.save(workingSet.records, sale, booking.lot(), calls);
    workingSet.history.add(
        sale, booking.lot(), History.byStaff(Event.Type.CALL_BOOKED, command).setBidder(bidder.id));
  }

  private static int indexOf(List<Call> calls, Bidder bidder) {
    return calls.stream().map(Call::getBidder).toList().indexOf(bidder.id);
  }

  private static Result shown(Lot lot, Bidder bidder, String caller) {
    return Result.newBuilder().setCall(Calls.shown(lot, bidder, caller)).build();
  }
}
