package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostBiddersTest {
  private static final int REJOIN_SECONDS = 30;

  private final LostBidders bidders = new LostBidders(REJOIN_SECONDS * 1000);
  private long now;

  @Test
  void threeWhoAreLostTogetherAreShutOutForTwoMinutesAtMost() {
    lose(1, 2, 3);
    assertThat(secondsShutOutOf(2)).isZero();
    assertThat(secondsShutOutOf(1000)).isEqualTo(117);
  }

  @Test
  void anyClientThatIsHeardLaterEndsThat() {
    lose(1, 2, 3);
    assertThat(secondsShutOutOf(10)).isPositive();
    bidders.heard(now);
    assertThat(secondsShutOutOf(100)).isZero();
  }

  @Test
  void aCrowdAtTwoAddressesShowsNothing() {
    lose(1, 2, 1, 2, 1, 2);
    assertThat(secondsShutOutOf(100)).isZero();
  }

  @Test
  void norDoPhonesThatFallSilentOneByOne() {
    for (int network = 0; network < 10; network++) {
      lose(network);
      assertThat(secondsShutOutOf(4)).isZero();
    }
  }

  @Test
  void thoseWhoFeignItEarnTwoMinutesInEachTen() {
    int seconds = 0;
    for (int round = 0; round < 20; round++) {
      lose(1, 2, 3);
      seconds += secondsShutOutOf(30);
    }
    // The two minutes include the 2 s between each round and the next.
    assertThat(seconds).isEqualTo(120 - 4 * 2);
    pass(3);
    lose(1, 2, 3);
    assertThat(secondsShutOutOf(30)).isPositive();
  }

  /** Each loss keeps the gateway out for the time that it takes to rejoin, however brief it is. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 20, 45})
  void briefLossesCannotBeSpreadOverTheWholeTenMinutes(int secondsApart) {
    int withoutAWayIn = 0;
    int rejoinsIn = 0;
    for (int second = 0; second < 600; second++) {
      if (second % secondsApart == 0) {
        lose(1, 2, 3);
      } else if (second % secondsApart == 4) {
        bidders.heard(now);
      }
      rejoinsIn = secondsShutOutOf(1) > 0 ? REJOIN_SECONDS : rejoinsIn - 1;
      withoutAWayIn += rejoinsIn > 0 ? 1 : 0;
    }
    assertThat(withoutAWayIn).isBetween(60, 120 + REJOIN_SECONDS);
  }

  private void lose(int... networks) {
    for (int network : networks) {
      bidders.lost(new Client.Network(network), now);
    }
  }

  private void pass(int seconds) {
    now += seconds * 1000L;
  }

  private int secondsShutOutOf(int seconds) {
    int shutOut = 0;
    for (int second = 0; second < seconds; second++) {
      pass(1);
      shutOut += bidders.areShutOut(now) ? 1 : 0;
    }
    return shutOut;
  }
}
