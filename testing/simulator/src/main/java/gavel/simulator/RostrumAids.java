package gavel.simulator;

import gavel.protocol.auction.Announce;
import gavel.protocol.auction.BookLine;
import gavel.protocol.auction.BookPage;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.PutRunningOrder;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.RunningOrder;
import gavel.protocol.auction.SaleView;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A clerk who sets steps, books calls, shows messages and reorders lots, one command at a time. */
final class RostrumAids {
  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Staff staff;

  /** What the clerk was last told of each sale, and of each lot's goods. */
  private final Map<String, String> messages = new HashMap<>();

  private final Map<String, List<String>> orders = new HashMap<>();
  private final Map<Lot, Set<String>> calls = new HashMap<>();
  private boolean busy;

  RostrumAids(World world, Clients clients, Evidence evidence, Staff staff) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.staff = staff;
  }

  /** First reads back what an earlier command of the same kind has left. */
  void takeAStep() {
    List<Lot> live = staff.lots().stream().filter(this::isLive).toList();
    if (busy || live.isEmpty()) {
      return;
    }
    busy = true;
    Lot lot = world.pick(live);
    switch (world.between(0, 5)) {
      case 0 -> read(Query.Kind.SALE, lot, answer -> announce(lot.sale(), answer.getSale()));
      case 1 ->
          read(
              Query.Kind.RUNNING_ORDER,
              lot,
              answer -> reorder(lot.sale(), live, answer.getRunningOrder()));
      case 2 ->
          clients.query(
              Messages.query(Query.Kind.BOOK, lot).setLot("").setCalls(true),
              answer -> call(lot, answer.getBook()));
      default -> read(Query.Kind.LOT, lot, answer -> setStep(lot, answer.getLot().getView()));
    }
  }

  private boolean isLive(Lot lot) {
    LotView view = evidence.newestView(lot);
    return view != null && view.getEndsAt() == 0 && !Messages.isClosed(view.getStatus());
  }

  private void read(Query.Kind kind, Lot lot, Consumer<Result> done) {
    clients.query(Messages.query(kind, lot), done);
  }

  private void send(String sale, Command.Builder command, Runnable accepted) {
    clients.staff(
        sale,
        command,
        answer -> {
          busy = false;
          if (!answer.hasRefusal()) {
            accepted.run();
          }
        });
  }

  private void announce(String sale, SaleView shown) {
    Check.ROSTRUM_AIDS.require(
        shown.getBiddersMessage().equals(messages.getOrDefault(sale, "")),
        () -> shown + " lacks the message " + messages.get(sale));
    String text = clients.newKey();
    var announce = Announce.newBuilder().setText(text).setToBidders(true);
    send(sale, Command.newBuilder().setAnnounce(announce), () -> messages.put(sale, text));
  }

  private void reorder(String sale, List<Lot> live, RunningOrder shown) {
    List<String> goods = shown.getLotsList().stream().map(RostrumAids::goods).toList();
    List<String> saved = orders.getOrDefault(sale, List.of());
    Check.ROSTRUM_AIDS.require(
        saved.stream().filter(goods::contains).toList().equals(goods),
        () -> shown + " is not of " + saved);
    List<String> lots =
        live.reversed().stream()
            .filter(lot -> lot.sale().equals(sale) && world.chance(0.7))
            .map(lot -> goods(lot.id()))
            .distinct()
            .toList();
    var put = PutRunningOrder.newBuilder().addAllLots(lots).setReplaces(shown.getVersion());
    send(sale, Command.newBuilder().setPutRunningOrder(put), () -> orders.put(sale, lots));
  }

  private void call(Lot lot, BookPage shown) {
    for (BookLine line : shown.getLinesList()) {
      Set<String> booked = booked(new Lot(lot.sale(), line.getView().getLot()));
      Check.ROSTRUM_AIDS.require(
          line.getCallsList().stream().map(Call::getBidder).toList().equals(List.copyOf(booked)),
          () -> line + " should have the calls " + booked);
    }
    String bidder = "b" + world.between(1, 3);
    var call = Call.newBuilder().setLot(lot.id()).setBidder(bidder);
    if (booked(lot).contains(bidder)) {
      send(lot.sale(), Command.newBuilder().setCancelCall(call), () -> booked(lot).remove(bidder));
    } else {
      send(lot.sale(), Command.newBuilder().setBookCall(call), () -> booked(lot).add(bidder));
    }
  }

  private Set<String> booked(Lot lot) {
    return calls.computeIfAbsent(new Lot(lot.sale(), goods(lot.id())), _ -> new LinkedHashSet<>());
  }

  private static String goods(String lot) {
    return lot.replace("-R", "");
  }

  private void setStep(Lot lot, LotView view) {
    var step =
        Rostrum.newBuilder()
            .setLot(lot.id())
            .setVersion(view.getVersion())
            .setAction(Rostrum.Action.ASK)
            .setStep((long) world.between(0, 3) * Staff.INCREMENT);
    send(lot.sale(), Command.newBuilder().setRostrum(step), () -> {});
  }

  /** A challenge must meet the step that the lot had then. */
  static void check(Lot lot, List<Event> history) {
    long step = Staff.INCREMENT;
    long price = 0;
    for (Event event : history) {
      if (event.hasStep()) {
        step = event.getStep() == 0 ? Staff.INCREMENT : event.getStep();
        Check.ROSTRUM_AIDS.require(
            price == 0 || event.getAmount() == price + step,
            () -> lot + " asked wrongly at " + event);
      }
      boolean placedNow =
          event.getCarriedFrom() == 0 && !event.getWasHeld() && !event.getOverride();
      if (event.getType() == Event.Type.BID_ACCEPTED && placedNow && !event.getLeading()) {
        long plusOne = event.getStepped() ? Math.min(step, Staff.INCREMENT) : 0;
        Check.ROSTRUM_AIDS.require(
            event.getAmount() + plusOne >= price + step,
            () -> lot + " took under its step " + event);
      }
      price = event.getPrice();
    }
  }
}
