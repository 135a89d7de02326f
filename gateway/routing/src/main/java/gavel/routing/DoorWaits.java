package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a lane tells owners of the connections that wait for their handshakes. Closes wait for a
 * jam, and ends move only if it has kept a bid out. See journal/waiting-for-a-door.md.
 */
final class DoorWaits {
  private static final Logger LOG = LoggerFactory.getLogger(DoorWaits.class);

  private final Loop loop;
  private long jammedUntil = Long.MIN_VALUE;
  private long keptOutUntil = Long.MIN_VALUE;

  DoorWaits(Loop loop) {
    this.loop = loop;
  }

  void longestIs(long millis) {
    if (millis < Deadlines.DOOR) {
      return;
    }
    if (!isJammed()) {
      LOG.atWarn()
          .addKeyValue("waited_ms", millis)
          .log("new connections are queueing for handshakes, so closes may wait and ends move");
    }
    // Those who gave up or were turned away need time to dial again.
    jammedUntil = loop.millis() + Deadlines.GAP;
    keptOutUntil = millis >= Deadlines.TURNED_AWAY ? jammedUntil : keptOutUntil;
  }

  /** Call for each bid, with how long its connection waited. */
  void bidWaited(long millis) {
    if (millis > Unread.LAG_MILLIS) {
      keptOutUntil = Math.max(keptOutUntil, loop.millis());
    }
  }

  boolean isJammed() {
    return loop.millis() < jammedUntil;
  }

  /** An end before this time may have come while the jam kept one of its bids out. */
  OptionalLong keptOutUntil() {
    return isJammed() && keptOutUntil > loop.millis() - Deadlines.LONGEST_ENTRY
        ? OptionalLong.of(keptOutUntil)
        : OptionalLong.empty();
  }
}
