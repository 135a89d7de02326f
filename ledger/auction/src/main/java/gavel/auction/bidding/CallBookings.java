package gavel.auction.bidding;

import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.catalogue.FileGate;
import gavel.auction.settlement.Reoffers;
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
import gavel.protocol.auction.store.ImportRow.Effect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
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
    Bidder bidder =
        workingSet.shard.features().gatesFiles()
            ? new Eligibility(workingSet).named(registry, sale, call.getBidder(), call.getPaddle())
            : registry.find(sale, call.getBidder(), call.getPaddle());
    if (bidder == null) {
      return Code.noSuchBidder();
    }
    var booking = new Booking(FirstLot.latest(workingSet, sale, named), bidder, call);
    var refusal = check(sale, booking, 0);
    if (refusal != null) {
      return Code.result(refusal);
    }
    save(sale, booking, command);
    FileGate.noteEdit(workingSet, sale, cells(sale, booking.lot(), bidder));
    if (!call.getTelephone().isEmpty()) {
      FileGate.noteEdit(workingSet, sale, Keys.bidderCells(sale.id, bidder.id));
    }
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
    FileGate.noteEdit(workingSet, sale, cells(sale, lot, bidder), FileGate.WHOLE);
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
    var gate = new FileGate(workingSet, sale, command);
    List<Booking> bookings = checkAll(sale, list.getCallsList(), gate, counts, problems);
    Result refusal = gate.refusal(problems);
    if (refusal != null) {
      return refusal;
    }
    counts.setUnchanged(list.getCallsCount() - bookings.size()).setKeptEdits(gate.keptEdits());
    bookings.forEach(booking -> ImportRows.count(effect(sale, booking), counts));
    if (!list.getDryRun()) {
      bookings.forEach(booking -> save(sale, booking, command));
      gate.keepCells();
    }
    return Result.newBuilder().setImported(counts).build();
  }

  /** The rows that are to be saved, without what staff have changed or erased since. */
  private List<Booking> checkAll(
      Sale sale, List<Call> calls, FileGate gate, Imported.Builder counts, Problems problems) {
    List<Booking> bookings = new ArrayList<>();
    Set<List<String>> listed = new HashSet<>();
    Map<String, Integer> added = new HashMap<>();
    Map<String, String> telephones = new HashMap<>();
    for (int i = 0; i < calls.size(); i++) {
      Call call = calls.get(i);
      problems.at(i, call.getLot());
      checkFields(call, problems);
      FileGate.Named named =
          gate.lotAndClient(registry, call.getLot(), call.getBidder(), call.getPaddle(), problems);
      Bidder bidder = named.client();
      if (named.lot() == null || bidder == null) {
        continue;
      }
      Lot lot = FirstLot.latest(workingSet, sale, named.lot());
      if (!call.getTelephone().isEmpty() && gate.isErased(bidder)) {
        call = call.toBuilder().clearTelephone().build();
        counts.setStillErased(counts.getStillErased() + 1);
      }
      String who = call.getBidder().isEmpty() ? "paddle" : "bidder";
      problems.require(
          listed.add(List.of(lot.id(), bidder.id)), who, "is listed twice for this lot");
      String telephone = call.getTelephone();
      problems.require(
          telephone.isEmpty()
              || telephones.computeIfAbsent(bidder.id, _ -> telephone).equals(telephone),
          "telephone",
          "differs from the bidder's in an earlier row");
      Booking booking = weigh(sale, new Booking(lot, bidder, call), gate, problems);
      if (booking == null || (gate.isInForce() && effect(sale, booking) == Effect.NONE)) {
        continue;
      }
      var refusal = check(sale, booking, added.getOrDefault(lot.id(), 0));
      if (gate.isInForce() && lot.isClosed()) {
        String status = lot.state.getStatus().name().toLowerCase(Locale.ROOT);
        problems.conflict(Code.LOT_CONFLICT, "lot", "is " + status + "; delete the row");
      } else if (refusal != null) {
        problems.conflict(Code.LOT_CONFLICT, who, "cannot be booked: " + refusal.getDetail());
      } else if (effect(sale, booking) == Effect.CREATE) {
        added.merge(lot.id(), 1, Integer::sum);
      }
      bookings.add(booking);
    }
    return bookings;
  }

  /** A row without the cells that edits by hand have outdated, or null if it has been cancelled. */
  private @Nullable Booking weigh(Sale sale, Booking row, FileGate gate, Problems problems) {
    List<Call> calls = Calls.of(workingSet.records, sale, row.lot());
    int at = indexOf(calls, row.bidder());
    Keys key = cells(sale, row.lot(), row.bidder());
    if (!gate.admits(key, FileGate.WHOLE, "the call", 1, at < 0 ? 0 : 1, problems)) {
      return null;
    }
    Call.Builder call = row.given().toBuilder();
    String caller = call.getCaller();
    String present = at < 0 ? caller : calls.get(at).getCaller();
    if (!caller.isEmpty()
        && !gate.admits(key, Call.CALLER_FIELD_NUMBER, "caller", caller, present, problems)) {
      call.clearCaller();
    }
    if (!call.getTelephone().isEmpty()
        && !gate.admits(
            Keys.bidderCells(sale.id, row.bidder().id),
            Call.TELEPHONE_FIELD_NUMBER,
            "telephone",
            call.getTelephone(),
            row.bidder().state.getTelephone(),
            problems)) {
      call.clearTelephone();
    }
    return new Booking(row.lot(), row.bidder(), call.build());
  }

  /** They go with the goods to a re-offer, as the calls do. */
  private Keys cells(Sale sale, Lot lot, Bidder bidder) {
    String goods = new Reoffers(workingSet).chain(sale.id, lot.id()).getFirst();
    return Keys.callCells(sale.id, goods, bidder.id);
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
    if (workingSet.shard.features().gatesFiles()) {
      registry.admitIfOpen(sale, bidder);
    }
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
