package gavel.gateway.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** Registers a gateway's plain metrics. */
public final class Meters {
  private Meters() {}

  public static Gauge gauge(PrometheusRegistry registry, String name, String help) {
    return Gauge.builder()
        .name("gavel_gateway_" + name)
        .help(help)
        .withoutExemplars()
        .register(registry);
  }

  public static Counter counter(PrometheusRegistry registry, String name, String help) {
    return Counter.builder()
        .name("gavel_gateway_" + name)
        .help(help)
        .withoutExemplars()
        .register(registry);
  }
}
