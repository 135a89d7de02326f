package gavel.gateway;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What ledgers and gateways both report. Prometheus's own collectors list every open file, which a
 * lane with a crowd cannot spare the time for.
 */
public final class ProcessMetrics {
  private ProcessMetrics() {}

  public static void register(PrometheusRegistry registry) {
    Runtime jvm = Runtime.getRuntime();
    long started = ManagementFactory.getRuntimeMXBean().getStartTime() / 1000;
    int prepared = System.getProperty("gavel.classes") == null ? 0 : 1;
    List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    gauge(registry, "heap_used_bytes", "With garbage", () -> jvm.totalMemory() - jvm.freeMemory());
    gauge(registry, "heap_max_bytes", "A process that needs more stops", jvm::maxMemory);
    gauge(registry, "start_time_seconds", "When the process started", () -> started);
    gauge(registry, "prepared", "Whether it has what 'gavel prepare' makes", () -> prepared);
    CounterWithCallback.builder()
        .name("gavel_gc_pause_seconds")
        .help("Time for which collections stopped every thread")
        .callback(
            total ->
                total.call(
                    collectors.stream().mapToDouble(each -> each.getCollectionTime() / 1e3).sum()))
        .register(registry);
  }

  /** Adds a gauge that is read only by a scrape. */
  public static void gauge(
      PrometheusRegistry registry, String name, String help, LongSupplier value) {
    GaugeWithCallback.builder()
        .name("gavel_" + name)
        .help(help)
        .callback(gauge -> gauge.call((double) value.getAsLong()))
        .register(registry);
  }
}
