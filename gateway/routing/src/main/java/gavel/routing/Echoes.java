package gavel.routing;

import gavel.protocol.wire.Message;

/**
 * Notices a link that has come to work in one direction only. A lane answers each beat with a
 * watermark, and a node that has read one echoes it just ahead of its next beat.
 */
final class Echoes {
  private boolean everEchoed;
  private int beatsSinceEcho;
  private long missingSince = Long.MAX_VALUE;

  /** The wait begins with the first beat that lacks an echo, so a node's stall does not count. */
  void received(Message message, long now) {
    if (message.hasEcho()) {
      everEchoed = true;
      beatsSinceEcho = 0;
      missingSince = Long.MAX_VALUE;
    } else if (message.hasBeat() && everEchoed && ++beatsSinceEcho == 2) {
      missingSince = now;
    }
  }

  long missingSince() {
    return missingSince;
  }

  boolean areMissingSince(long time) {
    return missingSince <= time;
  }
}
