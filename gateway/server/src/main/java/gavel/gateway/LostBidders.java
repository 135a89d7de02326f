package gavel.gateway;

import gavel.gateway.admission.Client;
import gavel.gateway.wire.StreamSigns;
import gavel.ports.Deadlines;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Notices that a balancer has failed, with no need of its checks: several bidders lose their
 * streams together, and no client is heard afterwards. Bidders could feign that, so the time is
 * bounded. Any thread may call it, and times are in milliseconds. See journal/lost-bidders.md.
 */
final class LostBidders {
  /** One address may be a saleroom or a program, and two may fail together by chance. */
  private static final int NETWORKS = 3;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** The last few to have lost a bidder. */
  private final Map<Client, Long> lostAt = new HashMap<>();

  /** The gateway must rejoin after each loss, however brief, so this much more is charged. */
  private final long aftermathMillis;

  private long heardAt = NEVER;
  private long reviewedAt = NEVER;
  private long periodBeganAt = NEVER;
  private long spentMillis;
  private long chargedUntil = NEVER;

  /**
   * @param rejoinMillis how long the gateway may take to count again, once clients can come
   */
  LostBidders(long rejoinMillis) {
    aftermathMillis = rejoinMillis + Deadlines.RETURN;
  }

  synchronized void heard(long at) {
    heardAt = Math.max(heardAt, at);
  }

  synchronized void lost(Client network, long at) {
    heard(at);
    lostAt.merge(network, at, Math::max);
    if (lostAt.size() > NETWORKS) {
      lostAt.remove(Collections.min(lostAt.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
  }

  /** Call often. */
  synchronized boolean areShutOut(long now) {
    spentMillis += Math.max(0, Math.min(now, chargedUntil) - reviewedAt);
    reviewedAt = now;
    long silence = now - heardAt;
    boolean seemSo =
        lostAt.size() == NETWORKS
            && Collections.min(lostAt.values()) >= heardAt - StreamSigns.SILENT_MILLIS
            && silence >= StreamSigns.SILENT_MILLIS
            && silence < Deadlines.LONGEST_RETURN;
    if (seemSo && now >= periodBeganAt + Deadlines.JAM_PERIOD) {
      periodBeganAt = now;
      spentMillis = 0;
    }
    boolean areSo = seemSo && spentMillis < Deadlines.LONGEST_RETURN;
    if (areSo) {
      chargedUntil = now + aftermathMillis;
    }
    return areSo;
  }
}
