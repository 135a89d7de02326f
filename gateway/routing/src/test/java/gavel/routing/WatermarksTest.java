package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Watermark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a lane tells an owner about its bids. The owner's clock is 5 s ahead of the lane's. */
class WatermarksTest extends RouterFixture {
  private static final ByteString BID = ByteString.copyFromUtf8("bid");

  @BeforeEach
  void askForWatermarks() {
    a.uptime = 5000L;
    cluster.pass(1000);
  }

  @Test
  void theWatermarkStaysAtTheOldestBidUntilThatIsAnswered() {
    Request first = bid();
    cluster.pass(30);
    Request second = bid();
    assertThat(first.getReadAt()).isEqualTo(6000);
    assertThat(watermark().getShards(0).getOldest()).isEqualTo(6000);

    a.answer(first, "receipt");
    assertThat(watermark().getShards(0).getOldest()).isEqualTo(6030);
    a.answer(second, "receipt");
    assertThat(watermark().getShardsList()).isEmpty();
    assertThat(watermark().getHeartbeat()).isEqualTo(6030);
  }

  @ParameterizedTest
  @CsvSource({"5,false", "6,true"})
  void staffsCommandIsDatedAndHoldsTheWatermarkOnlyFromFormat6(int format, boolean dated) {
    a.format = format;
    cluster.pass(400);
    router.staffCommand("sale", "ann", BID, this::hear);
    cluster.pass(30);
    assertThat(theRequestAt(a).hasReadAt()).isEqualTo(dated);
    assertThat(watermark().getShardsCount()).isEqualTo(dated ? 1 : 0);
    cluster.pass(3000);
    assertThat(watermark().getSalesCount()).isEqualTo(dated ? 1 : 0);
  }

  @Test
  void aBidThatIsSentToTheNextOwnerKeepsItsTime() {
    b.uptime = 70_000L;
    bid();
    cluster.pass(400);
    b.own(2);
    assertThat(theRequestAt(b).getReadAt()).isEqualTo(71_000);
  }

  @Test
  void beforeALinksFirstEchoTheOwnerIsAskedToWidenABidsSpan() {
    bid();
    cluster.pass(400);
    b.uptime = 70_000L;
    b.own(2);
    Request request = theRequestAt(b);
    assertThat(request.getPerhapsFrom()).isEqualTo(71_000);
    assertThat(request.getReadAt()).isEqualTo(71_000);
    assertThat(request.getBeforeEcho()).isTrue();
  }

  @Test
  void aLateHeartbeatDoesNotMakeBidsLookEarlier() {
    a.heartbeatDelay = 1000;
    cluster.pass(1000);
    assertThat(bid().getReadAt()).isEqualTo(7000);
  }

  @Test
  void aBidThatIsRefusedOrTimesOutIsReportedAsTurnedAway() {
    a.reply(bid(), Reply.newBuilder().setStatus(Reply.Status.OVERLOADED));
    assertThat(watermark().getSales(0).getTurnedAwayAt()).isEqualTo(6000);

    cluster.pass(100);
    bid();
    cluster.pass(3000);
    assertThat(watermark().getSales(0).getTurnedAwayAt()).isEqualTo(6100 + Deadlines.CALL);
    assertThat(watermark().getShardsList()).isEmpty();
  }

  @Test
  void aBidHoldsTheWatermarkFromItsOwnSalesLastRefusal() {
    bid();
    cluster.pass(300);
    router.turnedAway("sale");
    cluster.pass(100);
    assertThat(watermark().getShards(0).getOldest()).isEqualTo(6300);
    assertThat(watermark().getSales(0).getTurnedAwayAt()).isEqualTo(6300);
  }

  @Test
  void aBidWhoseSaleIsStillBeingLocatedIsReportedUntilItFails() {
    List.of(a, b, c).forEach(node -> node.locates = null);
    router.bid("sale", BID, this::hear);
    cluster.pass(Deadlines.CALL - 100);
    assertThat(unrouted()).containsExactly("sale 6000");
    cluster.pass(200);
    assertThat(unrouted()).isEmpty();
    assertThat(watermark().getSales(0).getSale()).isEqualTo("sale");
  }

  @Test
  void aBidThatWasPutAsideKeepsItsDateAndHoldsTheWatermark() {
    Intake.Hold hold = router.intake().hold("sale");
    cluster.pass(400);
    assertThat(unrouted()).containsExactly("sale 6000");

    hold.resume(() -> router.bid("sale", BID, this::hear));
    assertThat(theRequestAt(a).getReadAt()).isEqualTo(6000);
    assertThat(unrouted()).isEmpty();
    assertThat(watermark().getShards(0).getOldest()).isEqualTo(6000);
  }

