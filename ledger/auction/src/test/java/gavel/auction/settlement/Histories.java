package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Settlement;
import java.util.ArrayList;
import java.util.List;

/** Short histories of one sale, and the books that they leave. */
final class Histories {
  private Histories() {}

  /** Lot 1 is void, and Bob has bought 1-R. */
  static List<Settlement> laterVoid() {
    Saleroom other = history();
    other.runUntil(other.now + 1000);
    return books(sell(reoffer(other, "1", ""), "1-R", "bob"));
  }

  /** Lot 1 is void, and Ann has bought its re-offer and lot 2. */
  static List<Settlement> reofferedAs9000() {
    Saleroom lost = reoffer(Saleroom.of(terms(), lot("1"), lot("2")), "1", "9000");
    accepted(lost.max("ann", "2", 200));
    return books(sell(lost, "9000", "ann"));
  }

  static List<Settlement> sendable(Saleroom room) {
    return room.machine.pendingSettlements(0, 1000).stream()
        .filter(it -> !room.mustWait(it))
        .toList();
  }

  /** Delivers all that is pending, and returns it as the receiver would. */
  static List<Settlement> books(Saleroom room) {
    List<Settlement> books = new ArrayList<>();
    while (room.machine.unsettledLots() > 0) {
      List<Settlement> sent = sendable(room);
      assertThat(sent).isNotEmpty();
      room.entry(OwnerCommands.settled(sent.stream().map(Settlement::getSequence).toList()));
      sent.forEach(
          it ->
              books.add(
                  it.toBuilder()
                      .setSequence(PendingSettlements.told(it))
                      .clearPublicSequence()
                      .build()));
    }
    return books;
  }

  static List<Settlement> charged(List<Settlement> books) {
    return books.stream().filter(it -> it.getOutcome() == LotStatus.SOLD).toList();
  }

  static Saleroom history() {
    return Saleroom.of(terms(), lot("1"));
  }

  static Saleroom sell(Saleroom room, String lot, String buyer) {
    accepted(room.max(buyer, lot, 200));
    room.runUntil(at("20:00:00"));
    return room;
  }

  static Saleroom reoffer(Saleroom room, String lot, String as) {
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot(lot).setNewLot(as))));
    return room;
  }

  static Saleroom adjust(Saleroom room, long hammer) {
    var adjust = Adjust.newBuilder().setLot("1").setHammer(pounds(hammer));
    accepted(room.send(room.staff().setAdjust(adjust)));
    return room;
  }
}
