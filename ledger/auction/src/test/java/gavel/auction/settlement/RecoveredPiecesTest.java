package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Query;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveredPiecesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 12})
  void aBookingClosesItsLotWithTheQuantityThatWasSold(int restored) {
    Saleroom lost = Saleroom.of(terms(), lot("1").setQuantity(12));
    var booking = Histories.books(Histories.sell(lost, "1", "ann")).getFirst();
    Saleroom room = Saleroom.of(terms(), lot("1").setQuantity(restored));
    accepted(room.max("bob", "1", 300));

    room.entry(OwnerCommands.restored(1));
    accepted(Saleroom.parse(room.entry(OwnerCommands.booked(booking)).getFirst()));

    assertThat(room.view("1").getPrice()).isEqualTo(pounds(100));
    assertThat(room.view("1").getQuantity()).isEqualTo(12);
    assertThat(committed(room, "ann")).isEqualTo(pounds(1200));
    assertThat(committed(room, "bob")).isZero();
  }

  private static long committed(Saleroom room, String bidder) {
    var query = query(Query.Kind.REGISTRATION).setBidder(bidder);
    return room.ask(query).getRegistration().getCommitted();
  }
}
