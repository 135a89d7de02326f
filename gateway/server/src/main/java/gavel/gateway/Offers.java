package gavel.gateway;

import gavel.gateway.api.Api;
import gavel.gateway.config.GatewayConfig;
import gavel.protocol.directory.GatewayOffer;
import gavel.routing.Router;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What a gateway or a broadcaster tells the directory that it can carry, so that clients can be
 * steered by it.
 */
public final class Offers {
  /** A measured capacity is rounded to this, so that noise does not change the lists. */
  private static final int STEP = 500;

  private Offers() {}

  /** For a gateway. Call once it listens. */
  static void start(
      Api.Lane lane, BooleanSupplier draining, IntSupplier clients, IntSupplier swept) {
    Supplier<GatewayOffer> offer =
        () ->
            of(lane, draining.getAsBoolean(), clients.getAsInt(), swept.getAsInt())
                .setUrl(lane.config().url())
                .build();
    lane.loop().execute(() -> lane.steering().offer(offer, _ -> {}));
  }

  /** All but the address. */
  public static GatewayOffer.Builder of(Api.Lane lane, boolean isDraining, int clients, int swept) {
    GatewayConfig config = lane.config();
    Router router = lane.router();
    boolean isReady = router.reachesItsCell() && !router.leases().areMostLost() && !isDraining;
    int capacity = Math.min(config.limits().connections(), Math.max(STEP, swept / STEP * STEP));
    return GatewayOffer.newBuilder()
        .setName(config.name())
        .setCell(config.cell())
        .setRegion(config.region())
        .setCapacity(isReady ? capacity : 0)
        .setClients(clients)
        .setPlaces(config.limits().connections());
  }
}
