package gavel.gateway;

import java.time.Duration;

/**
 * What a gateway allows its clients.
 *
 * @param connections open client sockets in the whole gateway
 * @param messageBytes one stream message
 * @param bodyBytes one HTTP request's body
 * @param watches topics that one stream watches at once
 * @param bidsInFlight one stream's unanswered bids; at this many, it is not read until some return
 * @param requestTimeout for a silent HTTP connection, or a TLS handshake
 * @param idleTimeout for a stream that sends nothing, not even the answer to a WebSocket ping
 */
public record Limits(
    int connections,
    int messageBytes,
    int bodyBytes,
    int watches,
    int bidsInFlight,
    Duration requestTimeout,
    Duration idleTimeout) {
  public static final Limits DEFAULT =
      new Limits(19_000, 16 << 10, 32 << 20, 2_000, 512, Duration.ofSeconds(30), Duration.ofMinutes(5));

  public Limits withConnections(int connections) {
    return new Limits(
        connections, messageBytes, bodyBytes, watches, bidsInFlight, requestTimeout, idleTimeout);
  }
}
