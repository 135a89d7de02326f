package gavel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwedRetriesTest {
  private long now;
  private final OwedRetries retries = new OwedRetries(() -> now);

  @Test
  void aLongOutageEarnsNoMoreThanTheBound() {
    refuse(3 * OwedRetries.MOST);
    assertThat(takeAll()).isEqualTo(OwedRetries.MOST);
  }

  @Test
  void whatAnOldOutageLeftUnusedLapses() {
    refuse(100);
    now += OwedRetries.LAPSE_MILLIS;
    assertThat(retries.any()).isFalse();
    refuse(2);
    assertThat(takeAll()).isEqualTo(2);
  }

  private void refuse(int bids) {
    for (int i = 0; i < bids; i++) {
      retries.add();
    }
  }

  private int takeAll() {
    int taken = 0;
    for (; retries.any(); taken++) {
      retries.take();
    }
    return taken;
  }
}
