package gavel.gateway.metrics;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** A histogram of the time taken to answer, labelled with the answer's HTTP status. */
public final class AnswerTimes {
  private final Histogram seconds;

  /** Finding a label costs more than counting under it. */
  private final AtomicReferenceArray<DistributionDataPoint> byStatus =
      new AtomicReferenceArray<>(600);

  public AnswerTimes(PrometheusRegistry registry, String name, String what) {
    seconds =
        Histogram.builder()
            .name("gavel_gateway_" + name)
            .help("From reading " + what + " to having its answer")
            .labelNames("status")
            .classicOnly()
            .classicExponentialUpperBounds(0.0005, 2, 14)
            .withoutExemplars()
            .register(registry);
    // Or a rate would miss a first storm that falls between two scrapes.
    for (String status : List.of("201", "409", "503")) {
      seconds.initLabelValues(status);
    }
  }

  public void observe(int status, long nanos) {
    DistributionDataPoint point = byStatus.get(status);
    if (point == null) {
      point = seconds.labelValues(Integer.toString(status));
      byStatus.set(status, point);
    }
    point.observe(nanos / 1e9);
  }
}
