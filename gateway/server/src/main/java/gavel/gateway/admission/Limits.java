package gavel.gateway.admission;

import java.time.Duration;

/**
 * What a gateway allows its clients.
 *
 * @param connections open client sockets in the whole gateway
 * @param clientBytes the whole gateway's {@link ClientMemory}
 * @param bufferedBodyBytes large HTTP bodies, on their way in or out, in the whole gateway
 * @param messageBytes one stream message
 * @param watches topics that one stream watches at once
 * @param bidsInFlight one stream's unanswered bids; at this many, it is not read until some return
 * @param requestsPerSecond HTTP requests of one bidder, or one address without a token, on a lane
 * @param bidsPerSecond bids of one bidder in the whole gateway
 * @param requestTimeout for an HTTP connection that makes no progress
 * @param idleTimeout for a stream that takes no output, or that watches nothing and is silent
 */
public record Limits(
    int connections,
    long clientBytes,
    int bufferedBodyBytes,
    int messageBytes,
    int watches,
    int bidsInFlight,
    int requestsPerSecond,
    int bidsPerSecond,
    Duration requestTimeout,
    Duration idleTimeout) {
  public static final int BIDS_PER_SECOND = 200;

  public static final Limits DEFAULT =
      new Limits(
          Capacity.MACHINE.places(),
          Runtime.getRuntime().maxMemory() / 2,
          256 << 20,
          16 << 10,
          2_000,
          2_048,
          5_000,
          BIDS_PER_SECOND,
          Duration.ofSeconds(75),
          Duration.ofMinutes(5));

  public Limits withBidRate(int bidsPerSecond) {
    return withCapacity(connections, requestsPerSecond, bidsPerSecond);
  }

  public Limits withCapacity(int connections, int requestsPerSecond, int bidsPerSecond) {
    return with(connections, requestsPerSecond, bidsPerSecond, requestTimeout);
  }

  /** Replaces all that an operator can set. */
  public Limits with(
      int connections, int requestsPerSecond, int bidsPerSecond, Duration requestTimeout) {
    return new Limits(
        connections,
        clientBytes,
        bufferedBodyBytes,
        messageBytes,
        watches,
        bidsInFlight,
        requestsPerSecond,
        bidsPerSecond,
        requestTimeout,
        idleTimeout);
  }
}
