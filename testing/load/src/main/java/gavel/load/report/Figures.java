package gavel.load.report;

import gavel.client.Json;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** A run's results by name, in the order in which they are printed. */
public final class Figures {
  private static final String NEVER = "never";

  private final Map<String, Object> values = new LinkedHashMap<>();

  public void put(String name, Object value) {
    values.put(name, value);
  }

  /** Adds {@code name_ms}, which may be infinite. */
  public void millis(String name, double millis) {
    put(name + "_ms", Double.isFinite(millis) ? (Object) (Math.round(millis * 10) / 10.0) : NEVER);
  }

  /** Adds {@code name_ms} from a time in microseconds, which may be infinite. */
  public void micros(String name, double micros) {
    millis(name, micros / 1e3);
  }

  public void micros(String name, long micros) {
    micros(name, (double) micros);
  }

  /** Adds {@code name_cores}. */
  public void cores(String name, double cores) {
    put(name + "_cores", Math.round(cores * 100) / 100.0);
  }

  public void spread(String name, Times times) {
    millis(name + "_p50", times.millis(50));
    millis(name + "_p99", times.millis(99));
    millis(name + "_max", times.millis(100));
  }

  /** One line, in which an infinite time is null. */
  public String json() {
    Map<String, Object> copy = new LinkedHashMap<>(values);
    copy.replaceAll((_, value) -> value.equals(NEVER) ? Json.MAPPER.nullNode() : value);
    return Json.MAPPER.writeValueAsString(copy);
  }

  public String table() {
    return values.entrySet().stream()
        .map(figure -> "%-42s %s".formatted(figure.getKey(), figure.getValue()))
        .collect(Collectors.joining("\n"));
  }
}
