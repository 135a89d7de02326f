package gavel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.disk.Database.Space;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each house has one sale, under its own name. That of "big" holds over 50 kB. */
class DiskSharesTest {
  private static final Space FILLING = new Space(100_000, 250_000);
  private static final Space NEARLY_FULL = new Space(10_000, 1_000_000);

  private CalmSale calm = new CalmSale(1, 3, false);

  @BeforeEach
  void storeLongLots() {
    calm.bidding = false;
    assertThat(refusal(sale("big"))).isEmpty();
    for (int lot = 0; lot < 10; lot++) {
      assertThat(refusal(lot("big", lot))).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aHouseThatHasMoreThanAnyReplicaHasLeftAddsNothingUntilThereIsRoom(int machine) {
    Command.Builder answered = lot("big", 10);
    assertThat(refusal(answered)).isEmpty();
    report(machine, FILLING);
    assertThat(namedInStatus(machine)).containsExactly("big");

    Command.Builder more = lot("big", 11);
    assertThat(refusal(more)).isEqualTo("too_large");
    assertThat(refusal(sale("big").setSale("another"))).isEqualTo("too_large");
    assertThat(List.of(answered, bid("big"), sale("small"), lot("small", 0), bid("small")))
        .allSatisfy(command -> assertThat(refusal(command)).isEmpty());

    report(machine, new Space(100_000, 200_000));
    assertThat(namedInStatus(machine)).isEmpty();
    assertThat(refusal(more)).isEmpty();
  }

  @Test
  void bidsCountTowardAHousesShare() {
    assertThat(List.of(sale("small"), lot("small", 0)))
        .allSatisfy(command -> assertThat(refusal(command)).isEmpty());
    for (int bid = 0; bid < 400; bid++) {
      refusal(bid("small"));
    }
    report(0, FILLING);
    assertThat(refusal(lot("small", 1))).isEqualTo("too_large");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneFullDiskStopsNoBid(int machine) {
    report(machine, new Space(1, 1_000_000));
    assertThat(refusal(bid("big"))).isEmpty();
    assertThat(refusal(bid("big"))).isEqualTo("already_leading");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aHouseThatItselfFillsOneSmallDiskIsPausedBeforeThatLedgerStops(int machine) {
    assertThat(refusal(sale("small"))).isEmpty();
    report(machine, new Space(10_000, 150_000));

    assertThat(refusal(bid("big"))).isEqualTo("paused");
    assertThat(refusal(bid("big"))).isEqualTo("too_large");
    assertThat(List.of(lot("small", 0), bid("small")))
        .allSatisfy(command -> assertThat(refusal(command)).isEmpty());
  }

  @Test
  void aHouseThatIsAloneGoesOnWithTheQuorum() {
    calm = new CalmSale(1, 3, false);
    calm.bidding = false;
    assertThat(refusal(sale(Messages.HOUSE))).isEmpty();
    for (int lot = 0; lot < 10; lot++) {
      assertThat(refusal(lot(Messages.HOUSE, lot))).isEmpty();
    }
    report(0, new Space(10_000, 150_000));

    assertThat(refusal(bid(Messages.HOUSE))).isEmpty();
    assertThat(refusal(bid(Messages.HOUSE))).isEqualTo("already_leading");
  }

  @Test
  void aDiskThatOtherThingsFillPausesNoHouseForAnother() {
    assertThat(refusal(sale("small"))).isEmpty();
    report(0, NEARLY_FULL);
    assertThat(refusal(bid("big"))).isEmpty();
    assertThat(refusal(bid("big"))).isEqualTo("already_leading");
  }

  @Test
  void aHouseThatHasNearlyFilledMostDisksIsPausedAndLosesNoLot() {
    Command.Builder ending = lot("big", 10);
    ending.getPutLotBuilder().setEndsAt(calm.world.time() + 10_000);
    Command.Builder answered = bid("big");
    assertThat(List.of(ending, answered, sale("small"), lot("small", 0)))
        .allSatisfy(command -> assertThat(refusal(command)).isEmpty());
    report(0, NEARLY_FULL);
    report(1, NEARLY_FULL);

    assertThat(refusal(bid("big"))).isEqualTo("paused");
    Command.Builder later = bid("big");
    later.getBidBuilder().setLot("10");
    Command.Builder resume = from("big", Actor.Role.CLERK);
    resume.getResumeBuilder();
    assertThat(List.of(later, resume))
        .allSatisfy(command -> assertThat(refusal(command)).isEqualTo("too_large"));
    assertThat(List.of(answered, bid("small")))
        .allSatisfy(command -> assertThat(refusal(command)).isEmpty());

    calm.world.run(20_000);
    report(0, new Space(900_000, 1_000_000));
    assertThat(List.of(resume, later))
        .allSatisfy(command -> assertThat(refusal(command)).isEmpty());
  }

  @Test
  void aNodeThatStaysDownHasNoRoomButOneThatRestartsPausesNoSale() {
    calm.cluster.machines.get(1).stop(true);
    report(0, NEARLY_FULL);
    calm.world.run(5_000);
    assertThat(refusal(bid("big"))).isEmpty();
    assertThat(refusal(bid("big"))).isEqualTo("already_leading");

    calm.world.run(30_000);
    assertThat(refusal(bid("big"))).isEqualTo("paused");
    assertThat(refusal(bid("big"))).isEqualTo("too_large");
  }

  private List<String> namedInStatus(int machine) {
    var running = requireNonNull(calm.cluster.machines.get(machine).running());
    return running.node().agent().status().getHousesOverShareList();
  }

  private void report(int machine, Space space) {
    calm.cluster.machines.get(machine).disk.space = space;
    calm.world.run(2_000);
  }

  private Command.Builder from(String house, Actor.Role role) {
    return Command.newBuilder()
        .setActor(Actor.newBuilder().setHouse(house).setSubject("sam").setRole(role))
        .setSale(house)
        .setKey(calm.clients.newKey());
  }

  private Command.Builder sale(String house) {
    return from(house, Actor.Role.ADMIN).setPutSale(PlainSale.terms(house, false));
  }

  private Command.Builder lot(String house, int number) {
    return from(house, Actor.Role.ADMIN)
        .setPutLot(
            LotSpec.newBuilder()
                .setLot(String.valueOf(number))
                .setTitle("Vase")
                .setDescription("x".repeat(5_000))
                .setOpening(100)
                .setEndsAt(calm.world.time() + 3_600_000));
  }

  private Command.Builder bid(String house) {
    Command.Builder bid = from(house, Actor.Role.BIDDER);
    bid.getBidBuilder().setLot("0").setAmount(100);
    return bid;
  }

  private String refusal(Command.Builder command) {
    List<Result> answers = new ArrayList<>();
    calm.clients.insist(command.build(), answers::add);
    assertThat(calm.world.poll(() -> !answers.isEmpty(), 10_000)).isTrue();
    return answers.getFirst().getRefusal().getCode();
  }
}
