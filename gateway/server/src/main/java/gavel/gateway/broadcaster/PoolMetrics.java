package gavel.gateway.broadcaster;

import static gavel.gateway.metrics.Meters.counter;
import static gavel.gateway.metrics.Meters.gauge;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The metrics that a broadcaster has beyond a gateway's. */
final class PoolMetrics {
  final Gauge speed;
  final Gauge fit;
  final Gauge surplus;
  final Counter moves;

  PoolMetrics(PrometheusRegistry registry) {
    speed = gauge(registry, "speed", "Watchers that it writes to in 200 ms, or 0 until measured");
    fit = gauge(registry, "fit", "Whether it is well enough to invite bids and be given pages");
    surplus = gauge(registry, "surplus", "Pages that it has beyond its share");
    moves = counter(registry, "moves", "Pages that it has asked to move");
  }
}
