package gavel.ledger.peers;

import gavel.ledger.disk.WalWriter;
import gavel.ports.Loop;
import gavel.protocol.disk.ClockReading;
import java.util.OptionalLong;

/**
 * How far each peer's monotonic clock must have got. It runs on while a process is stopped or
 * paused, but goes back with a machine's memory. A delay only lowers the bound, and an old reading
 * serves as well as a new one.
 */
final class PeerClocks {
  /** Two clocks drift apart by at most one part in this many, unless one is being slewed. */
  private static final long DRIFT = 1000;

  /** And by one part in this many if it is. A reading that has lost more was delayed. */
  private static final long SLEW = 10;

  private static final long SLACK_MILLIS = 500;

  private final Loop loop;
  private final WalWriter walWriter;

  PeerClocks(Loop loop, WalWriter walWriter) {
    this.loop = loop;
    this.walWriter = walWriter;
  }

  void heard(String peer, long theirs) {
    long reading = Math.max(theirs, projected(peer, SLEW).orElse(theirs));
    walWriter.setClockOf(
        peer, ClockReading.newBuilder().setTheirs(reading).setOwn(loop.millis()).build());
  }

  void forget(String peer) {
    walWriter.setClockOf(peer, ClockReading.getDefaultInstance());
  }

  /** The least that its clock can read by now, if it has been heard. */
  OptionalLong least(String peer) {
    return projected(peer, DRIFT);
  }

  /** Whether this machine's clock is behind what a peer says is its {@link #least}. */
  boolean hasLostTime(long least) {
    return loop.millis() + SLACK_MILLIS < least;
  }

  private OptionalLong projected(String peer, long losingOneIn) {
    ClockReading last = walWriter.clockOf(peer);
    long elapsed = loop.millis() - last.getOwn();
    return last.hasTheirs()
        ? OptionalLong.of(last.getTheirs() + elapsed - elapsed / losingOneIn)
        : OptionalLong.empty();
  }
}
