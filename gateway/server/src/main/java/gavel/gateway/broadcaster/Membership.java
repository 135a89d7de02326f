package gavel.gateway.broadcaster;

import gavel.gateway.Offers;
import gavel.gateway.fanout.Speed;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.BroadcasterHealth;
import gavel.protocol.directory.GatewayOffer;
import java.util.List;

/**
 * A broadcaster's part in the pool: it says how well and fast it is, and gives up the pages that
 * the directory finds too many. The first lane speaks for all, since they share a machine and an
 * even part of each crowd.
 */
final class Membership {
  private final Shared shared;
  private final List<Lane> lanes;
  private final Lane first;

  private Membership(Shared shared, List<Lane> lanes) {
    this.shared = shared;
    this.lanes = lanes;
    first = lanes.getFirst();
  }

  /** Call once it listens. */
  static void start(Shared shared, List<Lane> lanes) {
    var membership = new Membership(shared, lanes);
    Lane first = membership.first;
    first.api.loop().execute(() -> first.api.steering().offer(membership::offer, membership::heed));
  }

  private GatewayOffer offer() {
    boolean isCalm = first.fanout.calm.outlook(first.router.serverTime()).isCalm();
    if (isCalm && !shared.config.url().isEmpty() && first.fanout.drill.isDue()) {
      lanes.forEach(lane -> lane.loop.execute(lane.fanout.drill::start));
    }
    BroadcasterHealth.Builder health = first.router.health().setCalm(isCalm);
    Speed speed =
        lanes.stream().map(lane -> lane.fanout.drill.speed()).reduce(Speed::plus).orElseThrow();
    health.setSpeed(speed.mean()).setSlowest(speed.slowest()).setFastest(speed.fastest());
    health.setOutgrown(first.fanout.drill.isOutgrown());
    shared.pool.speed.set(health.getSpeed());
    shared.pool.fit.set(health.getUnfitMs() == 0 ? 1 : 0);
    return Offers.of(first.api, shared.draining, shared.sockets.get(), health.getSpeed())
        .setBroadcasterUrl(shared.config.url())
        .setHealth(health)
        .build();
  }

  private void heed(Answer answer) {
    shared.pool.surplus.set(answer.getSurplus());
    int each = Math.ceilDiv(answer.getSurplus(), lanes.size());
    lanes.forEach(lane -> lane.loop.execute(() -> lane.moves.plan(each, answer.getAgainMs())));
  }
}
