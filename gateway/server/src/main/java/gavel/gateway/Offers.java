package gavel.gateway;

import gavel.gateway.api.Api;
import gavel.gateway.config.GatewayConfig;
import gavel.protocol.directory.GatewayOffer;
import gavel.routing.Router;
import java.util.function.IntSupplier;

/** What a gateway tells the directory that it can carry, so that clients can be steered by it. */
final class Offers {
  /** A measured capacity is rounded to this, so that noise does not change the lists. */
  private static final int STEP = 500;

  private Offers() {}

  /** Call once the gateway listens. */
  static void start(Api.Lane lane, WayIn wayIn, IntSupplier clients, IntSupplier swept) {
    lane.loop()
        .execute(
            () ->
                lane.steering()
                    .offer(() -> offer(lane, wayIn, clients.getAsInt(), swept.getAsInt())));
  }

  private static GatewayOffer offer(Api.Lane lane, WayIn wayIn, int clients, int swept) {
    GatewayConfig config = lane.config();
    Router router = lane.router();
    boolean isReady =
        router.reachesItsCell() && !router.leases().areMostLost() && !wayIn.isDraining();
    int capacity = Math.min(config.limits().connections(), Math.max(STEP, swept / STEP * STEP));
    return GatewayOffer.newBuilder()
        .setName(config.name())
        .setCell(config.cell())
        .setUrl(config.url())
        .setCapacity(isReady ? capacity : 0)
        .setClients(clients)
        .setPlaces(config.limits().connections())
        .build();
  }
}
