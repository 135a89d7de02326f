package gavel.load.worker;

/** One of a bidder's ways to reach a gateway. */
interface Line {
  String DISCONNECTED = "disconnected";

  /** Opens a connection before the first bid, as loading the lot's page would have. */
  default void connectAhead() {}

  boolean ready();

  void send(Sending sending);

  /** Asks for a sign of life, if this kind of line can. */
  default void ping() {}

  default boolean heardSince(long time) {
    return false;
  }

  /** Hangs up if an attempt sent before this time is still unanswered. */
  void expire(long sentBefore);
}
