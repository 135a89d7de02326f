package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Json;
import tools.jackson.databind.JsonNode;

/** Reads what {@code gavel load --json} printed. */
final class LoadFigures {
  private LoadFigures() {}

  /** The figures of a run that did its work and found nothing wrong. */
  static JsonNode ofSoundRun(Run run, int bids) {
    JsonNode figures = Json.MAPPER.readTree(run.succeeded());
    assertThat(figures.required("violations").intValue()).isZero();
    assertThat(figures.required("unanswered").intValue()).isZero();
    // The checks of times allow this much, so a vast one would switch them off.
    assertThat(figures.required("clock_uncertainty_ms").doubleValue()).isLessThan(60_000);
    assertThat(figures.required("bids").intValue()).isEqualTo(bids);
    assertThat(figures.required("accepted").intValue()).isPositive();
    assertThat(figures.required("bid_to_screen_pairs").intValue()).isPositive();
    assertThat(figures.required("bid_to_screen_pairs_never").intValue()).isZero();
    return figures;
  }
}
