package gavel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Lineage;
import gavel.gateway.auth.Role;
import gavel.gateway.json.Problem;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class BidRatesTest {
  private static final long SECOND = 1_000_000_000;
  private static final Caller DEALER =
      new Caller("north", "a", Role.BIDDER, null, 0, Lineage.UNDATED);

  private long now;
  private final BidRates rates = new BidRates(Limits.DEFAULT.bidsPerSecond(), () -> now);

  @Test
  void aDealerMayLeaveAThousandBidsAtOnceAndThenTwoHundredASecond() {
    assertThat(admitted(() -> rates.admit(DEALER))).isEqualTo(1001);
    now = SECOND;
    assertThat(admitted(() -> rates.admit(DEALER))).isEqualTo(200);
    rates.admit(new Caller("north", "b", Role.BIDDER, null, 0, Lineage.UNDATED));
    rates.admit(new Caller("south", "a", Role.BIDDER, null, 0, Lineage.UNDATED));
  }

  /** An open limit where anyone may sign up: see journal/signing-up.md. */
  @Test
  @Tag("known-limit")
  void eachNewAccountStillBringsAWholeAllowance() {
    int total = 0;
    for (int account = 0; account < 200; account++) {
      var caller = new Caller("north", "made-up " + account, Role.BIDDER, null, 0, Lineage.UNDATED);
      total += admitted(() -> rates.admit(caller));
    }
    assertThat(total).isEqualTo(200 * 1001);
  }

  @Test
  void streamsAreSlowedBeforeTheyAreRefusedAndShareTheRateWithHttp() {
    admitted(() -> rates.admit(DEALER));
    assertThat(rates.admitFromStream(DEALER)).isEqualTo(2 * SECOND / 200);
    assertThat(admitted(() -> rates.admitFromStream(DEALER))).isEqualTo(511);
    now = 2 * SECOND;
    assertThatThrownBy(() -> rates.admit(DEALER)).isInstanceOf(Problem.class);
  }

  @Test
  void bidsRefusedUnreadArePaidForByAPauseHoweverManyAreOwed() {
    assertThat(rates.chargeRefused(DEALER, 2000)).isEqualTo(5 * SECOND);
    assertThat(rates.chargeRefused(DEALER, 200)).isEqualTo(6 * SECOND);
  }

  private static int admitted(Runnable bid) {
    for (int count = 0; count < 10_000; count++) {
      try {
        bid.run();
      } catch (Problem refused) {
        assertThat(refused.code()).isEqualTo("rate_limited");
        return count;
      }
    }
    throw new AssertionError("no bid was refused");
  }
}
