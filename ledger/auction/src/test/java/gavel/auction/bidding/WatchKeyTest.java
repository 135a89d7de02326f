package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.auction.Saleroom;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.WatchLot;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class WatchKeyTest {
  /**
   * Pins a limit: a bid looks only in the key index, which counts no watch. Both are carried out.
   */
  @Test
  @Tag("known-limit")
  void aWatchsKeyCanStillBeUsedForABid() {
    var room = Saleroom.of(terms(), lot("1"));
    var watch = WatchLot.newBuilder().setLot("1").setWatching(true);
    accepted(room.send(room.bidder("ada").setKey("one").setWatch(watch)));
    Result bid = room.send(room.bid("ada", "1", pounds(100), BidKind.EXACT).setKey("one"));
    assertThatThrownBy(() -> assertThat(code(bid)).isEqualTo("key_reused"))
        .isInstanceOf(AssertionError.class);
  }
}
