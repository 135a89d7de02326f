package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Client;
import org.junit.jupiter.api.Test;

class LostBiddersTest {
  private final LostBidders bidders = new LostBidders();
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
    assertThat(seconds).isEqualTo(120);
    pass(3);
    lose(1, 2, 3);
    assertThat(secondsShutOutOf(30)).isPositive();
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
