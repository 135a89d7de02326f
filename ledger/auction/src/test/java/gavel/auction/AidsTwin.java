package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.query;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Announce;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.BookLine;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.PutRunningOrder;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;

/** Adds steps, calls, messages and running orders to a twin's live sale. */
final class AidsTwin {
  private final Random random;
  private final Saleroom room;
  private final Twin twin;
  private final Function<Command.Builder, Result> send;

  /** As it was saved. */
  private List<String> order = List.of();

  private String roomMessage = "";
  private String biddersMessage = "";

  AidsTwin(Random random, Saleroom room, Twin twin, Function<Command.Builder, Result> send) {
    this.random = random;
    this.room = room;
    this.twin = twin;
    this.send = send;
  }

  /** The queue has the lots that have yet to close, with any that is on the block first. */
  void takeAStep(List<String> queue, String bidder) {
    String id = queue.get(random.nextInt(queue.size()));
    switch (random.nextInt(12)) {
      case 0, 1 -> setStep(queue.getFirst());
      case 2 -> book(id, bidder);
      case 3 -> cancel(id, bidder);
      case 4 -> reorder(queue);
      case 5 -> announce();
      default -> {}
    }
  }

  private Twin.Item item(String id) {
    return Objects.requireNonNull(twin.lots.get(id));
  }

  private void setStep(String id) {
    long size = random.nextInt(4) * 7L;
    var step = Rostrum.newBuilder().setLot(id).setAction(Rostrum.Action.ASK).setStep(size);
    Result result =
        send.apply(room.staff().setRostrum(step.setVersion(room.view(id).getVersion())));
    assertThat(code(result)).isEqualTo(item(id).sealed ? "not_on_block" : "");
    if (!item(id).sealed) {
      twin.setStep(item(id), size);
    }
  }

  private void book(String id, String bidder) {
    Twin.Item lot = item(id);
    String objection = twin.objection(lot, bidder, bidder.equals(lot.leader) ? lot.maximum : 0);
    Result result =
        send.apply(room.staff().setBookCall(Call.newBuilder().setLot(id).setBidder(bidder)));
    assertThat(code(result)).isEqualTo(objection);
    if (objection.isEmpty() && !lot.calls.contains(bidder)) {
      lot.calls.add(bidder);
    }
  }

  private void cancel(String id, String bidder) {
    Result result =
        send.apply(room.staff().setCancelCall(Call.newBuilder().setLot(id).setBidder(bidder)));
    assertThat(code(result)).isEqualTo(item(id).calls.remove(bidder) ? "" : "no_call");
  }

  private void reorder(List<String> queue) {
    List<String> lots = new ArrayList<>(queue);
    Collections.shuffle(lots, random);
    order = lots.subList(0, random.nextInt(lots.size() + 1));
    accepted(
        send.apply(
            room.staff().setPutRunningOrder(PutRunningOrder.newBuilder().addAllLots(order))));
  }

  private void announce() {
    String text = "!".repeat(random.nextInt(3));
    int to = random.nextInt(3);
    var announce = Announce.newBuilder().setText(text).setToRoom(to != 0).setToBidders(to != 1);
    accepted(send.apply(room.staff().setAnnounce(announce)));
    roomMessage = to != 0 ? text : roomMessage;
    biddersMessage = to != 1 ? text : biddersMessage;
  }

  void compare(List<String> queue) {
    List<String> toCome = order.stream().map(this::latest).filter(queue::contains).toList();
    assertThat(room.ask(query(Query.Kind.RUNNING_ORDER)).getRunningOrder().getLotsList())
        .isEqualTo(toCome);
    SaleView sale = room.ask(query(Query.Kind.SALE)).getSale();
    assertThat(List.of(sale.getRoomMessage(), sale.getBiddersMessage()))
        .containsExactly(roomMessage, biddersMessage);
    if (twin.lots.values().stream().allMatch(lot -> lot.sealed)) {
      assertThat(sale.getCurrentLot()).isEqualTo((toCome.isEmpty() ? queue : toCome).getFirst());
    }
    queue.forEach(this::compare);
  }

  private void compare(String id) {
    Twin.Item lot = item(id);
    LotEntry entry = room.ask(query(Query.Kind.LOT).setLot(id)).getLot();
    assertThat(List.of(entry.getStep(), entry.getView().getAsk()))
        .containsExactly(lot.step, twin.ask(lot));
    assertThat(entry.hasLeaderSource() && entry.getLeaderSource() == BidSource.INTERNET)
        .isEqualTo(lot.ledOnline);
    assertThat(room.ask(query(Query.Kind.BOOK).addLots(id)).getBook().getLinesList())
        .flatExtracting(BookLine::getCallsList)
        .extracting(Call::getBidder)
        .isEqualTo(lot.calls);
  }

  private String latest(String id) {
    return item(id).reofferedAs.isEmpty() ? id : latest(item(id).reofferedAs);
  }
}
