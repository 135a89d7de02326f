package gavel.load.worker;

import gavel.client.GavelClient;
import gavel.load.plan.PlannedBid;
import gavel.load.wire.Network;
import gavel.load.wire.Reactor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Sends copies of a bid over HTTP, through other gateways, while its own gateway is silent. A
 * stream is pinged first, so a bid that is only waiting for its owner is not copied.
 */
final class Copies {
  private static final long PING_MICROS = GavelClient.COPY_AFTER.toNanos() / 1000 / 2;
  private static final long SWEEP_MICROS = 10_000;

  /**
   * Each of a program's takes a socket, and a worker has only so many. Further bids wait without a
   * copy.
   */
  private static final int MOST_IN_FLIGHT = 3_000;

  private record Sent(Sending sending, long at) {}

  private final Network network;
  private final Reactor reactor;
  private final Sending.Listener listener;
  private final IntFunction<Sender> senders;
  private final Function<PlannedBid, Line> spareLines;

  /** Oldest first, so that the many bids which are answered in time need no timer. */
  private final ArrayDeque<Sent> recent = new ArrayDeque<>();

  private final Map<Sending, HttpLine> inFlight = new LinkedHashMap<>();

  Copies(
      Network network,
      Sending.Listener listener,
      IntFunction<Sender> senders,
      Function<PlannedBid, Line> spareLines) {
    this.spareLines = spareLines;
    this.senders = senders;
    this.network = network;
    this.reactor = network.reactor();
    this.listener = listener;
    sweep();
  }

  /** Keeps an eye on an attempt that has just been sent. */
  void watch(Sending sending) {
    sending.copied = false;
    recent.add(new Sent(sending, sending.sentAt));
  }

  /** Sends an attempt's first copy now, unless it is itself a copy. */
  void hurry(Sending sending) {
    if (sending.original.equals(sending)) {
      begin(new Sent(sending, sending.sentAt));
    }
  }

  private void begin(Sent sent) {
    if (isWaiting(sent) && !sent.sending().copied) {
      sent.sending().copied = true;
      copy(sent, new ArrayList<>(List.of(sent.sending().gateway)));
    }
  }

  /** Hangs up on the copies that were sent before this time. */
  void expire(long sentBefore) {
    List.copyOf(inFlight.values()).forEach(line -> line.expire(sentBefore));
  }

  private void sweep() {
    while (!recent.isEmpty() && recent.element().at() + PING_MICROS <= reactor.now()) {
      ping(recent.remove());
    }
    reactor.at(reactor.now() + SWEEP_MICROS, this::sweep);
  }

  private void ping(Sent sent) {
    Line line = sent.sending().via;
    if (line == null || !isWaiting(sent)) {
      return;
    }
    long askedAt = reactor.now();
    line.ping();
    reactor.at(
        askedAt + copyAfter(sent) - PING_MICROS,
        () -> {
          if (line.heardSince(askedAt)) {
            ping(sent);
          } else {
            begin(sent);
          }
        });
  }

  private void copy(Sent sent, List<Integer> tried) {
    if (!isWaiting(sent)
        || inFlight.size() >= MOST_IN_FLIGHT
        || tried.size() > GavelClient.MOST_COPIES
        || IntStream.range(0, network.gateways().size()).allMatch(tried::contains)) {
      return;
    }
    int gateway = senders.apply(sent.sending().bid().bidder()).another(tried);
    tried.add(gateway);
    Sending copy = sent.sending().copy(reactor.now());
    if (spareLines.apply(copy.bid()) instanceof BrowserLine browser) {
      browser.send(copy, gateway);
    } else {
      var line = new HttpLine(network, gateway, senders.apply(copy.bid().bidder()), this::ended);
      inFlight.put(copy, line);
      line.send(copy);
    }
    reactor.at(reactor.now() + copyAfter(sent), () -> copy(sent, tried));
  }

  private long copyAfter(Sent sent) {
    return senders.apply(sent.sending().bid().bidder()).copyAfterMicros();
  }

  private void ended(
      Sending copy, int gateway, boolean http, int status, String code, String body) {
    Objects.requireNonNull(inFlight.remove(copy)).close();
    listener.ended(copy, gateway, http, status, code, body);
  }

  private static boolean isWaiting(Sent sent) {
    Sending sending = sent.sending();
    return sending.via != null && sending.sentAt == sent.at() && !sending.request.answered();
  }
}
