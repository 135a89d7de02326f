package gavel.ledger.health;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import org.junit.jupiter.api.Test;

class HungerTest {
  private final StillLoop loop = new StillLoop();
  private final Hunger hunger = new Hunger(loop);

  @Test
  void shortDelaysAreNotFelt() {
    for (int i = 0; i < 100; i++) {
      hunger.late(19);
    }
    assertThat(hunger.isFelt()).isFalse();
  }

  @Test
  void longerOnesAddUp() {
    hunger.late(20);
    hunger.late(30);
    assertEndsAt(1500);
  }

  @Test
  void aPauseIsSoonForgotten() {
    hunger.late(8000);
    assertEndsAt(3000);
  }

  private void assertEndsAt(long millis) {
    loop.millis = millis - 1;
    assertThat(hunger.isFelt()).isTrue();
    loop.millis = millis;
    assertThat(hunger.isFelt()).isFalse();
  }
}
