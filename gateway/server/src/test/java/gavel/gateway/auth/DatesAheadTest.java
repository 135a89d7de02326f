package gavel.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.json.Problem;
import gavel.protocol.directory.Revocation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The house "hostile" controls its provider, and so signs whatever dates it likes. */
class DatesAheadTest {
  private static final long NOW = Duration.ofDays(20_000).toMillis();
  private static final long SOON = NOW + Duration.ofHours(1).toMillis();
  private static final long FAR = NOW + Duration.ofDays(30).toMillis();

  private final Revocations list = new Revocations();

  @Test
  void itsTokensPushOutNoneOfAnotherHouses() {
    Caller ann = show("honest", "ann", SOON);
    for (int n = 0; n < 3 * DatesAhead.MOST; n++) {
      // A cache keeps what is used most.
      for (int use = 0; use < 3; use++) {
        show("hostile", "b" + n, SOON);
      }
    }
    revoke("honest", "ann");

    assertThat(list.cover(ann)).isTrue();
  }

  @Test
  void itsRevocationsLeaveOnlySoManyDatesBehind() {
    assertThatThrownBy(
            () -> {
              for (int person = 0; person < DatesAhead.MOST / 5; person++) {
                for (int date = 0; date < 10; date++) {
                  show("hostile", "b" + person, FAR + date);
                }
                revoke("hostile", "b" + person);
              }
            })
        .isInstanceOf(Problem.class);

    assertThat(list.people()).hasSizeBetween(DatesAhead.MOST, DatesAhead.MOST + 11);
    show("hostile", "on time", NOW);
    show("honest", "ann", FAR);
  }

  @Test
  void aPersonHasOnlySoManyFarDates() {
    for (int date = 0; date < DatesAhead.MOST_FAR_OF_A_PERSON; date++) {
      show("hostile", "b", FAR + date);
    }

    assertThatThrownBy(() -> show("hostile", "b", FAR - 1)).hasMessageContaining("dated ahead");
    show("hostile", "b", FAR);
  }

  private Caller show(String house, String name, long date) {
    var caller = new Caller(house, name, Role.BIDDER, null, Long.MAX_VALUE, Lineage.dated(date));
    list.checkDatesAhead(caller, NOW);
    return caller;
  }

  private void revoke(String house, String name) {
    list.add(Revocation.newBuilder().setHouse(house).setName(name).setBy("sam").setAt(NOW).build());
  }
}
