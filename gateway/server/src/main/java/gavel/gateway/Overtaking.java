package gavel.gateway;

import static gavel.gateway.HttpConnection.keepsAlive;

import gavel.gateway.api.Api;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a pipelined bid goes ahead of its connection's earlier requests, or is held. */
final class Overtaking {
  private final Api.Lane api;
  private final EarlyRequests early;

  /** The last write by staff, until the requests that it held up have had their turns. */
  private @Nullable HttpRequest staffWrite;

  /**
   * Whether a bidder's command would reach its owner after the one in hand, or need not. Few
   * connections pipeline, so it is worked out only when asked.
   */
  private BooleanSupplier overtakable = () -> false;

  Overtaking(Api.Lane api, EarlyRequests early) {
    this.api = api;
    this.early = early;
  }

  /** Whether a bid cannot depend on this request, and the connection outlives it. */
  boolean mayBeOvertaken(HttpRequest request) {
    return EarlyRequests.isPlainRead(request)
        || (keepsAlive(request) && !api.mayAffectABid(request));
  }

  void awaiting(HttpRequest request) {
    overtakable =
        () -> mayBeOvertaken(request) || (keepsAlive(request) && api.isBiddersCommand(request));
  }

  void awaitingBid(boolean keepsAlive) {
    overtakable = keepsAlive ? () -> true : () -> false;
  }

  void answered(@Nullable HttpRequest request) {
    if (early.isEmpty()) {
      staffWrite = null;
    } else if (!overtakable.getAsBoolean()
        && request != null
        && api.houseOfStaff(request) != null) {
      staffWrite = request;
    }
    overtakable = () -> true;
  }

  /** Call once the last of the early requests is whole. */
  void placeOrHold(HttpRequest last, @Nullable HttpRequest inHand, EarlyRequests.Commands place) {
    Predicate<HttpRequest> isForeign = write -> keepsAlive(write) && api.isForeignTo(write, last);
    boolean mayGoAhead =
        api.isBiddersCommand(last)
            && (overtakable.getAsBoolean() || (inHand != null && isForeign.test(inHand)));
    if (!mayGoAhead || !early.placeLast(place, isForeign)) {
      var writes =
          Stream.concat(Stream.of(staffWrite, inHand).filter(Objects::nonNull), early.blocking());
      early.holdLast(api.holdIfBid(last, writes.toList()));
    }
  }
}
