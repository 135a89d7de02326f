package gavel.gateway.broadcaster;

import gavel.gateway.fanout.Calm;
import gavel.gateway.fanout.PublicMessages;
import gavel.gateway.session.Session;
import gavel.ports.Deadlines;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Asks some of a lane's pages to move to other broadcasters, a few at a time, while all is calm.
 * Those of the largest sales go first, so that small sales stay together.
 */
final class Moves {
  private static final long TICK_MILLIS = 50;

  /** A broadcaster moves this many in a second at most. */
  private static final int A_SECOND = 600;

  /** The last to be asked should have gone when the pages are next counted. */
  private static final long SETTLE_MILLIS = Deadlines.OFFER / 4;

  private final Lane lane;
  private final Queue<Session> chosen = new ArrayDeque<>();
  private boolean isTicking;
  private long until;

  Moves(Lane lane) {
    this.lane = lane;
  }

  /** Replaces the last plan. It holds until the directory is next asked, in {@code millis}. */
  void plan(int surplus, long millis) {
    chosen.clear();
    if (surplus == 0 || !outlook().isCalm()) {
      return;
    }
    until = lane.loop.millis() + millis - SETTLE_MILLIS;
    Map<String, List<Session>> bySale = new HashMap<>();
    lane.streams.forEachSession(
        session -> {
          String sale = session.screen.joinedSale();
          if (sale != null) {
            bySale.computeIfAbsent(sale, _ -> new ArrayList<>()).add(session);
          }
        });
    // Some clients never move, so it must not always ask the same ones.
    bySale.values().forEach(Collections::shuffle);
    bySale.values().stream()
        .sorted(Comparator.comparingInt(audience -> -audience.size()))
        .flatMap(List::stream)
        .limit(surplus)
        .forEach(chosen::add);
    lane.api.steering().pool(_ -> resume());
  }

  private void resume() {
    if (!isTicking) {
      isTicking = true;
      tick();
    }
  }

  private void tick() {
    Calm.Outlook outlook = outlook();
    isTicking = outlook.isCalm() && !chosen.isEmpty() && lane.loop.millis() < until;
    if (!isTicking) {
      chosen.clear();
      return;
    }
    long most = Math.ceilDiv(A_SECOND * TICK_MILLIS, 1000L * lane.shared.config.lanes());
    for (int i = 0; i < most && !chosen.isEmpty(); i++) {
      Session session = chosen.element();
      String sale = session.screen.joinedSale();
      if (sale != null && !outlook.closing().contains(sale) && session.bids.inFlight() == 0) {
        String to = lane.api.steering().destination(sale, lane.shared.config.url());
        if (to == null) {
          break;
        }
        session.tell(PublicMessages.move(to));
        lane.shared.pool.moves.inc();
      }
      chosen.remove();
    }
    lane.loop.schedule(TICK_MILLIS * 1_000_000, this::tick);
  }

  private Calm.Outlook outlook() {
    return lane.fanout.calm.outlook(lane.router.serverTime());
  }
}
