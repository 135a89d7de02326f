package gavel.gateway.api;

import gavel.gateway.json.Times;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.WatchLot;

/** A bidder's saved watch list. */
final class WatchListRoutes {
  private WatchListRoutes() {}

  static void list(ApiCall call) {
    call.query(call.request().query(Query.Kind.WATCHLIST), LotRoutes::page);
  }

  static void add(ApiCall call) {
    change(call, true);
  }

  static void remove(ApiCall call) {
    change(call, false);
  }

  /** Only its bidder writes to a watch list, so no {@code based_on} can refuse this. */
  private static void change(ApiCall call, boolean watching) {
    Request request = call.request();
    var _ = request.fields().only();
    var watch = WatchLot.newBuilder().setLot(request.lot()).setWatching(watching);
    if (!request.parameters("made_at").isEmpty()) {
      watch.setMadeAt(Times.parse("made_at", request.parameter("made_at"), null));
    }
    call.lane().bidRates().admit(request.caller());
    call.command(
        request.command().clearBasedOn().setWatch(watch).build(),
        result ->
            Responses.ok(
                out ->
                    out.text("lot", result.getWatch().getLot())
                        .flag("watching", result.getWatch().getWatching())));
  }
}
