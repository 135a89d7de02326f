package gavel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Lineage;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.SelfMade;
import gavel.gateway.json.Problem;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BidRatesTest {
  private static final long SECOND = 1_000_000_000;
  private static final Caller DEALER =
      new Caller("north", "a", Role.BIDDER, null, 0, Lineage.UNDATED);

  private long now;
  private final BidRates rates =
      new BidRates(Limits.DEFAULT.bidsPerSecond(), new SelfMade(Set.of("open")), () -> now);

  @Test
  void aDealerMayLeaveAThousandBidsAtOnceAndThenTwoHundredASecond() {
    assertThat(admitted(() -> rates.admit(DEALER))).isEqualTo(1001);
    now = SECOND;
    assertThat(admitted(() -> rates.admit(DEALER))).isEqualTo(200);
    rates.admit(new Caller("north", "b", Role.BIDDER, null, 0, Lineage.UNDATED));
    rates.admit(new Caller("south", "a", Role.BIDDER, null, 0, Lineage.UNDATED));
  }

  @ParameterizedTest
  @CsvSource({"north,https://mail.invalid|", "open,subject-"})
  void selfMadeAccountsShareWhatTheySendBeyondAHumansPace(String house, String prefix) {
    List<Caller> accounts =
        IntStream.range(0, 200).mapToObj(n -> bidder(house, prefix + n)).toList();
    assertThat(flood(accounts)).isEqualTo(200 * 31 + 10_001);
    now = SECOND;
    assertThat(flood(accounts)).isEqualTo(200 + 2_000);

    assertThat(flood(List.of(bidder(house, prefix + "newcomer")))).isEqualTo(31);
    assertThat(flood(List.of(bidder("south", "https://mail.invalid|0")))).isEqualTo(1001);
    assertThat(flood(List.of(DEALER))).isEqualTo(1001);
    assertThatThrownBy(() -> rates.admitFromStream(accounts.getFirst()))
        .isInstanceOf(Problem.class);
    rates.chargeRefused(accounts.getFirst(), 1);
  }

  @Test
  void aStormOfSelfMadeAccountsIsNeitherRefusedNorSlowed() {
    for (int account = 0; account < 300_000; account++) {
      Caller caller = bidder("open", "b" + account);
      rates.admit(caller, 1_000);
      for (int bid = 0; bid < 5; bid++) {
        assertThat(rates.admitFromStream(caller)).isZero();
      }
    }
  }

  private static Caller bidder(String house, String name) {
    return new Caller(house, name, Role.BIDDER, null, 0, Lineage.UNDATED);
  }

  private int flood(List<Caller> accounts) {
    return accounts.stream().mapToInt(it -> admitted(() -> rates.admit(it))).sum();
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
