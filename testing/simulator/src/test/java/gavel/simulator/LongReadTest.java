package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Event;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongReadTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongPageHasEveryBidThatWasAnsweredBeforeItWasAskedFor(boolean ownerDies) {
    var sale = new CalmSale(0, 3, ownerDies);
    var lot = sale.staff.lots().getFirst();
    for (int round = 0; round < 5; round++) {
      for (int i = 0; i < 60; i++) {
        sale.bidders.bid(lot);
        sale.world.run(3);
      }
      List<String> answered =
          sale.bidders.bids().stream()
              .filter(bid -> bid.lot.equals(lot) && bid.answer != null)
              .map(bid -> bid.command.getKey())
              .toList();
      List<Result> pages = new ArrayList<>();

      sale.clients.query(Messages.query(Query.Kind.HISTORY, lot).setLimit(1000), pages::add);
      if (ownerDies && round == 2) {
        sale.world.run(3);
        sale.owner().stop(true);
      }

      assertThat(sale.world.poll(() -> !pages.isEmpty(), 3000)).isTrue();
      assertThat(pages.getFirst().getHistory().getEventsList())
          .extracting(Event::getKey)
          .containsAll(answered);
    }
  }
}
