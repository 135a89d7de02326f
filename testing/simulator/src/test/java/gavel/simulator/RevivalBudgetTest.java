package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.PackIds;
import gavel.protocol.auction.Command;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The cold past is larger than a ledger's disk, and each test asks for all of it. */
class RevivalBudgetTest {
  private static final int SALES = 24;
  private static final long DISK_BYTES = 4_000_000;

  private final LongPast past = new LongPast(1, SALES, true, 6000);

  @BeforeEach
  void letThePastGoCold() {
    assertThat((long) SALES * LongPast.LOTS * LongPast.LOT_BYTES).isGreaterThan(DISK_BYTES);
    past.awaitCold();
    past.limitDisks(DISK_BYTES);
  }

  @AfterEach
  void noDiskCameNearToFilling() {
    assertThat(past.mostBytes).isLessThan(DISK_BYTES * 3 / 4);
    past.site.bid();
  }

  @Test
  void anErasureTakesAFewSalesAtATime() {
    past.eraseDealer();
    past.awaitErasure();
    assertThat(past.sales).allSatisfy(sale -> assertThat(past.dealersName(sale)).isEmpty());
  }

  @Test
  void aResendTakesAFewSalesAtATime() {
    past.site.cluster.receiver.repeated.clear();
    past.sales.forEach(past::resend);
    past.awaitSettled();
    assertThat(past.site.cluster.receiver.repeated).hasSize(SALES * (LongPast.LOTS + 1));
  }

  @Test
  void lateBidsUseUpOnlyTheBiddersShare() {
    var outcomes = past.sales.stream().map(past::bidLate).toList();
    assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Done.class);
    assertThat(outcomes.getLast()).isInstanceOf(Outcome.Failed.class);
    long asked = past.world.time();
    past.adjust(past.sales.getLast(), "3");
    assertThat(past.world.time() - asked).isLessThan(2000);
  }

  @Test
  void commandsThatWaitForASaleAreBoundedInBytes() {
    past.machines.forEach(it -> Objects.requireNonNull(it.store).health = SimStore.Health.DOWN);
    List<Outcome<ByteString>> answers = new ArrayList<>();
    for (int n = 0; n < 10_000; n++) {
      var adjust =
          Command.newBuilder().setSale(past.sales.getLast()).setKey(past.site.clients.newKey());
      adjust.setActor(Messages.STAFF.toBuilder().setReason("語".repeat(1_000)));
      adjust.getAdjustBuilder().setLot("3").setBidder("dealer").setHammer(5);
      past.site.clients.attempt(adjust.build(), answers::add);
    }
    past.world.run(1_500);

    assertThat(answers).as("those that are not kept waiting").hasSizeBetween(1_500, 2_500);
    past.world.run(3_000);
    past.machines.forEach(it -> Objects.requireNonNull(it.store).health = SimStore.Health.UP);
    past.world.run(5_000);
    past.adjust(past.sales.getLast(), "3");
  }

  @Test
  void oneFullDiskStopsNoAdjustment() {
    past.filledByOthers.add(past.machines.getLast());
    past.world.run(2000);
    long asked = past.world.time();
    past.adjust(past.sales.getLast(), "3");
    assertThat(past.world.time() - asked).isLessThan(2000);
  }

  @Test
  @Tag("known-limit")
  void anErasureWaitsUntilAFullDiskHasRoom() {
    past.filledByOthers.add(past.machines.getLast());
    past.world.run(2000);
    past.eraseDealer();
    past.world.run(30_000);
    assertThat(past.dealersName(past.sales.getLast())).isNotEmpty();
    past.filledByOthers.clear();
    past.awaitErasure();
  }

  @Test
  void aBookedAdjustmentRevivesNothing() {
    List<Long> made = lastPacks();
    past.sales.forEach(past::giveBookings);
    past.world.run(15_000);
    assertThat(lastPacks()).isEqualTo(made);
  }

  private List<Long> lastPacks() {
    return past.shards().stream()
        .map(
            shard ->
                Cluster.contents(past.machines.getFirst(), shard).stream()
                    .filter(key -> key.size() == 25 && key.byteAt(0) == '}')
                    .mapToLong(key -> PackIds.number(key.substring(1)))
                    .max()
                    .orElseThrow())
        .toList();
  }
}
