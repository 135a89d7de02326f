package gavel.simulator;

import static gavel.simulator.PastSite.LOTS;
import static gavel.simulator.PastSite.PAST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.ledger.disk.ShardPacks;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.ArchiveStatus;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Drain;
import gavel.protocol.directory.Pairs;
import gavel.protocol.directory.ReplicaStatus;
import gavel.routing.Outcome;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A finished sale is packed, beside one that runs, while disks and the store fail. */
class PastSalesTest {
  @Test
  void anEmptyReplicaVotesBeforeItHasThePastAndThenCopiesIt() {
    PastSite site = new PastSite(1, 3).retired();
    site.sale.store.health = SimStore.Health.DOWN;
    Machine lost = site.machines.getFirst();
    site.cluster.network.losesPacks = true;
    site.sale.empty(lost);
    site.sale.await(
        () -> site.replicaOn(lost).filter(it -> it.getProven() && it.getLacksPacks()).isPresent());
    assertThat(site.packsOn(lost)).isZero();
    var agent = Objects.requireNonNull(lost.running()).node().agent();
    site.sale.await(agent::isVoting);
    assertThat(agent.ready()).as("ready with no packs").isFalse();

    site.cluster.network.losesPacks = false;
    site.sale.await(() -> site.cluster.unrest() == null && agent.ready());
    site.cluster.requireEqualReplicas();
    assertThat(site.read()).isEqualTo(site.before);
  }

  @Test
  void anOwnerThatLacksThePastFetchesWhatIsAskedForAndLeavesSnapshotsToAnother()
      throws IOException {
    PastSite site = new PastSite(4, 3).retired();
    Set<String> parts = packParts(site.sale.store);
    site.sale.store.damaged.addAll(parts);
    site.cluster.network.losesPacks = true;
    Machine lost = site.machines.getFirst();
    site.sale.empty(lost);
    site.sale.await(() -> site.replicaOn(lost).filter(ReplicaStatus::getProven).isPresent());
    while (!site.owner().equals(lost)) {
      Machine owner = site.owner();
      owner.stop(true);
      site.world.run(2000);
      owner.start();
      site.world.run(2000);
    }
    assertThat(site.read()).isEqualTo(site.before);
    assertThat(site.replicaOn(lost).orElseThrow().getLacksPacks()).isTrue();

    site.renew();
    site.sale.await(() -> !site.owner().equals(lost));
    site.sale.await(() -> site.sale.owners().stream().allMatch(ArchiveStatus::getRestorable));
    ArchiveAudit.of(site.sale.store).requireCloses(site.cluster.receiver.export());
  }

  @Test
  void aDrainedNodeKeepsItsPacksUntilItsSuccessorHasThem() throws IOException {
    PastSite site = new PastSite(2, 4).retired();
    Machine leaver = site.holders().getFirst();
    site.sale.store.damaged.addAll(packParts(site.sale.store));
    site.cluster.network.losesPacks = true;
    var drain = Ask.newBuilder().setDrain(Drain.newBuilder().setNode(leaver.name));
    site.sale.operator.ask(leaver.name, drain, _ -> {});
    site.world.run(20_000);
    assertThat(site.holders()).hasSize(3).contains(leaver);

    site.cluster.network.losesPacks = false;
    site.sale.await(() -> site.packsOn(leaver) == 0);
    assertThat(site.holders()).hasSize(3);
    assertThat(site.read()).isEqualTo(site.before);
  }

  @Test
  void aRestoreTakesBidsFirstAndSaysThatThePastIsOnItsWay() throws IOException {
    PastSite site = new PastSite(3, 3).retired();
    site.forgetTheLog();
    Set<String> parts = packParts(site.sale.store);
    site.sale.store.damaged.addAll(parts);
    assertThatThrownBy(() -> ArchiveAudit.of(site.sale.store)).hasMessageContaining("past sales");
    site.sale.loseEverythingAndRestore();
    site.sale.resume();
    site.sale.bid();
    site.sale.settleOne();
    ByteString query = Messages.query(Query.Kind.LOT, new Lot(PAST, "7")).build().toByteString();
    Gateway gateway = site.cluster.gateways.getFirst();
    Outcome<ByteString> read =
        site.sale.answer(
            done -> gateway.request((router, it) -> router.query(PAST, query, it), done));
    assertThat(read).isEqualTo(new Outcome.Done<>(AuctionMachine.PACK_MISSING));

    site.sale.store.damaged.clear();
    site.world.run(30_000);
    site.sale.await(() -> site.cluster.unrest() == null);
    site.requireSameHistory();

    // The restored cluster's own folder must come to be enough.
    site.world.run(3000);
    site.sale.store.damaged.addAll(parts);
    site.sale.awaitArchived();
    assertThat(ArchiveAudit.of(site.sale.store).otherFolders).isEmpty();
    site.sale.loseEverythingAndRestore();
    site.sale.await(() -> site.cluster.unrest() == null);
    site.requireSameHistory();
    site.adjustAndAwaitBooking();
  }

  /** It may be news, such as an adjustment, and the vouch would end the hold without it. */
  @Test
  void aBookingIsNotTakenWhileItsSalesPacksAreMissing() throws IOException {
    PastSite site = new PastSite(3, 3).retired();
    site.renew();
    site.sale.awaitArchived();
    site.sale.store.damaged.addAll(packParts(site.sale.store));
    site.sale.loseEverythingAndRestore();
    site.world.run(5000);
    Answer early = site.giveBookings();
    assertThat(early.getStatus()).as("%s", early).isEqualTo(Answer.Status.UNAVAILABLE);
    assertThat(early.getDetail()).contains("has yet to copy the past sale past");

    site.sale.store.damaged.clear();
    site.world.run(30_000);
    site.sale.await(() -> site.cluster.unrest() == null);
    Answer late = site.giveBookings();
    assertThat(late.getStatus()).isEqualTo(Answer.Status.OK);
    assertThat(late.getRemarksList()).isEmpty();
  }

  private static Set<String> packParts(SimStore store) throws IOException {
    Set<String> names = new HashSet<>();
    for (var object : store.objects.entrySet()) {
      if (object.getKey().contains("/snapshots/")
          && Pairs.parseFrom(object.getValue()).getKeysList().stream()
              .anyMatch(key -> ShardPacks.isPack(key.toByteArray()))) {
        names.add(object.getKey());
      }
    }
    return names;
  }

  /** Faults fall at random moments of retiring, copying and reviving. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void noFaultAtAnyStepLosesAnything(int seed) {
    PastSite site = new PastSite(seed, 3);
    World world = site.world;
    site.sale.await(() -> !site.holders().isEmpty());
    for (int round = 0; round < 6; round++) {
      world.run(world.between(0, 300));
      Machine machine = world.pick(site.machines);
      site.sale.store.health = world.pick(List.of(SimStore.Health.values()));
      var register = BidderSpec.newBuilder().setBidder("b" + round);
      site.sale.clients.staff(
          PAST, Command.newBuilder().setPutBidder(register), Staff::requireAccepted);
      world.run(world.between(0, 60));
      if (world.chance(0.5)) {
        site.sale.empty(machine);
      } else {
        machine.stop(world.chance(0.5));
        machine.start();
      }
      site.sale.await(site.sale.clients::isIdle);
      assertThat(site.read()).isEqualTo(site.before);
      site.sale.await(() -> site.cluster.isWhole() && !site.holders().isEmpty());
    }
    site.sale.store.health = SimStore.Health.UP;
    site.adjustAndAwaitBooking();
    site.requireWholeAndEqual();
    assertThat(site.cluster.receiver.bookings()).isEqualTo(LOTS);
  }
}
