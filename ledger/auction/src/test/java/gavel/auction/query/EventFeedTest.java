package gavel.auction.query;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.FeedPage;
import gavel.protocol.auction.Query;
import gavel.protocol.house.FeedPosition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Readers across a restore. The second saleroom stands for the backup, which lacks two bids. */
class EventFeedTest {
  private final Saleroom lost = withABid();
  private final Saleroom restored = withABid();

  @Test
  void aReaderThatWasAheadIsToldOnceAndThenMissesNothingNew() {
    FeedPosition backup = read(lost, null).getNext();
    accepted(lost.exact("bob", "1", 200));
    accepted(lost.exact("cy", "1", 300));
    FeedPosition ahead = read(lost, backup).getNext();
    restoreAndBidThrice();

    FeedPage notice = read(restored, ahead);
    assertThat(notice.getEventsList()).singleElement().matches(FeedEvent::hasLost);
    assertThat(notice.getEvents(0).getLost().getSince())
        .isEqualTo(read(lost, null).getEvents((int) backup.getPosition() - 1).getEvent().getAt());
    assertThat(read(restored, notice.getNext()).getEventsList())
        .extracting(event -> event.getEvent().getBidder())
        .containsExactly("", "dan0", "dan1", "dan2");
  }

  @Test
  void aSecondRestoreFromANewerBackupPassesOverNoneOfItsEvents() {
    accepted(lost.exact("bob", "1", 200));
    accepted(lost.exact("cy", "1", 300));
    restoreAndBidThrice();
    FeedPosition between = read(restored, null).getNext();
    lost.entry(OwnerCommands.restored(9));

    FeedPage notice = read(lost, between);
    assertThat(read(lost, notice.getNext()).getEventsList())
        .extracting(event -> event.getEvent().getBidder())
        .contains("bob", "cy");
  }

  @Test
  void aReaderThatWentThroughTwoAbandonedEpochsPassesOverNothing() {
    accepted(lost.exact("bob", "1", 200));
    accepted(lost.exact("cy", "1", 300));
    restoreAndBidThrice();
    restored.entry(OwnerCommands.restored(8));
    FeedPosition between = read(restored, null).getNext();
    lost.entry(OwnerCommands.restored(9));

    FeedPage notice = read(lost, between);
    assertThat(read(lost, notice.getNext()).getEventsList())
        .extracting(event -> event.getEvent().getBidder())
        .contains("bob", "cy");
  }

  @Test
  void aReaderThatWasBehindIsToldTooAndOneThatBeginsLaterIsNot() {
    FeedPosition start = FeedPosition.getDefaultInstance();
    restoreAndBidThrice();
    FeedPage notice = read(restored, start);
    assertThat(notice.getEvents(0).hasLost()).isTrue();
    assertThat(read(restored, notice.getNext())).isEqualTo(read(restored, null));
  }

  @Test
  void aWebhookIsToldNoMaximumEvenOfALotThatIsSold() {
    lost.runUntil(lost.end("1") + 1000);
    FeedPage page =
        lost.machine
            .houses()
            .events(
                Saleroom.ADMIN.getHouse(),
                FeedPosition.getDefaultInstance(),
                10,
                Event.Type.BID_ACCEPTED::equals);
    assertThat(page.getEventsList())
        .extracting(FeedEvent::getEvent)
        .singleElement()
        .matches(bid -> bid.getAmount() == 0 && bid.getKey().isEmpty() && bid.getPrice() > 0);
  }

  private void restoreAndBidThrice() {
    restored.entry(OwnerCommands.restored(7));
    accepted(restored.resume());
    for (int i = 0; i < 3; i++) {
      accepted(restored.exact("dan" + i, "1", 200 + 100 * i));
    }
  }

  private static Saleroom withABid() {
    Saleroom room = Saleroom.of(terms(), lot("1"));
    accepted(room.max("ann", "1", 150));
    return room;
  }

  private static FeedPage read(Saleroom room, @Nullable FeedPosition after) {
    Query.Builder query = Saleroom.query(Query.Kind.EVENTS).setLimit(100);
    return accepted(room.ask(after == null ? query : query.setPosition(after))).getFeed();
  }
}
