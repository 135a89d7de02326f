package gavel.ledger.houses;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import gavel.ports.HouseCalls.Delivery;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.FeedPage;
import gavel.protocol.house.FeedPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CourierTest {
  private record Call(FeedEvent event, Consumer<Delivery> done) {}

  private final StillLoop loop = new StillLoop();
  private final List<FeedEvent> log = new ArrayList<>();
  private final List<Call> open = new ArrayList<>();
  private int reads;
  private final Courier courier =
      new Courier(
          loop,
          new Random(1),
          FeedPosition.getDefaultInstance(),
          this::read,
          (event, done) -> open.add(new Call(event, done)),
          event -> "evt_" + event.getPosition(),
          () -> true);

  @Test
  void aSalesNextEventWaitsForItsLastButNotForAnotherSales() {
    append("a", "a", "b", "b");
    courier.drive();
    assertThat(openPositions()).containsExactly(1L, 3L);
    answer(3, Delivery.TAKEN);
    answer(4, Delivery.TAKEN);
    assertThat(openPositions()).containsExactly(1L);
    assertThat(courier.delivered().getPosition()).isZero();
    answer(1, Delivery.TAKEN);
    answer(2, Delivery.TAKEN);
    assertThat(courier.delivered().getPosition()).isEqualTo(4);
  }

  @Test
  void aChangedWebhookKeepsItsPlaceInThePage() {
    append("a", "a", "a");
    courier.drive();
    answer(1, Delivery.TAKEN);
    answer(2, new Delivery("HTTP 429", 30_000));

    courier.goOnWith((event, done) -> open.add(new Call(event, done)));
    courier.drive();

    assertThat(openPositions()).containsExactly(2L);
  }

  @Test
  void aReceiverThatHangsCostsOnePageAndAFewCalls() {
    for (int i = 0; i < 5000; i++) {
      append("sale" + i);
      loop.millis += 50;
      courier.drive();
    }
    assertThat(open).hasSize(1);
    assertThat(reads).isEqualTo(1);
    answer(1, Delivery.TAKEN);
    assertThat(open).hasSize(Courier.SALES_AT_ONCE);
  }

  @Test
  void aFailedEventIsSentAgainAfterTheRestThatTheReceiverAskedFor() {
    append("a", "a");
    courier.drive();
    answer(1, new Delivery("HTTP 429", 30_000));
    assertThat(courier.failure()).isEqualTo("evt_1: HTTP 429");
    loop.millis = 29_999;
    courier.drive();
    assertThat(open).isEmpty();
    loop.millis = 30_000;
    courier.drive();
    answer(1, Delivery.TAKEN);
    assertThat(openPositions()).containsExactly(2L);
    assertThat(courier.failure()).isEmpty();
  }

  @Test
  void aRefusedEventIsNamedThoughOtherSalesEventsAreTaken() {
    append("a", "b");
    courier.drive();
    answer(1, new Delivery("HTTP 400", 0));
    answer(2, Delivery.TAKEN);
    assertThat(courier.failure()).isEqualTo("evt_1: HTTP 400");
  }

  @Test
  void aReceiverThatIsDownIsCalledEverLessOften() {
    append("a");
    List<Long> rests = new ArrayList<>();
    long last = 0;
    for (; loop.millis < 600_000; loop.millis += 50) {
      courier.drive();
      if (!open.isEmpty()) {
        rests.add(loop.millis - last);
        last = loop.millis;
        answer(1, new Delivery("refused", 0));
      }
    }
    assertThat(rests).hasSizeBetween(60, 70);
    assertThat(Set.copyOf(rests.subList(10, 60)))
        .hasSizeGreaterThan(20)
        .allMatch(it -> it >= 8000 && it <= 12_000);
  }

  private FeedPage read(FeedPosition after) {
    reads++;
    int end = Math.min(log.size(), (int) after.getPosition() + Courier.EVENTS_A_PAGE);
    return FeedPage.newBuilder()
        .addAllEvents(log.subList((int) after.getPosition(), end))
        .setNext(FeedPosition.newBuilder().setPosition(end))
        .build();
  }

  private void append(String... sales) {
    for (String sale : sales) {
      log.add(FeedEvent.newBuilder().setSale(sale).setPosition(log.size() + 1).build());
    }
  }

  private List<Long> openPositions() {
    return open.stream().map(call -> call.event().getPosition()).toList();
  }

  private void answer(long position, Delivery delivery) {
    open.remove(openPositions().indexOf(position)).done().accept(delivery);
  }
}
