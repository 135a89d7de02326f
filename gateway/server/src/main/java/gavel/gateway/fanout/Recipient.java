package gavel.gateway.fanout;

import org.jspecify.annotations.Nullable;

/**
 * A client as the {@link Sweeper} sees it. It is a superclass because an object of its own would
 * cost each write another cache miss.
 */
abstract class Recipient {
  boolean queuedFirst;
  boolean queuedBriefly;
  boolean queuedSoon;
  boolean queuedInOrder;
  boolean queuedBesideCrowds;
  boolean queuedAsNewcomer;

  /** Counts the lane's recipients in the order in which they came. */
  long number;

  /** Its group of addresses, among the {@link Seats}. */
  byte group;

  /** Set on the few by which the sweep is paced. */
  Pacer.@Nullable Probe probe;

  /** Brings the client up to date in one write, and returns whether it wrote anything. */
  abstract boolean write();

  /** The same, but all but the most urgent news waits for the sweep. */
  abstract boolean writeBriefly();

  /** Has a ping go with the next write, if this one is sampled and can take one. */
  abstract boolean ping(long now);
}
