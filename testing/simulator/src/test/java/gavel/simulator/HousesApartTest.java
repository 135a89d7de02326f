package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gateway 1 puts input off. Another house's lot, in the same shard, ends 0.3 s after this one's.
 */
class HousesApartTest extends ClosingLot {
  private static final long LATER = 300;
  private static final String OTHER_HOUSE = "south";

  private final Gateway gateway = cluster.gateways.get(1);
  private Lot other = LOT;

  HousesApartTest() {
    super(Scenario.calm(3));
  }

  @BeforeEach
  void openALotInEach() {
    open(0);
    other = new Lot(anotherSaleInTheShard(OTHER_HOUSE), "1");
    var lot = Command.newBuilder();
    lot.getPutLotBuilder().setLot("1").setTitle("Jug").setOpening(100).setEndsAt(end + LATER);
    clients.insist(
        fromStaffOf(OTHER_HOUSE, other.sale(), lot), _ -> cluster.gateways.getFirst().watch(other));
    world.run(100);
  }

  @Test
  void aHousesBacklogDelaysOnlyItsOwnCloses() {
    List<Result> answers = bidInABacklog(Messages.HOUSE, -200, 1500);

    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
    assertThat(othersLateness()).isBetween(0L, 50L);
  }

  @Test
  void inputOfNoKnownHouseDelaysEveryClose() {
    putOff(gateway, OTHER_HOUSE, -400, 100, _ -> {});
    List<Result> answers = bidInABacklog("", -200, 1500);

    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
    assertThat(othersLateness()).isGreaterThan(1500 - LATER);
  }

  /** The other house's end becomes final while the owner's timers do not yet show the new lot. */
  @Test
  void aBacklogHoldsAnEndThatHasYetToBeApplied() {
    var lot = Command.newBuilder();
    lot.getPutLotBuilder().setLot("2").setTitle("Jug").setOpening(100).setEndsAt(end + 5300);
    clients.insist(fromStaffOf(OTHER_HOUSE, other.sale(), lot), _ -> {});
    for (Machine follower : cluster.machines) {
      at(4000, () -> cluster.network.slow(follower.name, owner().name, 250));
    }
    save(5120, "2", 5280);
    List<Result> answers = bidInABacklog(Messages.HOUSE, "2", 5130, 6500);

    lotAt(15_000);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aBidInABacklogCountsWhateverElseWaitsOrFails(int seed) {
    var random = new Random(seed);
    cluster.gateways.add(cluster.newGateway("gateway-3"));
    for (int i = 0; i < 4; i++) {
      long from = random.nextLong(-1000, 500);
      String house = List.of(Messages.HOUSE, OTHER_HOUSE, "").get(random.nextInt(3));
      putOff(cluster.gateways.get(i % 2), house, from, from + random.nextLong(400), _ -> {});
    }
    SimProcess owner = Objects.requireNonNull(owner().running()).process();
    at(
        random.nextLong(-300, 900),
        switch (seed % 3) {
          case 0 -> () -> owner.kill(false);
          case 1 -> () -> cluster.gateways.remove(2).process.kill(false);
          default -> () -> gateway.tell(router -> router.turnedAway(other.sale()));
        });
    List<Result> answers =
        bidInABacklog(Messages.HOUSE, random.nextLong(-600, -110), random.nextLong(400, 1500));

    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  @Test
  void refusalsInASaleWhoseEndsAreFarOffCostNoLease() {
    save(-11_000, LOT.id(), 600_000);
    gateway.tell(router -> router.onLeaseLost(() -> leaseLostAt = world.time()));
    for (long time = -10_000; time < 0; time += 50) {
      at(time, () -> gateway.tell(router -> router.turnedAway(LOT.sale())));
    }

    lotAt(2000);
    assertThat(leaseLostAt).isEqualTo(Long.MAX_VALUE);
    assertThat(othersLateness()).isBetween(0L, 50L);
  }

  private void save(long when, String lot, long endsAt) {
    var save = Command.newBuilder();
    save.getPutLotBuilder().setLot(lot).setTitle("Vase").setOpening(100).setEndsAt(end + endsAt);
    ByteString bytes = clients.fromStaff(LOT.sale(), save).toByteString();
    at(when, () -> cluster.gateways.getFirst().tell(r -> r.command(LOT.sale(), bytes, _ -> {})));
  }

  private List<Result> bidInABacklog(String house, long from, long until) {
    return bidInABacklog(house, LOT.id(), from, until);
  }

  private List<Result> bidInABacklog(String house, String lot, long from, long until) {
    List<Result> answers = new ArrayList<>();
    ByteString bid = command(lot, 100).toByteString();
    putOff(
        gateway,
        house,
        from,
        until,
        router ->
            Clients.bid(
                router,
                bid,
                outcome -> {
                  if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)
                      && Clients.isAnswer(bytes)) {
                    answers.add(Messages.parse(Result.parser(), bytes));
                  } else {
                    world.after(1000, () -> send(bid, 0, answers));
                  }
                }));
    return answers;
  }

  private long othersLateness() {
    return evidence.firstSeenClosed(other) - end - LATER;
  }
}
