package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.Saleroom;
import gavel.auction.state.Increments;
import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BiddingTest {
  @ParameterizedTest(name = "reserve {0}: {1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # reserve | bids, maximums unless marked | leader | price | ask | reserve met
            0 | A 200                          | A | 100 | 110 | true
            0 | A 200, B 150                   | A | 160 | 170 | true
            0 | A 200, B 300                   | B | 220 | 240 | true
            0 | A 200, B 200                   | A | 200 | 220 | true
            0 | A 200, B exact 200             | A | 200 | 220 | true
            0 | A 200, B exact 300             | B | 300 | 320 | true
            0 | A 200, A 500                   | A | 100 | 110 | true
            0 | A 200, A 500, B 300            | A | 320 | 350 | true
            0 | A 200, B 105 too_low           | A | 100 | 110 | true
            0 | A 1000, B 320                  | A | 350 | 380 | true
            0 | A 200, B 150, B 300, A 300     | B | 300 | 320 | true
          500 | A 400                          | A | 100 | 110 | false
          500 | A 800                          | A | 500 | 550 | true
          500 | A 400, A 600                   | A | 500 | 550 | true
          500 | A 400, B 450                   | B | 420 | 450 | false
          500 | A 400, B 900                   | B | 500 | 550 | true
          510 | A 800                          | A | 510 | 550 | true
            0 | A exact 150                    | A | 150 | 160 | true
            0 | A 200, B 300, C 400            | C | 320 | 350 | true
            0 | A 200, A 200 already_leading   | A | 100 | 110 | true
            0 | A 200, A 150 already_leading, B 190 | A | 200 | 220 | true
            0 | A 200, A 505 off_increment, B 300   | B | 220 | 240 | true
            0 | A 200, A exact 300 already_leading  | A | 100 | 110 | true
          500 | A 200, A exact 300 already_leading  | A | 100 | 110 | false
          500 | A 200, A exact 600             | A | 600 | 650 | true
          """)
  void bidsOnTheLadder(
      long reserve, String bids, String leader, long price, long ask, boolean reserveMet) {
    var room = Saleroom.of(terms(), lot("1").setReserve(pounds(reserve)));

    for (String bid : bids.split(", ", -1)) {
      List<String> words = new ArrayList<>(List.of(bid.split(" ", -1)));
      boolean exact = words.remove("exact");
      long amount = Long.parseLong(words.get(1));
      Result result =
          exact ? room.exact(words.get(0), "1", amount) : room.max(words.get(0), "1", amount);
      assertThat(code(result)).as(bid).isEqualTo(words.size() > 2 ? words.get(2) : "");
    }

    assertThat(room.view("1"))
        .extracting(LotView::getLeader, LotView::getPrice, LotView::getAsk, LotView::getReserveMet)
        .containsExactly(leader, pounds(price), pounds(ask), reserveMet);
  }

  @Test
  void aTableTakesAnyAmountFromTheAskUp() {
    var step = SaleTerms.Increment.newBuilder().setStep(250);
    var room = Saleroom.of(terms().addIncrements(step), lot("1"));
    room.max("A", "1", 200);
    room.max("B", "1", 110);
    assertThat(room.view("1").getPrice()).isEqualTo(112_50);

    assertThat(code(room.send(room.bid("B", "1", 114_99, BidKind.MAX)))).isEqualTo("too_low");
    assertThat(room.send(room.bid("B", "1", 115_01, BidKind.MAX)).getReceipt().getPrice())
        .isEqualTo(117_51);
  }

  @Test
  void theLadderHasTheSaleroomsRungs() {
    var ladder = Increments.of(terms().setCurrency("JPY").build());
    assertThat(LongStream.iterate(1, rung -> rung <= 2_200, ladder::next))
        .containsExactly(
            1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L, 15L, 20L, 25L, 30L, 35L, 40L, 45L, 50L, 55L,
            60L, 65L, 70L, 75L, 80L, 85L, 90L, 95L, 100L, 110L, 120L, 130L, 140L, 150L, 160L, 170L,
            180L, 190L, 200L, 220L, 240L, 260L, 280L, 300L, 320L, 350L, 380L, 400L, 420L, 450L,
            480L, 500L, 550L, 600L, 650L, 700L, 750L, 800L, 850L, 900L, 950L, 1000L, 1100L, 1200L,
            1300L, 1400L, 1500L, 1600L, 1700L, 1800L, 1900L, 2000L, 2200L);
    assertThat(ladder.next(SizeLimits.MAX_AMOUNT)).isEqualTo(9_500_000_000_000_000L);
    assertThat(Increments.of(terms().setCurrency("KWD").build()).next(1)).isEqualTo(1_000);
  }

  @Test
  void aBidOffTheLadderIsToldTheRungsOnEitherSide() {
    Refusal refusal = Saleroom.of(terms(), lot("1")).max("A", "1", 330).getRefusal();

    assertThat(refusal.getCode()).isEqualTo("off_increment");
    assertThat(refusal.getDetail()).contains("320.00 GBP or 350.00 GBP");
    assertThat(refusal.getRungBelow()).isEqualTo(pounds(320));
    assertThat(refusal.getRungAbove()).isEqualTo(pounds(350));
  }

  @Test
  void theOpeningPriceIsValidEvenOffTheLadder() {
    var room = Saleroom.of(terms(), lot("1").setOpening(pounds(333)));
    accepted(room.exact("A", "1", 333));
    assertThat(room.view("1").getAsk()).isEqualTo(pounds(350));
  }

  @Test
  void raisingAMaximumChangesNothingPublic() {
    var room = Saleroom.of(terms(), lot("1"));
    room.max("A", "1", 200);
    room.tickUntil(at("19:59:30"));
    LotView before = room.view("1");

    assertThat(room.max("A", "1", 500).getReceipt().getLeading()).isTrue();
    assertThat(room.view("1")).isEqualTo(before);
  }

  @Test
  void aBidUnderTheLeadersMaximumIsSavedAndOutbid() {
    var room = Saleroom.of(terms(), lot("1"));
    room.max("Aldous", "1", 500);
    room.tickUntil(at("19:59:58"));

    Receipt receipt = room.max("B", "1", 200).getReceipt();

    assertThat(receipt.getLeading()).isFalse();
    assertThat(receipt.getPrice()).isEqualTo(pounds(220));
    assertThat(receipt.getAt()).isEqualTo(at("19:59:58"));
    assertThat(receipt.getVersion()).isEqualTo(room.view("1").getVersion());
  }

  @Test
  void aRetryGetsTheSameBytesEvenAfterTheClose() {
    var room = Saleroom.of(terms(), lot("1"));
    ByteString won = room.bid("A", "1", pounds(200), BidKind.MAX).build().toByteString();
    ByteString low = room.bid("B", "1", pounds(100), BidKind.MAX).build().toByteString();
    List<ByteString> first = room.entry(won, low, won);
    assertThat(first.get(2)).isEqualTo(first.get(0));

    room.runUntil(at("20:00:00"));

    assertThat(room.entry(won, low, won)).isEqualTo(first);
    assertThat(room.history("1"))
        .extracting(Event::getType)
        .containsExactly(
            Event.Type.LOT_CREATED,
            Event.Type.BID_ACCEPTED,
            Event.Type.BID_REFUSED,
            Event.Type.CLOSED);
  }

  @Test
  void aLateCopyOfARefusedBidNeverSucceeds() {
    var room = Saleroom.of(terms(), lot("1"));
    var bid = room.bid("A", "1", pounds(200), BidKind.MAX);
    room.pause();
    Result refused = room.send(bid);
    room.resume();

    assertThat(code(refused)).isEqualTo("paused");
    assertThat(room.send(bid)).isEqualTo(refused);
  }

  @Test
  void aKeyBelongsToOneBidOfOneBidder() {
    var room = Saleroom.of(terms(), lot("1"), lot("2"));
    accepted(room.send(room.bid("A", "1", pounds(200), BidKind.MAX).setKey("k")));

    assertThat(
            List.of(
                room.bid("A", "1", pounds(300), BidKind.MAX),
                room.bid("A", "1", pounds(200), BidKind.EXACT),
                room.bid("A", "2", pounds(200), BidKind.MAX)))
        .allSatisfy(bid -> assertThat(code(room.send(bid.setKey("k")))).isEqualTo("key_reused"));
    accepted(room.send(room.bid("B", "1", pounds(300), BidKind.MAX).setKey("k")));
  }

  @Test
  void keysWithTheSameHashAreStillDifferentKeys() {
    var room = Saleroom.of(terms(), lot("1"));
    var first = room.bid("A", "1", pounds(200), BidKind.MAX).setKey("Aa");
    var second = room.bid("A", "1", pounds(300), BidKind.MAX).setKey("BB");
    List<Result> receipts = List.of(accepted(room.send(first)), accepted(room.send(second)));

    assertThat(List.of(room.send(first), room.send(second))).isEqualTo(receipts);
  }

  @Test
  void newKeysAreCappedButRetriesAreStillAnswered() {
    var room = Saleroom.of(terms().setMaxKeysPerBidder(2), lot("1"));
    var first = room.bid("A", "1", pounds(200), BidKind.MAX);
    Result receipt = room.send(first);
    room.max("A", "1", 100);
    var third = room.bid("A", "1", pounds(300), BidKind.MAX);

    assertThat(room.send(third).getRefusal().getStatus()).isEqualTo(429);
    assertThat(room.send(first)).isEqualTo(receipt);
    accepted(room.max("B", "1", 150));

    room.send(room.staff().setPutSale(terms().setMaxKeysPerBidder(3)));
    accepted(room.send(third));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1, 1L << 53, Long.MAX_VALUE, Long.MIN_VALUE})
  void anAmountOutOfRangeIsNotRecorded(long amount) {
    var room = Saleroom.of(terms(), lot("1"));
    assertThat(code(room.send(room.bid("A", "1", amount, BidKind.MAX)))).isEqualTo("invalid");
    assertThat(room.history("1")).hasSize(1);
  }
}
