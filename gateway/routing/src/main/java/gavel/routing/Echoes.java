package gavel.routing;

import gavel.protocol.wire.Message;

/**
 * Notices a link that has come to work in one direction only. A lane answers each heartbeat with a
 * watermark, and a node that has read one echoes it just ahead of its next heartbeat.
 */
final class Echoes {
  private boolean everEchoed;
  private int heartbeatsSinceEcho;
  private long missingSince = Long.MAX_VALUE;

  /**
   * The wait begins with the first heartbeat that lacks an echo, so a node's stall does not count.
   */
  void received(Message message, long now) {
    if (message.hasEcho()) {
      everEchoed = true;
      heartbeatsSinceEcho = 0;
      missingSince = Long.MAX_VALUE;
    } else if (message.hasHeartbeat() && everEchoed && ++heartbeatsSinceEcho == 2) {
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
