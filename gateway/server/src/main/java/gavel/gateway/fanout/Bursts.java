package gavel.gateway.fanout;

/**
 * How much a sweep writes at a time. A virtual machine's network costs less for each packet of a
 * long burst, but receipts wait behind it. See journal/a-receipts-wait.md.
 *
 * @param sliceNanos how long a slice of the sweep may keep input waiting
 * @param queuedPings the network's queue, for all lanes together, at which the sweep stops
 * @param resumingPings a lane's queue at which it goes on again
 */
public record Bursts(long sliceNanos, int queuedPings, int resumingPings) {
  public static final Bursts GATEWAY = new Bursts(1_000_000, 4, 4);
  public static final Bursts BROADCASTER = new Bursts(500_000, 4, 2);
}
