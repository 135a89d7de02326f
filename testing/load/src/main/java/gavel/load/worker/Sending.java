package gavel.load.worker;

import gavel.load.page.Page;
import gavel.load.plan.Lot;
import gavel.load.plan.PlannedBid;
import gavel.load.trace.Request;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Trace.Placed;
import gavel.load.wire.Say;
import org.jspecify.annotations.Nullable;

/** A request on its way: sent now, or waiting to be sent again. */
final class Sending {
  final Placed placed;
  final Request request;
  final Lot lot;
  final String key;

  /** When the attempt in flight was sent, by the run's clock. */
  long sentAt;

  /** When it was written whole, if it has been. */
  long writtenAt = Long.MAX_VALUE;

  /** Which of its bidder's two lines carries the next attempt. */
  int line;

  /** What carries the attempt in flight, if there is one, and to which gateway. */
  @Nullable Line via;

  /** Whether copies of the attempt in flight have begun. */
  boolean copied;

  int gateway;
  int failures;

  /** This one, unless it is a copy. */
  Sending original = this;

  /** In the original: how many attempts are in flight, copies included. */
  int inFlight;

  /** In the original: whether it needs no further attempt, and awaits none that counts. */
  boolean isOver;

  /** In the original: the page that has it in hand, until it is answered or over. */
  @Nullable Page holder;

  /** In the original: how many of the copies below are in flight. */
  int asides;

  /** Whether this is a copy that no retry waits for. */
  boolean isAside;

  Sending(Placed placed, Request request, Lot lot, int line) {
    this.placed = placed;
    this.request = request;
    this.lot = lot;
    this.key = placed.bid().key();
    this.line = line;
  }

  /** Told how each attempt ends. */
  interface Listener {
    /** The arguments are those of {@link Attempt}. */
    void ended(Sending sending, int gateway, boolean http, int status, String code, String body);
  }

  /** The same request, to be sent now while this attempt is still in flight. */
  Sending copy(long now) {
    inFlight++;
    return again(now, false);
  }

  /** The same, whether or not this is in flight. */
  Sending aside(long now) {
    asides++;
    return again(now, true);
  }

  private Sending again(long now, boolean isAside) {
    Sending copy = new Sending(placed, request, lot, line);
    copy.original = this;
    copy.sentAt = now;
    copy.isAside = isAside;
    return copy;
  }

  void release() {
    if (holder != null) {
      holder.release();
      holder = null;
    }
  }

  void written(long time) {
    writtenAt = time;
  }

  PlannedBid bid() {
    return placed.bid();
  }

  String message() {
    return Say.bid(lot, key, amount(), bid().max());
  }

  String httpRequest(String host, String token) {
    return Say.httpBid(host, token, lot, key, amount(), bid().max());
  }

  long amount() {
    return bid().amount() + (request.purpose() == Request.Purpose.REUSE ? Lot.Sale.STEP : 0);
  }
}
