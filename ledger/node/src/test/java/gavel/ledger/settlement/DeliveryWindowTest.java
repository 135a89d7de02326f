package gavel.ledger.settlement;

import static gavel.ledger.settlement.DeliveryWindow.PLACES;
import static gavel.ports.SettlementSink.Outcome.BOOKED;
import static gavel.ports.SettlementSink.Outcome.CONFLICT;
import static gavel.ports.SettlementSink.Outcome.FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.Settlement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** A window between the pending settlements and a scripted receiver, in steps of 25 ms. */
class DeliveryWindowTest {
  private static final long STEP = 25;

  private record Call(long sequence, long answeredAt, Outcome outcome) {}

  private final TreeMap<Long, Settlement> pending = new TreeMap<>();
  private final Map<Long, Long> adjusted = new HashMap<>();
  private final DeliveryWindow window =
      new DeliveryWindow(
          new Random(1) {
            @Override
            public long nextLong(long origin, long bound) {
              return jitters ? super.nextLong(origin, bound) : 0;
            }
          },
          (after, max) -> pending.tailMap(after, false).values().stream().limit(max).toList(),
          _ -> true,
          settlement -> pending.containsKey(adjusted.getOrDefault(settlement.getSequence(), 0L)));
  private final List<Call> open = new ArrayList<>();
  private final Set<Long> openOrBooked = new HashSet<>();
  private final Map<Long, List<Long>> sent = new HashMap<>();
  private List<Long> unlogged = List.of();
  private LongFunction<Outcome> receiver = _ -> BOOKED;
  private boolean jitters = true;
  private long delay = STEP;
  private long now;
  private long closes;
  private int calls;

  @Test
  void aFailureIsRetriedAtOnceWhileASlowReceiverHasManyOthersInHand() {
    jitters = false;
    delay = 2500;
    receiver = sequence -> sequence == 7 && now == 0 ? FAILED : BOOKED;
    close(5000);
    pass(10_000);
    assertThat(sent.get(7L)).hasSize(2).last().isEqualTo(2500L + 100);
    assertThat(pending).isNotEmpty().doesNotContainKey(7L);
  }

  @Test
  void aReceiverThatIsDownGetsOneWindowEveryTwoSecondsAndThenEverything() {
    receiver = _ -> FAILED;
    close(5000);
    pass(10_000);
    calls = 0;
    pass(60_000);
    assertThat(calls).isBetween(25 * PLACES, 31 * PLACES);
    receiver = _ -> BOOKED;
    pass(4000);
    assertThat(pending).isEmpty();
  }

  @Test
  void callsThatFailedTogetherAreNotRetriedTogether() {
    receiver = _ -> FAILED;
    close(100);
    pass(10_000);
    assertThat(sent.values().stream().map(List::getLast).distinct()).hasSizeGreaterThan(20);
  }

  @Test
  void moreRefusedSettlementsThanTheWindowHoldsDoNotStopTheOthers() {
    receiver = sequence -> sequence <= 1000 ? FAILED : BOOKED;
    close(3000);
    pass(10_000);
    assertThat(pending).hasSize(1000);
    close(1);
    pass(2500);
    assertThat(pending).hasSize(1000);
  }

  @Test
  void aConflictIsAskedAboutOnceAMinute() {
    receiver = sequence -> sequence == 1 ? CONFLICT : BOOKED;
    close(10);
    pass(100_000);
    assertThat(sent.get(1L)).containsExactly(0L, STEP + 60_000);
  }

  @Test
  void anAdjustmentWaitsForItsSettlementAndForNothingElse() {
    receiver = sequence -> sequence == 2 || (sequence == 1 && now < 5000) ? FAILED : BOOKED;
    adjusted.put(3L, 1L);
    close(4);
    pass(5000);
    assertThat(sent).containsOnlyKeys(1L, 2L, 4L);
    pass(2500);
    assertThat(pending).containsOnlyKeys(2L);
  }

  @Test
  void everythingIsBookedWhateverFailsOnTheWay() {
    var random = new Random(1);
    receiver =
        _ -> {
          delay = STEP * (1 + random.nextInt(40));
          int luck = random.nextInt(100);
          return luck == 0 ? CONFLICT : luck < 40 ? FAILED : BOOKED;
        };
    for (int round = 0; round < 100; round++) {
      close(1 + random.nextInt(200));
      adjusted.put(closes + 1, 1 + random.nextLong(closes));
      close(1);
      pass(STEP * random.nextInt(20));
    }
    pass(300_000);
    assertThat(pending).isEmpty();
  }

  private void close(int lots) {
    for (int i = 0; i < lots; i++) {
      closes++;
      pending.put(closes, Settlement.newBuilder().setSequence(closes).build());
    }
    window.created();
  }

  private void pass(long millis) {
    for (long end = now + millis; now < end; now += STEP) {
      if (!unlogged.isEmpty()) {
        unlogged.forEach(pending::remove);
        window.logged(unlogged);
      }
      unlogged = answer();
      if (window.hasWork(now)) {
        window.take().forEach(settlement -> send(settlement.getSequence()));
      }
      assertThat(open.size()).isLessThanOrEqualTo(PLACES);
    }
  }

  private void send(long sequence) {
    assertThat(openOrBooked.add(sequence)).as("%d is neither open nor booked", sequence).isTrue();
    calls++;
    sent.computeIfAbsent(sequence, _ -> new ArrayList<>()).add(now);
    open.add(new Call(sequence, now + delay, receiver.apply(sequence)));
  }

  /** Returns what has just been booked. */
  private List<Long> answer() {
    List<Long> booked = new ArrayList<>();
    for (Call call : open.stream().filter(each -> each.answeredAt() <= now).toList()) {
      open.remove(call);
      switch (call.outcome()) {
        case BOOKED -> {
          booked.add(call.sequence());
          window.booked(call.sequence());
        }
        case CONFLICT -> window.conflicted(call.sequence(), now);
        case FENCED, FAILED -> window.failed(call.sequence(), now);
      }
      if (call.outcome() != BOOKED) {
        openOrBooked.remove(call.sequence());
      }
    }
    return booked;
  }
}
