package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.Database.Space;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.Revocation;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bars of the house "big" take over 500 kB of each disk. */
class DirectorySharesTest {
  private static final Space FILLING = new Space(900_000, 2_000_000);
  private static final int BARS = 50;

  private final CalmSale calm = new CalmSale(1, 3, false);
  private final Operator operator = new Operator(calm.cluster.network, Scenario.calm(3).ledgers());

  @BeforeEach
  void barMany() {
    calm.bidding = false;
    for (int n = 0; n < BARS; n++) {
      assertThat(bar("big", n)).matches(Answer::hasHouse);
    }
    assertThat(bar("small", 0)).matches(Answer::hasHouse);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aHouseWhoseBarsAreFillingAnyDiskAddsNoneUntilThereIsRoom(int machine) {
    report(machine, FILLING);
    assertThat(bar("big", BARS).getDetail()).isEqualTo("too_large");
    assertThat(place("big").hasFacts()).isFalse();
    assertThat(List.of(bar("big", 0), bar("small", 1))).allMatch(Answer::hasHouse);
    assertThat(place("small")).matches(Answer::hasFacts);

    report(machine, new Space(900_000, 1_000_000));
    assertThat(bar("big", BARS)).matches(Answer::hasHouse);
    assertThat(place("big")).matches(Answer::hasFacts);
  }

  @Test
  void newSalesAloneUseUpAHousesShare() {
    report(0, new Space(100_000, 2_000_000));
    int placed = 0;
    while (placed < 1_000 && place("flood", "sale-" + placed).hasFacts()) {
      placed++;
      calm.world.run(100);
    }

    assertThat(placed).isBetween(50, 100);
    assertThat(place("small")).matches(Answer::hasFacts);
  }

  @Test
  void aRestartGivesNoNewShare() {
    calm.cluster.machines.getLast().stop(true);
    calm.cluster.machines.getLast().start();
    report(2, FILLING);
    assertThat(bar("big", BARS).getDetail()).isEqualTo("too_large");
  }

  @Test
  void aDiskThatIsFullOfOtherThingsStopsNoBar() {
    report(0, new Space(1, 1_000_000_000));
    assertThat(bar("big", BARS)).matches(Answer::hasHouse);
  }

  @Test
  void aFullDiskStopsNoRevocationOfAThief() {
    report(0, new Space(1, 10_000));
    var asked = Revocation.newBuilder().setHouse("big").setBy("sam");
    assertThat(ask(Ask.newBuilder().setRevoke(asked.setKey("one").setName("thief"))))
        .matches(Answer::hasRevocation);
    assertThat(ask(Ask.newBuilder().setRevoke(asked.setKey("all").clearName().setEveryone(true))))
        .matches(Answer::hasRevocation);
  }

  @Test
  void aNewSaleBeyondTheShareIsToldSo() {
    report(0, FILLING);
    List<Outcome<ByteString>> heard = new ArrayList<>();

    calm.cluster
        .gateways
        .getFirst()
        .<ByteString>request(
            (router, done) -> router.create("new", "big", ByteString.EMPTY, done), heard::add);
    calm.world.run(5_000);

    assertThat(heard).containsExactly(new Outcome.Failed<>(Failure.NO_ROOM));
  }

  @Test
  void aHouseBeyondItsShareCanLiftEachBarOnce() {
    report(0, FILLING);
    assertThat(lift("b0", "first")).matches(Answer::hasHouse);
    assertThat(List.of(lift("b0", "again"), lift("stranger", "never barred")))
        .allMatch(it -> it.getDetail().equals("too_large"));
  }

  private Answer lift(String bidder, String key) {
    var lift = HouseChange.newBuilder().setHouse("big").setBy("sam").setKey(key);
    lift.getBidderBuilder().setBidder(bidder).setStatus(HouseBidder.Status.NONE);
    return ask(Ask.newBuilder().setChangeHouse(lift));
  }

  private void report(int machine, Space space) {
    calm.cluster.machines.get(machine).disk.space = space;
    calm.world.run(5_000);
  }

  private Answer bar(String house, int bidder) {
    var change = HouseChange.newBuilder().setHouse(house).setBy("sam").setKey("k" + bidder);
    change.getBidderBuilder().setBidder("b" + bidder).setStatus(HouseBidder.Status.BARRED);
    return ask(Ask.newBuilder().setChangeHouse(change.setReason("x".repeat(1_000))));
  }

  private Answer place(String house) {
    return place(house, house);
  }

  private Answer place(String house, String id) {
    var sale = FindSale.newBuilder().setSale(id).setHouse(house).setPlace(true);
    return ask(Ask.newBuilder().setFindSale(sale));
  }

  private Answer ask(Ask.Builder ask) {
    List<Answer> answers = new ArrayList<>();
    operator.ask(calm.cluster.machines.getFirst().name, ask, answers::add);
    assertThat(calm.world.poll(() -> !answers.isEmpty(), 10_000)).isTrue();
    return answers.getFirst();
  }
}
