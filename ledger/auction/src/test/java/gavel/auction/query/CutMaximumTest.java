package gavel.auction.query;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutMaximumTest {
  private static final Actor VIEWER = Saleroom.actor("vic", Actor.Role.VIEWER);

  @ParameterizedTest
  @ValueSource(strings = {"default", "own", "purchase", "reoffer", "reserve"})
  void aViewerSeesTheSameWhetherOrNotAMaximumWasCutToTheDefaultLimit(String cause) {
    assertThat(seen(cause, 900)).isEqualTo(seen(cause, 700)).isEqualTo(seen(cause, 300));
  }

  @Test
  void aMaximumIsNotedOnceForEachLowering() {
    var room = Saleroom.of(terms().setDefaultLimit(pounds(1000)), lot("1"));
    accepted(room.max("ada", "1", 400));
    accepted(room.max("ben", "1", 150));
    accepted(room.send(room.staff().setPutSale(terms().setDefaultLimit(pounds(500)))));
    accepted(room.max("ben", "1", 200));
    accepted(room.max("ben", "1", 300));
    assertThat(room.ask(query(Query.Kind.HISTORY).setLot("1")).getHistory().getEventsList())
        .filteredOn(event -> event.getType().name().startsWith("MAXIMUM"))
        .hasSize(1);
  }

  /** All that a viewer reads as Ada's room falls to 500, and her maximum then has to act. */
  private static List<Result> seen(String cause, long maximum) {
    long limit = cause.equals("own") ? 500 : 1000;
    var room =
        Saleroom.of(
            terms().setDefaultLimit(pounds(limit)),
            lot("1")
                .setEndsAt(Saleroom.at("22:00:00"))
                .setReserve(pounds(cause.equals("reserve") ? 1000 : 0)),
            lot("2"));
    if (cause.equals("own")) {
      accepted(room.put(BidderSpec.newBuilder().setBidder("ada").setLimit(pounds(1000))));
    }
    accepted(room.max("ada", "1", maximum));
    var change = room.staff();
    switch (cause) {
      case "own" -> change.getPutBidderBuilder().setBidder("ada").setClearLimit(true);
      case "purchase" -> {
        room.runUntil(room.end("2") + Saleroom.MINUTE);
        change.getAdjustBuilder().setLot("2").setBidder("ada").setHammer(pounds(500));
      }
      default -> change.setPutSale(terms().setDefaultLimit(pounds(500)));
    }
    accepted(room.send(change));
    List<Result> seen = new ArrayList<>(read(room, "1"));
    String lot = "1";
    if (cause.equals("reoffer")) {
      var reoffer = room.staff();
      reoffer.getReofferBuilder().setLot("1").setCarryBids(true);
      accepted(room.send(reoffer));
      lot = "1-R";
    } else if (cause.equals("reserve")) {
      var lower = room.staff();
      lower.getLowerReserveBuilder().setLot("1").setReserve(pounds(800));
      accepted(room.send(lower));
    }
    accepted(room.max("ben", lot, 200));
    var own = room.ask(query(Query.Kind.MY_BIDS).setBidder("ada")).getMyBids().getBidsList();
    assertThat(own.stream().anyMatch(bid -> bid.hasCut())).isEqualTo(maximum > 500);
    seen.addAll(read(room, lot));
    return seen;
  }

  private static List<Result> read(Saleroom room, String lot) {
    return Stream.of(
            query(Query.Kind.HISTORY),
            query(Query.Kind.HISTORY).setLot(lot),
            query(Query.Kind.BIDS).setLot(lot),
            query(Query.Kind.LOT).setLot(lot),
            query(Query.Kind.EVENTS).setLimit(100),
            query(Query.Kind.MY_BIDS).setBidder("ada"),
            query(Query.Kind.REGISTRATION).setBidder("ada"))
        .map(query -> accepted(room.ask(query.setActor(VIEWER))))
        .toList();
  }
}
