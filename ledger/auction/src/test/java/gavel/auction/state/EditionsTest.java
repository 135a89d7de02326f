package gavel.auction.state;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.actor;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.AuctionMachine;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.ports.MemoryStore;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Edition;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.MyBidPage;
import gavel.protocol.auction.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What open screens are told of the changes that no lot's state shows. */
class EditionsTest {
  private final List<String> told = new ArrayList<>();
  private final Saleroom room =
      new Saleroom(
              new MemoryStore(),
              new AuctionMachine.Listener() {
                @Override
                public void lotChanged(String sale, String lot) {
                  told.add(lot);
                }
              })
          .open(terms(), lot("1"), lot("2"), lot("3"));

  @Test
  void termsAndEntriesMakeEditionsAndBidsAndClosesDoNot() {
    accepted(room.send(room.staff().setPutSale(terms().setTaxBps(2000))));
    accepted(room.send(room.staff().setPutLot(lot("1").setDescription("Chipped"))));
    accepted(room.send(room.staff().setPutLot(lot("1").setDescription("Chipped"))));
    assertThat(told).filteredOn(Editions.TOPIC::equals).hasSize(3);
    told.clear();
    accepted(room.max("a", "1", 200));
    room.runUntil(at("20:00:01"));
    assertThat(told).isNotEmpty().doesNotContain(Editions.TOPIC);

    Edition edition = room.view(Editions.TOPIC).getEdition();
    assertThat(edition.getSale().getTerms().getTaxBps()).isEqualTo(2000);
    assertThat(edition.getSale().getEdition()).isEqualTo(5);
    assertThat(edition.getRevisedList()).containsExactly("1", "2", "3", "", "1");
  }

  @Test
  void aLongImportIsNewsOnceAndOnlyItsLastLotsAreNamed() {
    var lots = IntStream.rangeClosed(4, 100).mapToObj(n -> lot("" + n));
    var list = room.staff().setPutLots(Saleroom.list(lots.toArray(LotSpec.Builder[]::new)));
    told.clear();
    ImportSteps.of(list.build(), 10).forEach(room::entry);
    room.closeDue();
    assertThat(told).filteredOn(Editions.TOPIC::equals).hasSize(1);
    Edition edition = room.view(Editions.TOPIC).getEdition();
    assertThat(edition.getSale().getEdition()).isEqualTo(100);
    assertThat(edition.getRevisedList()).hasSize(16).startsWith("85").endsWith("100");
  }

  @Test
  void theFirstRulesStoreNoEditions() {
    Saleroom old = Saleroom.withFirstRules().open(terms(), lot("1"));
    Edition edition = old.view(Editions.TOPIC).getEdition();
    assertThat(edition.getSale().getEdition()).isZero();
    assertThat(edition.getRevisedList()).isEmpty();
  }

  @Test
  void anAdjustmentReachesWatchersEntriesAndBothBuyersBids() {
    accepted(room.max("a", "2", 200));
    accepted(room.max("b", "1", 200));
    accepted(room.max("b", "3", 200));
    accepted(room.put(BidderSpec.newBuilder().setBidder("c")));
    room.runUntil(at("20:00:01"));
    LotView closed = room.view("2");
    told.clear();
    var adjust = Adjust.newBuilder().setLot("2").setBidder("b").setHammer(pounds(90));
    accepted(room.send(room.staff().setAdjust(adjust)));

    assertThat(told).contains("2", Editions.TOPIC);
    assertThat(room.view("2"))
        .isEqualTo(
            closed.toBuilder()
                .setLeader("b")
                .setAdjustments(1)
                .setAdjustedHammer(pounds(90))
                .build());
    var entry = room.ask(query(Query.Kind.LOT).clearActor().setLot("2")).getLot();
    assertThat(entry.getAdjustedHammer()).isEqualTo(pounds(90));
    assertThat(bidsOf("a")).containsExactly("2 LOST");
    assertThat(bidsOf("b")).containsExactly("1 WON", "2 WON", "3 WON");
    assertThat(bidsOf("c")).isEmpty();
  }

  /** Read a lot to a page, so that every join between bids and purchases is crossed. */
  private List<String> bidsOf(String bidder) {
    var query = query(Query.Kind.MY_BIDS).setActor(actor(bidder, Actor.Role.BIDDER)).setLimit(1);
    List<String> bids = new ArrayList<>();
    do {
      MyBidPage page = accepted(room.ask(query)).getMyBids();
      page.getBidsList().forEach(bid -> bids.add(bid.getView().getLot() + " " + bid.getStanding()));
      query.setAfter(page.getNext());
    } while (!query.getAfter().isEmpty());
    return bids;
  }
}
