package gavel.auction.bidding;

import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.BidKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class SecretReserveTest {
  @Test
  void aLeadersBidThatCannotBePlacedIsRefusedAlikeOnBothSidesOfTheReserve() {
    var room = Saleroom.of(terms(), lot("1").setReserve(pounds(700)));
    room.exact("ada", "1", 100);
    for (long amount : List.of(650L, 700L)) {
      var probe = room.bid("ada", "1", pounds(amount), BidKind.EXACT).setMaxTotal(1);
      assertThat(code(room.send(probe))).isEqualTo("charges_changed");
    }
  }
}