  @Test
  void aBidThatIsNeverTakenUpDelaysClosesOnlyForAWhileAndIsNoGap() {
    router.intake().hold("sale");
    cluster.pass(Deadlines.CALL + 100);
    assertThat(unrouted()).isEmpty();
    assertThat(watermark().getShardsList()).isEmpty();
    assertThat(watermark().getSalesList()).isEmpty();
  }

  private List<String> unrouted() {
    Watermark watermark = watermark();
    return Stream.concat(
            watermark.getUnroutedList().stream()
                .map(bids -> bids.getSale() + " " + bids.getOldest()),
            Stream.of("any " + watermark.getLocating()).filter(_ -> watermark.hasLocating()))
        .toList();
  }

  @Test
  void inputThatTheLaneHasPutOffHoldsTheWatermarkHoweverLongThatTakes() {
    Intake.Deferral input = router.intake().defer(null);
    cluster.pass(2 * Deadlines.CALL);
    assertThat(watermark().getLocating()).isEqualTo(6000);
    input.release();
    assertThat(watermark().hasLocating()).isFalse();
  }

  @Test
  void aHousesInputIsReportedApartButAnOlderOwnerIsToldOfItAsBefore() {
    Intake.Deferral north = putOff(new Share("north", false));
    cluster.pass(200);
    Intake.Deferral unknown = router.intake().defer(null);
    cluster.pass(200);
    assertThat(watermark().getLocating()).isEqualTo(6000);
    assertThat(watermark().getByHouse().getUnreadMap()).isEqualTo(Map.of("north", 6000L));
    assertThat(watermark().getByHouse().getAnyHouse()).isEqualTo(6200);
    unknown.release();
    assertThat(watermark().getByHouse().hasAnyHouse()).isFalse();
    assertThat(watermark().getLocating()).isEqualTo(6000);
    north.release();
    assertThat(watermark().hasLocating()).isFalse();
  }

  @Test
  void aBidFromASocketThatTheLaneLeftUnreadIsDatedWithASpan() {
    Intake.Deferral unread = router.intake().defer(null);
    cluster.pass(400);
    Intake.Deferral input = router.intake().defer(unread);
    unread.release();
    cluster.pass(200);
    assertThat(watermark().getLocating()).isEqualTo(6000);
    input.run(() -> router.bid("sale", BID, this::hear));
    Request request = theRequestAt(a);
    assertThat(request.getPerhapsFrom()).isEqualTo(6000);
    assertThat(request.getReadAt()).isEqualTo(6400);
  }

  private record Socket(long openedAt, long acceptedAt, long quietFor)
      implements Intake.Connection {}

  private record Followed(long openedAt, long acceptedAt, long quietFor, boolean isFollowed)
      implements Intake.Connection {}

  private record InLine(long openedAt, long acceptedAt, long quietFor, long queuedFrom)
      implements Intake.Connection {}

