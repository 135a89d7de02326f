package gavel.ledger.health;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import org.junit.jupiter.api.Test;

class LoopLagTest {
  private final StillLoop loop = new StillLoop();
  private final LoopLag loopLag = new LoopLag(loop);

  @Test
  void shortDelaysAreNotFelt() {
    for (int i = 0; i < 100; i++) {
      loopLag.late(19);
    }
    assertThat(loopLag.isFelt()).isFalse();
  }

  @Test
  void longerOnesAddUp() {
    loopLag.late(20);
    loopLag.late(30);
    assertEndsAt(1500);
  }

  @Test
  void aPauseIsSoonForgotten() {
    loopLag.late(8000);
    assertEndsAt(3000);
  }

  private void assertEndsAt(long millis) {
    loop.millis = millis - 1;
    assertThat(loopLag.isFelt()).isTrue();
    loop.millis = millis;
    assertThat(loopLag.isFelt()).isFalse();
  }
}
