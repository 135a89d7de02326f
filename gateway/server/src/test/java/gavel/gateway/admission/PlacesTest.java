package gavel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Problem;
import gavel.routing.Share;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacesTest {
  private static final int LIMIT = 100;
  private static final Client CROWD = new Client.Network(1);
  private static final Client ANN = new Client.Person("h", "ann", false);

  private final Places places = new Places(LIMIT);
  private final List<Client> closed = new ArrayList<>();

  /** How many of so many new connections get a place. */
  private int connect(Client client, int times) {
    int held = 0;
    for (int i = 0; i < times; i++) {
      Places.Place place = places.enter(client, () -> closed.add(client));
      place.claim(client);
      held += place.isHeld() ? 1 : 0;
    }
    return held;
  }

  @Test
  void oneAddressGivesWayUntilAnotherHasAsMany() {
    assertThat(connect(CROWD, 2 * LIMIT)).isEqualTo(LIMIT);
    assertThat(connect(new Client.Network(2), LIMIT)).isEqualTo(LIMIT / 2);
    assertThat(connect(CROWD, LIMIT)).isZero();
    assertThat(closed).hasSize(LIMIT / 2).containsOnly(CROWD);
  }

  @Test
  void strangersFromManyAddressesGiveWayToAPersonsFirstPlacesOnly() {
    for (int address = 0; address < LIMIT; address++) {
      connect(new Client.Network(address), 1);
    }
    assertThat(connect(new Client.Network(LIMIT), 1)).isZero();
    assertThat(connect(ANN, LIMIT)).isEqualTo(Places.ASSURED);
  }

  @Test
  void aStreamSignsInOnlyWithinItsBiddersLimitButMayAlwaysRenew() {
    var roomy = new Places(1_000);
    var tokens = new Tokens(List.of("a secret of more than thirty-two bytes"));
    Caller ann = tokens.verify(tokens.issue("h", "ann", Role.BIDDER, Duration.ofHours(1)));
    Places.Place first = roomy.enter(ANN, () -> {});
    first.signedIn(ann);
    for (int n = 1; n < Places.MOST_A_BIDDER; n++) {
      roomy.enter(ANN, () -> {}).signedIn(ann);
    }
    assertThatThrownBy(() -> roomy.enter(ANN, () -> {}).signedIn(ann)).isInstanceOf(Problem.class);
    assertThatCode(() -> first.signedIn(ann)).doesNotThrowAnyException();
  }

  @Test
  void oneTokenCannotKeepOthersOut() {
    connect(ANN, LIMIT);
    assertThat(connect(CROWD, 1)).isOne();
    assertThat(connect(new Client.Person("h", "clerk", true), 1)).isOne();
  }

  /** Returns how many places so many new accounts get. */
  private int signUp(String house, int accounts, int connectionsEach) {
    return IntStream.range(0, accounts)
        .map(n -> connect(new Client.Person(house, "made-up " + n, false), connectionsEach))
        .sum();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Places.ASSURED})
  void oneHousesAccountsGiveWayUntilAnotherHasAsMany(int connectionsEach) {
    signUp("h", LIMIT, connectionsEach);
    closed.clear();
    assertThat(signUp("other", LIMIT, 1)).isEqualTo(LIMIT / 2);
    signUp("h", 2 * LIMIT, connectionsEach);
    assertThat(closed).allMatch(it -> it instanceof Client.Person who && who.house().equals("h"));
  }

  @Test
  void theyGiveWayToTheirOwnStaffAndToThoseWhoHaveHadReceiptsButOustNeither() {
    Places.Place earlier = places.enter(ANN, () -> closed.add(ANN));
    earlier.hadReceipt();
    assertThat(earlier.binding.share()).isEqualTo(new Share("h", true));
    earlier.leave();
    signUp("h", LIMIT, 1);
    Client clerk = new Client.Person("h", "clerk", true);
    assertThat(connect(ANN, 2) + connect(clerk, 5)).isEqualTo(7);
    signUp("h", 2 * LIMIT, 1);
    signUp("other", LIMIT, 1);
    assertThat(closed).doesNotContain(ANN, clerk);
  }

  @Test
  void accountsThatHoldMoreThanAPageGiveWayToANewcomerOfTheirOwnHouse() {
    for (int account = 0; account <= LIMIT / Places.ASSURED; account++) {
      connect(new Client.Person("h", "made-up " + account, false), Places.ASSURED);
    }
    assertThat(connect(ANN, 2)).isEqualTo(2);
  }

  @Test
  void thoseWhoHaveSignedInAreNeverOusted() {
    for (int n = 0; n < LIMIT; n++) {
      places
          .enter(CROWD, () -> closed.add(CROWD))
          .countAgainst(new Client.Person("h", "b" + n / 2, false));
    }
    assertThat(connect(ANN, 1) + connect(new Client.Network(2), 1)).isZero();
    assertThat(closed).isEmpty();
  }

  private List<Places.Place> fillWithPeople() {
    List<Places.Place> held = new ArrayList<>();
    for (int n = 0; n < LIMIT; n++) {
      Client person = new Client.Person("h", "b" + n, false);
      held.add(places.enter(person, () -> closed.add(person)));
    }
    return held;
  }

  /** Those of so many streams that are let in as guests. */
  private List<Places.Place> guests(int count) {
    return Stream.generate(() -> places.enter(CROWD, () -> closed.add(CROWD)))
        .limit(count)
        .filter(place -> place.becomeGuest(CROWD))
        .toList();
  }

  @Test
  void onlyAsManyOfTheAbsentAreClosedAsThereAreNewcomers() {
    List<Places.Place> held = fillWithPeople();
    List<Places.Place> guests = guests(10);
    places.beginRollCall();
    held.forEach(Places.Place::asked);
    held.subList(0, LIMIT / 2).forEach(Places.Place::heard);
    assertThat(connect(ANN, 1)).as("before the time to answer is up").isZero();
    places.endRollCall();
    assertThat(guests).hasSize(10).allMatch(Places.Place::isHeld);
    assertThat(held.subList(0, LIMIT / 2)).allMatch(Places.Place::isHeld);
    assertThat(closed).hasSize(10);
    assertThat(connect(ANN, 1)).isOne();
    held.forEach(Places.Place::heard);
    assertThat(connect(CROWD, 1)).as("after late answers").isZero();
  }

  @Test
  void aGuestWhoCameDuringARollCallWaitsForTheNext() {
    fillWithPeople();
    places.beginRollCall();
    guests(1);
    places.endRollCall();
    assertThat(closed).isEmpty();
    places.beginRollCall();
    places.endRollCall();
    assertThat(closed).containsExactly(CROWD);
  }

  @Test
  void aGatewayThatProvesFullTakesFewGuestsUntilNobodyAsks() {
    fillWithPeople();
    assertThat(guests(2 * LIMIT)).hasSize(LIMIT);
    places.beginRollCall();
    places.endRollCall();
    assertThat(guests(LIMIT)).hasSize(8);
    places.noLongerFull();
    assertThat(guests(LIMIT)).hasSize(LIMIT - 8);
  }

  @Test
  void theDefaultLeavesFilesForLinksAndFitsTheMemory() {
    assertThat(new Capacity(20_000, 2L << 30).places()).isEqualTo(19_000);
    assertThat(new Capacity(20_000, 2L << 30).sockets(19_000)).isEqualTo(19_500);
    assertThat(new Capacity(1 << 20, 2L << 30).sockets(65_536)).isEqualTo(131_072);
    assertThat(new Capacity(1024, 2L << 30).places()).isEqualTo(768);
    assertThat(new Capacity(1 << 20, 2L << 30).places()).isEqualTo(65_536);
  }

  @Test
  void aPlaceIsFreedOnceThoughItsConnectionWasOusted() {
    Places.Place oldest = places.enter(CROWD, () -> {});
    connect(CROWD, LIMIT - 1);
    connect(ANN, 1);
    oldest.claim(ANN);
    oldest.leave();
    assertThat(oldest.isHeld()).isFalse();
    assertThat(connect(CROWD, 1)).isZero();
  }

  @Test
  void oneHousesAccountsLeaveOthersRoomForTheirBuffers() {
    var memory = new ClientMemory(8 << 20);
    var room = new Places(1_000);
    memory.charge(6 << 20);
    List<ClientMemory.Buffers> flood = new ArrayList<>();
    Places.Place place;
    do {
      place = room.enter(new Client.Person("h", "made-up " + flood.size(), false), () -> {});
      flood.add(memory.new Buffers());
    } while (flood.getLast().resize(40 << 10, place));

    Places.Place others = room.enter(new Client.Person("other", "ann", false), () -> {});
    assertThat(memory.new Buffers().resize(40 << 10, others)).isTrue();
    flood.forEach(ClientMemory.Buffers::release);
    assertThat(memory.new Buffers().resize(40 << 10, place)).isTrue();
  }
}
