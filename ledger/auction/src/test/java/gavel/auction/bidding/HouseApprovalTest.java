package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static gavel.protocol.auction.Rostrum.Action.BID;
import static gavel.protocol.auction.Rostrum.Action.HAMMER;
import static gavel.protocol.auction.Rostrum.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.auction.house.HouseDesk;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The house's approval counts on every path by which a bid comes. */
class HouseApprovalTest {
  private final Saleroom room =
      Saleroom.of(
          terms()
              .setKind(SaleTerms.Kind.LIVE)
              .setRegistration(SaleTerms.Admission.APPROVAL)
              .setDefaultLimit(pounds(500)),
          lot("1").clearEndsAt());

  private void approveAda() {
    var word = HouseBidder.newBuilder().setBidder("ada").setStatus(HouseBidder.Status.APPROVED);
    var change = HouseChange.newBuilder().setHouse("north").setRevision(1).setBidder(word);
    var copy = HouseCommand.Copy.newBuilder().addChanges(change);
    room.entry(HouseDesk.command(HouseCommand.newBuilder().setCopy(copy)));
  }

  private void clerk(Rostrum.Action action, String bidder) {
    var step = Rostrum.newBuilder().setLot("1").setAction(action).setBidder(bidder);
    step.setAmount(action == BID ? pounds(100) : 0).setVersion(room.view("1").getVersion());
    accepted(room.send(room.staff().setRostrum(step)));
  }

  @Test
  void aDryRunHoldsHerToTheDefaultLimit() {
    approveAda();
    var list = ClientBids.newBuilder().setDryRun(true);
    list.addBidsBuilder().setLot("1").setBidder("ada").setKind(BidKind.MAX).setAmount(pounds(9000));
    assertThat(room.send(room.staff().setClientBids(list)).getPlaced().getRefused(0).getCode())
        .isEqualTo("over_limit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bid", "stranger's bid", "hammer", "paddle"})
  void theRostrumAdmitsHer(String path) {
    if (!path.equals("stranger's bid")) {
      room.put(
          BidderSpec.newBuilder()
              .setBidder("ada")
              .setPaddle(7)
              .setStatus(RegistrationStatus.PENDING));
    }
    approveAda();
    clerk(OPEN, "");
    clerk(BID, path.endsWith("bid") ? "ada" : "");
    if (path.equals("hammer")) {
      clerk(HAMMER, "ada");
    } else if (path.equals("paddle")) {
      var reoffer = Reoffer.newBuilder().setLot("1").setCarryBids(true);
      reoffer
          .addPaddlesBuilder()
          .setPaddle(7)
          .setSequence(room.history("1").getLast().getSequence());
      accepted(room.send(room.staff().setReoffer(reoffer)));
    }
    assertThat(room.view("").getLeader()).isEqualTo("ada");
    assertThat(
            room.ask(query(Query.Kind.REGISTRATION).setBidder("ada")).getRegistration().getStatus())
        .isEqualTo(RegistrationStatus.APPROVED);
  }
}
