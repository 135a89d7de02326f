package gavel.gateway.stream;

import gavel.gateway.json.Problem;
import gavel.gateway.metrics.AnswerTimes;
import gavel.routing.Failure;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The stream's Prometheus metrics, shared by all lanes. */
public final class StreamMetrics {
  final Gauge streams;
  final Gauge feeds;
  final Gauge staleFeeds;
  final Counter updates;
  final Counter writes;
  final Counter sweepSeconds;
  final Counter pacedSeconds;
  final Counter throttled;
  final Counter turnedAway;
  private final Counter refusals;
  private final AnswerTimes bidSeconds;

  public StreamMetrics(PrometheusRegistry registry) {
    streams = gauge(registry, "streams", "Open WebSockets");
    feeds = gauge(registry, "feeds", "Topics followed, counted once for each lane");
    staleFeeds = gauge(registry, "stale_feeds", "Followed topics whose owner is out of touch");
    updates = counter(registry, "updates", "Newer states received from owners");
    writes = counter(registry, "socket_writes", "Writes to WebSockets");
    sweepSeconds = counter(registry, "sweep_seconds", "Lane time spent writing to watchers");
    pacedSeconds = counter(registry, "paced_seconds", "Time that sweeps waited for the network");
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

  void answered(int status, long nanos) {
    bidSeconds.observe(status, nanos);
  }

  private static Gauge gauge(PrometheusRegistry registry, String name, String help) {
    return Gauge.builder()
        .name("gavel_gateway_" + name)
        .help(help)
        .withoutExemplars()
        .register(registry);
  }

  private static Counter counter(PrometheusRegistry registry, String name, String help) {
    return Counter.builder()
        .name("gavel_gateway_" + name)
        .help(help)
        .withoutExemplars()
        .register(registry);
  }
}
