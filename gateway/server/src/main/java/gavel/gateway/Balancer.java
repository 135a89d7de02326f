package gavel.gateway;

import java.time.Duration;

/**
 * How long the balancer in front of a gateway may take to act on its {@code /readyz}.
 *
 * @param joining until it sends clients to a gateway that has become ready
 * @param draining until it sends no more to one that is stopping
 */
public record Balancer(Duration joining, Duration draining) {
  /** With the 24 s that shedding may take, a stop fits in the 30 s that Kubernetes allows. */
  public static final int DRAIN_SECONDS = 5;

  /** Clients connect directly. */
  public static final Balancer NONE = new Balancer(Duration.ZERO, Duration.ZERO);

  public static Balancer drainingFor(Duration draining) {
    return new Balancer(Duration.ofSeconds(60), draining);
  }
}