  @Test
  void socketsThatWaitInLineHoldOnlyTheirOwnHouse() {
    long first = router.intake().seenThrough();
    router
        .intake()
        .queuesWith(
            to -> {
              to.accept(new Share("north", false), first);
              to.accept(new Share("north", true), first + 50);
              to.accept(new Share("south", false), router.intake().seenThrough());
            });
    assertThat(watermark().hasLocating()).isFalse();
    cluster.pass(400);
    assertThat(watermark().getByHouse().getUnreadMap()).isEqualTo(Map.of("north", 6000L));
    assertThat(watermark().getByHouse().hasAnyHouse()).isFalse();
    assertThat(router.intake().oldest()).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource({"400, 300, 6100, 0", "600, 0, 6600, 6000"})
  void aBidThatWaitedInLineIsDatedAsAfterAStall(int wait, long quietFor, long date, long from) {
    router.intake().swapConnection(new InLine(0, 0, quietFor, router.intake().seenThrough()));
    cluster.pass(wait);
    Request request = bid();
    assertThat(request.getReadAt()).isEqualTo(date);
    assertThat(request.getPerhapsFrom()).isEqualTo(from);
  }

  /** Input that is older than the stall has waited for its own sender. */
  @ParameterizedTest
  @CsvSource({"300, 6100", "5000, 6000"})
  void aBidThatLayUnreadThroughAShortStallIsDatedWhenItCame(long quietFor, long date) {
    router.intake().readsWith(_ -> {});
    cluster.lag(400);
    router.intake().swapConnection(new Socket(0, 0, quietFor));
    Request request = bid();
    assertThat(request.getReadAt()).isEqualTo(date);
    assertThat(request.hasPerhapsFrom()).isFalse();
  }

  @Test
  void aBidThatMoreInputFollowedInAShortStallMayBeFromAllOfIt() {
    router.intake().readsWith(_ -> {});
    cluster.lag(400);
    router.intake().swapConnection(new Followed(0, 0, 0, true));
    Request request = bid();
    assertThat(request.getReadAt()).isEqualTo(6400);
    assertThat(request.getPerhapsFrom()).isEqualTo(6000 + Deadlines.SLACK);
  }

  /** An open bug. Doubt here would let any late bidder move a storm's end with a ping. */
  @Test
  @Tag("known-limit")
  void aBidThatMoreInputFollowedWhileItsLaneOnlyLaggedIsStillDatedByThat() {
    router.intake().readsWith(_ -> {});
    cluster.pass(400);
    router.intake().swapConnection(new Followed(0, 0, 0, true));
    Request request = bid();
    assertThat(request.getReadAt()).isEqualTo(6400);
    assertThat(request.hasPerhapsFrom()).isFalse();
  }

  @Test
  void aSuspendThatStopsTheLanesClockIsAStall() {
    cluster.suspendedMillis += 1200;
    Request request = bid();
    assertThat(request.getPerhapsFrom()).isBetween(4700L, 4800L);
    assertThat(request.getReadAt()).isEqualTo(7200);
    assertThat(watermark().getLocating()).isEqualTo(request.getPerhapsFrom());

    cluster.pass(200);
    assertThat(watermark().hasLocating()).isFalse();
  }

  @Test
  void aSuspendThatOnlyTheLedgersClocksShowIsOneStall() {
    b.uptime = 70_000L;
    cluster.pass(1000);
    a.uptime = 5900L;
    b.uptime = 70_900L;
    b.heartbeat();
    assertThat(watermark().getLocating()).isBetween(6950L, 7050L);
    assertThat(bid().getPerhapsFrom()).isBetween(6950L, 7050L);
    assertThat(watermark().getKeptOpenList()).isEmpty();
  }

  @Test
  void aStallIsNotOverUntilItsCrowdHasBeenAccepted() {
    List<Runnable> markers = new ArrayList<>();
    router.intake().readsWith(markers::add);
    cluster.lag(1200);
    cluster.pass(1000);
    assertThat(watermark().getLocating()).isEqualTo(6000);
    assertThat(bid().getPerhapsFrom()).isEqualTo(6000);

    router.intake().readsWith(Runnable::run);
    markers.forEach(Runnable::run);
    cluster.pass(200);
    assertThat(watermark().hasLocating()).isFalse();
  }

  @Test
  void theWatermarkWaitsForConnectionsThatAreNotAcceptedThoughThisLaneNeverStalls() {
    router.intake().readsWith(_ -> {});
    cluster.pass(200);
    assertThat(watermark().getLocating()).isEqualTo(6000);
    cluster.pass(600);
    assertThat(watermark().getLocating()).isEqualTo(6000);
    assertThat(bid().getPerhapsFrom()).isEqualTo(6000);
  }

  @Test
  void aQueueAtTheDoorHoldsTheWatermarkBackByLittleMoreThanItsLength() {
    record Marker(int dueAt, Runnable comeRound) {}
    var markers = new ArrayDeque<Marker>();
    var now = new AtomicInteger(6000);
    router.intake().acceptsWith(marker -> markers.add(new Marker(now.get() + 2000, marker)));
    long start = router.intake().reading().at() - now.get();
    while (now.get() < 20_000) {
      now.addAndGet(10);
      cluster.pass(10);
      while (!markers.isEmpty() && markers.element().dueAt() <= now.get()) {
        markers.remove().comeRound().run();
      }
      if (now.get() > 8000) {
        assertThat(start + now.get() - router.intake().oldest()).isBetween(2000L, 2500L);
      }
    }
  }

  @Test
  void slowTurnsThatEachMoveABidOneStepOnAddUpToAStall() {
    List<Runnable> markers = new ArrayList<>();
    router.intake().readsWith(markers::add);
    for (int turn = 0; turn < 3; turn++) {
      cluster.lag(400);
      assertThat(watermark().getLocating()).isEqualTo(6000);
    }
    markers.forEach(Runnable::run);
    assertThat(bid().getPerhapsFrom()).isEqualTo(6000);
  }

  @Test
  void aSecondStallDoesNotHideTheFirstButStallsDoNotAddUpForEver() {
    cluster.lag(600);
    cluster.lag(600);
    assertThat(watermark().getLocating()).isEqualTo(6000);
    for (int turn = 0; turn < 8; turn++) {
      cluster.lag(600);
    }
    assertThat(watermark().getLocating()).isGreaterThan(10_000);
  }

  @Test
  void refusalsInMoreSalesThanCanBeListedAreReportedForTheWholeShard() {
    for (int sale = 0; sale <= TurnedAway.MAX_SALES; sale++) {
      router.bid("sale" + sale, BID, this::hear);
      a.reply(theRequestAt(a), Reply.newBuilder().setStatus(Reply.Status.OVERLOADED));
    }
    assertThat(watermark().getSalesCount()).isEqualTo(TurnedAway.MAX_SALES);
    assertThat(watermark().getShards(0).getTurnedAwayAt()).isEqualTo(6000);
  }

  @Test
  void aLaneThatHasLostItsLeaseAnswersAtOnceAndStillPassesBidsOn() {
    Request before = bid();
    a.lease = GatewayHeartbeat.Lease.LOST;
    a.heartbeat();
    cluster.pass(30);
    Request after = bid();
    cluster.pass(0);
    assertThat(heard).containsExactly("NO_LEASE", "NO_LEASE");
    assertThat(watermark().getShards(0).getLeaseLost()).isTrue();
    assertThat(watermark().getShards(0).getOldest()).isEqualTo(6000);

    a.answer(before, "receipt");
    a.answer(after, "receipt");
    assertThat(heard).hasSize(2);
    assertThat(watermark().getShards(0).hasOldest()).isFalse();
    assertThat(watermark().getSalesList()).isEmpty();
  }

  @Test
  void noBidIsSentAwayOnceTheLeaseIsBack() {
    Request request = bid();
    a.lease = GatewayHeartbeat.Lease.LOST;
    a.heartbeat();
    a.lease = GatewayHeartbeat.Lease.HELD;
    a.heartbeat();
    cluster.pass(0);
    a.answer(request, "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void onlyALaterWordRestoresALease() {
    a.lease = GatewayHeartbeat.Lease.LOST;
    a.heartbeat();
    a.lease = GatewayHeartbeat.Lease.PENDING;
    a.heartbeat();
    a.lease = GatewayHeartbeat.Lease.HELD;
    a.uptime = 4999L;
    a.heartbeat();
    assertThat(router.leases().areMostLost()).isTrue();

    a.uptime = 5001L;
    a.heartbeat();
    assertThat(router.leases().areAllHeld()).isTrue();
    assertThat(router.leases().isAnyLost()).isFalse();
  }

  @Test
  void aLeaseThatMayHaveExpiredIsLostIfTheOwnerDoesNotHearTheLane() {
    a.lease = GatewayHeartbeat.Lease.HELD;
    a.heartbeat();
    a.lease = GatewayHeartbeat.Lease.PENDING;
    a.heartbeat();
    assertThat(router.leases().areAllHeld()).isTrue();

    cluster.pass(Deadlines.SILENCE);
    a.heartbeat();
    bid();
    cluster.pass(0);
    assertThat(router.holdsLease("sale")).isFalse();
    assertThat(heard).isEmpty();

    a.deaf = true;
    cluster.pass(Deadlines.QUIET_NODE + Deadlines.GATEWAY_HEARTBEAT);
    router.bid("sale", BID, this::hear);
    cluster.pass(0);
    assertThat(heard).containsExactly("NO_LEASE", "NO_LEASE");
  }

  @Test
  void otherCommandsHoldNothing() {
    router.command("sale", BID, this::hear);
    assertThat(theRequestAt(a).hasReadAt()).isFalse();
    assertThat(watermark().getShardsList()).isEmpty();
  }

  private Request bid() {
    router.bid("sale", BID, this::hear);
    return theRequestAt(a);
  }

  private Watermark watermark() {
    a.heartbeat();
    return a.inbox.stream().filter(Message::hasWatermark).toList().getLast().getWatermark();
  }
}
