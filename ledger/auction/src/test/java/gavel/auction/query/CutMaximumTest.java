package gavel.auction.query;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.auction.Saleroom;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Query;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class CutMaximumTest {
  /** Pins a limit: the default is one of the public terms, and the history shows the cut. */
  @Test
  @Tag("known-limit")
  void aViewerCanStillGuessAMaximumThatWasCutToTheDefaultLimit() {
    var room = Saleroom.of(terms(), lot("1"));
    room.max("ada", "1", 900);
    accepted(room.send(room.staff().setPutSale(terms().setDefaultLimit(pounds(500)))));
    room.max("ben", "1", 200);
    Actor viewer = Saleroom.actor("vic", Actor.Role.VIEWER);
    var history = room.ask(query(Query.Kind.HISTORY).setLot("1").setActor(viewer)).getHistory();
    var terms = room.ask(query(Query.Kind.SALE).setActor(viewer)).getSale().getTerms();
    boolean seesTheCut =
        history.getEventsList().stream().anyMatch(it -> it.getType() == Event.Type.MAXIMUM_CUT);
    assertThatThrownBy(
            () -> assertThat(seesTheCut && terms.getDefaultLimit() == pounds(500)).isFalse())
        .isInstanceOf(AssertionError.class);
  }
}
