package gavel.load.worker;

/** One of a bidder's ways to reach a gateway. */
interface Line {
  String DISCONNECTED = "disconnected";

  boolean ready();

  void send(Sending sending);

  /** Hangs up if an attempt sent before this time is still unanswered. */
  void expire(long sentBefore);
}
