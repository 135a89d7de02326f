package gavel.gateway.metrics;

import static gavel.gateway.metrics.Meters.counter;
import static gavel.gateway.metrics.Meters.gauge;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The fan-out's Prometheus metrics, shared by all lanes. */
public final class FanoutMetrics {
  public final Gauge feeds;
  public final Gauge staleFeeds;
  public final Counter updates;
  public final Counter writes;
  public final Counter sweepSeconds;
  public final Counter pacedSeconds;

  public FanoutMetrics(PrometheusRegistry registry) {
    feeds = gauge(registry, "feeds", "Topics followed, counted once for each lane");
    staleFeeds = gauge(registry, "stale_feeds", "Followed topics whose owner is out of touch");
    updates = counter(registry, "updates", "Newer states received from owners");
    writes = counter(registry, "socket_writes", "Writes to WebSockets");
    sweepSeconds = counter(registry, "sweep_seconds", "Lane time spent writing to watchers");
    pacedSeconds = counter(registry, "paced_seconds", "Time that sweeps waited for the network");
  }
}
