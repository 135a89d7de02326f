package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

/** In {@code .ci/run}, no test may skip itself. */
final class Gate {
  private Gate() {}

  /** Skips a test that lacks what it needs, or fails it in the gate. */
  static void skipOutside(String why) {
    assertThat(System.getenv("GAVEL_GATE")).as(why).isNull();
    System.err.println("Skipping a test: " + why);
    abort(why);
  }
}
