package gavel.auction.bidding;

import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import org.junit.jupiter.api.Test;

class BidAnswerTest {
  private final Saleroom room = Saleroom.inFormat(2).open(terms(), lot("1"));

  @Test
  void aLookUpGivesOnlyTheBiddersOwnStoredAnswer() {
    Result receipt = Saleroom.accepted(room.send(bid("ann", 100)));
    room.upgrade();

    assertThat(lookUp(bid("ann", 100))).isEqualTo(receipt);
    assertThat(code(lookUp(bid("ann", 200)))).isEqualTo("key_reused");
    assertThat(code(lookUp(bid("bob", 100)))).isEqualTo("invalid");
  }

  private Command.Builder bid(String bidder, long pounds) {
    return room.bid(bidder, "1", pounds(pounds), BidKind.MAX).setKey("k ");
  }

  private Result lookUp(Command.Builder bid) {
    var query = Saleroom.query(Query.Kind.BID_ANSWER).setActor(bid.getActor());
    return room.ask(query.setKey(bid.getKey()).setBid(bid.getBid()));
  }
}
