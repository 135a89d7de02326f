package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
  void oneTokenCannotKeepOthersOut() {
    connect(ANN, LIMIT);
    assertThat(connect(CROWD, 1)).isOne();
    assertThat(connect(new Client.Person("h", "clerk", true), 1)).isOne();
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
}
