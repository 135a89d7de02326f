package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.WatchLot;
import org.junit.jupiter.api.Test;

class WatchKeyTest {
  private static final WatchLot WATCH = WatchLot.newBuilder().setLot("1").setWatching(true).build();

  private final Saleroom room = Saleroom.of(terms(), lot("1"));

  @Test
  void aWatchsKeyCannotBeUsedForABid() {
    accepted(watch("one"));
    assertThat(code(bid("one"))).isEqualTo("key_reused");
    accepted(bid("two"));
  }

  @Test
  void aBidsKeyCannotBeUsedForAWatch() {
    Result receipt = bid("one");
    assertThat(code(watch("one"))).isEqualTo("key_reused");
    assertThat(bid("one")).isEqualTo(receipt);
  }

  private Result watch(String key) {
    return room.send(room.bidder("ada").setKey(key).setWatch(WATCH));
  }

  private Result bid(String key) {
    return room.send(room.bid("ada", "1", pounds(100), BidKind.EXACT).setKey(key));
  }
}
