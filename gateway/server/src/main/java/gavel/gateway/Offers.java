package gavel.gateway;

import gavel.gateway.api.Api;
import gavel.gateway.config.GatewayConfig;
import gavel.protocol.directory.GatewayOffer;
import gavel.routing.Router;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * What a gateway or a broadcaster tells the directory that it can carry, so that clients can be
 * steered by it.
 */
public final class Offers {
  /** A measured capacity is rounded to this, so that noise does not change the lists. */
  private static final int STEP = 500;

  private Offers() {}

  /** Call once it listens. */
  public static void start(
      Api.Lane lane, BooleanSupplier draining, IntSupplier clients, IntSupplier swept) {
    lane.loop()
        .execute(
            () ->
                lane.steering()
                    .offer(
                        () ->
                            offer(
                                lane,
                                draining.getAsBoolean(),
                                clients.getAsInt(),
                                swept.getAsInt())));
  }

  private static GatewayOffer offer(Api.Lane lane, boolean isDraining, int clients, int swept) {
    GatewayConfig config = lane.config();
    Router router = lane.router();
    boolean isReady = router.reachesItsCell() && !router.leases().areMostLost() && !isDraining;
    int capacity = Math.min(config.limits().connections(), Math.max(STEP, swept / STEP * STEP));
    GatewayOffer.Builder offer = GatewayOffer.newBuilder();
    if (router.invitations() == null) {
      offer.setUrl(config.url());
    } else {
      offer.setBroadcasterUrl(config.url());
    }
    return offer
        .setName(config.name())
        .setCell(config.cell())
        .setCapacity(isReady ? capacity : 0)
        .setClients(clients)
        .setPlaces(config.limits().connections())
        .build();
  }
}
