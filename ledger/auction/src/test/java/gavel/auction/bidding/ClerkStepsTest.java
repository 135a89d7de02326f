package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.Rostrum.Action;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClerkStepsTest {
  private final Saleroom room =
      Saleroom.of(
          terms().setKind(SaleTerms.Kind.LIVE), lot("1").clearEndsAt().setOpening(pounds(18_000)));
  private String id = "1";

  @BeforeEach
  void openAt18000() {
    accepted(act(Rostrum.newBuilder().setAction(Action.OPEN)));
    floor(18_000);
  }

  private Result act(Rostrum.Builder action) {
    return room.send(
        room.staff().setRostrum(action.setLot(id).setVersion(room.view(id).getVersion())));
  }

  private void floor(long pounds) {
    accepted(act(Rostrum.newBuilder().setAction(Action.BID).setAmount(pounds(pounds))));
  }

  private Result step(long pounds) {
    return act(Rostrum.newBuilder().setAction(Action.ASK).setStep(pounds(pounds)));
  }

  private long ask() {
    return room.view(id).getAsk() / 100;
  }

  private void strike(long amount) {
    Event move =
        room.history(id).stream()
            .filter(it -> it.getAmount() == pounds(amount))
            .findFirst()
            .orElseThrow();
    var reoffer = Reoffer.newBuilder().setLot(id).setCarryBids(true).addStrike(move.getSequence());
    id = accepted(room.send(room.staff().setReoffer(reoffer))).getLot().getView().getLot();
  }

  @Test
  void aStepOf500Asks18500And19000And19500() {
    accepted(step(500));
    for (long ask : List.of(18_500L, 19_000L, 19_500L)) {
      assertThat(ask()).isEqualTo(ask);
      floor(ask);
    }
    accepted(step(0));
    assertThat(ask()).isEqualTo(20_000);
  }

  @Test
  void aMaximumAnswersByTheStepButMustStillBeOnTheLadder() {
    step(500);
    assertThat(code(room.max("ada", id, 21_500))).isEqualTo("off_increment");
    assertThat(room.max("ada", id, 22_000).getReceipt().getPrice()).isEqualTo(pounds(18_500));
    assertThat(room.exact("ben", id, 19_000).getReceipt().getPrice()).isEqualTo(pounds(19_500));
  }

  @Test
  void aStepReplacesTheClerksAskAndIsANewVersion() {
    act(Rostrum.newBuilder().setAction(Action.ASK).setAmount(pounds(25_000)));
    long version = room.view(id).getVersion();
    step(500);
    assertThat(List.of(ask(), room.view(id).getVersion())).containsExactly(18_500L, version + 1);
    assertThat(code(step(-1))).isEqualTo("invalid");
  }

  @Test
  void aStrikeKeepsTheStepAndTheNextHandBidsItsAsk() {
    step(500);
    floor(190_000);
    floor(190_500);
    strike(190_000);
    assertThat(List.of(room.view(id).getPrice(), ask())).containsExactly(pounds(18_500), 19_000L);
  }

  @Test
  void aStepThatWasSetOverASlipIsLeftOut() {
    floor(190_000);
    step(5_000);
    floor(195_000);
    strike(190_000);
    assertThat(List.of(room.view(id).getPrice(), ask())).containsExactly(pounds(19_000), 20_000L);
  }

  @Test
  void aMistypedStepCanBeStruck() {
    step(5_000);
    floor(23_000);
    strike(23_000);
    assertThat(List.of(room.view(id).getPrice(), ask())).containsExactly(pounds(19_000), 20_000L);
  }

  @Test
  void aBidAtALargeStepComesBackAtThatStep() {
    step(2_000);
    floor(20_000);
    floor(22_000);
    floor(24_000);
    strike(22_000);
    assertThat(room.view(id).getPrice()).isEqualTo(pounds(22_000));
  }

  @Test
  void thePublicLearnsNeitherOfTheBookNorOfARaise() {
    room.put(BidderSpec.newBuilder().setBidder("cy"));
    var bid =
        ClientBid.newBuilder()
            .setLot(id)
            .setBidder("cy")
            .setKind(BidKind.MAX)
            .setAmount(pounds(30_000));
    accepted(room.send(room.staff().setClientBid(bid)));
    var entry = query(Query.Kind.LOT).setLot(id);
    assertThat(room.ask(entry).getLot().getLeaderSource()).isEqualTo(BidSource.COMMISSION);
    Result shown = room.ask(entry.clearActor());
    assertThat(shown.getLot().getLeaderSource()).isEqualTo(BidSource.FLOOR);
    accepted(room.max("cy", id, 40_000));
    assertThat(room.ask(entry)).isEqualTo(shown);
  }
}
