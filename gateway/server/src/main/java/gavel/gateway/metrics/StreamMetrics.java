package gavel.gateway.metrics;

import static gavel.gateway.metrics.Meters.counter;
import static gavel.gateway.metrics.Meters.gauge;

import gavel.gateway.json.Problem;
import gavel.routing.Failure;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The stream's Prometheus metrics, shared by all lanes. */
public final class StreamMetrics {
  public final Gauge streams;
  public final Counter throttled;
  public final Counter turnedAway;
  private final Counter refusals;
  private final AnswerTimes bidSeconds;

  public StreamMetrics(PrometheusRegistry registry) {
    streams = gauge(registry, "streams", "Open WebSockets");
    throttled = counter(registry, "throttled", "Times that a stream was paused for its rate");
    turnedAway = counter(registry, "turned_away", "Bids on streams that a lane had no time for");
    bidSeconds = new AnswerTimes(registry, "stream_bid_seconds", "a bid on a stream");
    refusals =
        Counter.builder()
            .name("gavel_gateway_refusals")
            .help("Bids and requests that were answered with no ledger's decision")
            .labelNames("code")
            .withoutExemplars()
            .register(registry);
    // Prometheus sees no increase in a series that begins above zero.
    for (Failure failure : Failure.values()) {
      refusals.initLabelValues(Problem.of(failure).code());
    }
  }

  /** Counts a refusal on either interface. */
  public void refused(Problem problem) {
    refusals.labelValues(problem.code()).inc();
  }

  public void answered(int status, long nanos) {
    bidSeconds.observe(status, nanos);
  }
}
