package gavel.load.worker;

import gavel.load.plan.Lot;
import gavel.load.trace.Violation.Promise;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Network;
import gavel.load.wire.Say;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A bidder's signed-in WebSocket. */
final class StreamLine extends Device implements Line {
  private final String token;
  private final Sending.Listener listener;
  private final Consumer<Message> notices;
  private final ArrayDeque<Sending> inFlight = new ArrayDeque<>();
  private final Map<Integer, Long> newest = new HashMap<>();
  private List<Lot> watched = List.of();
  private boolean signedIn;
  private boolean pinged;
  private long heardAt;

  /** The stream that takes over when this one's gateway has said that it is stopping. */
  private @Nullable StreamLine successor;

  StreamLine(
      Network network,
      int gateway,
      String token,
      Sending.Listener listener,
      Consumer<Message> notices) {
    super(network, gateway, 0);
    this.token = token;
    this.listener = listener;
    this.notices = notices;
    connect();
  }

  /** Follows these lots as well, now and after every reconnect. */
  void watchAll(List<Lot> lots) {
    watched = lots;
    if (isOpen()) {
      lots.forEach(lot -> send(Say.watch(lot, -1)));
    }
  }

  @Override
  public boolean ready() {
    return signedIn || (successor != null && successor.ready());
  }

  @Override
  boolean reconnects() {
    return successor == null;
  }

  @Override
  public void send(Sending sending) {
    if (successor != null && successor.ready()) {
      successor.send(sending);
      return;
    }
    sending.via = this;
    sending.gateway = gateway;
    inFlight.add(sending);
    send(sending, sending.message());
  }

  @Override
  public void ping() {
    if (!pinged) {
      pinged = true;
      send(Say.PING);
    }
  }

  @Override
  public boolean heardSince(long time) {
    return heardAt >= time;
  }

  @Override
  public void expire(long sentBefore) {
    if (successor != null) {
      successor.expire(sentBefore);
    }
    if (!inFlight.isEmpty() && inFlight.element().sentAt < sentBefore) {
      drop();
    }
  }

  @Override
  void onOpen() {
    send(Say.auth(token));
    send(Say.PING);
    watchAll(watched);
  }

  @Override
  void onMessage(Message message) {
    pinged = false;
    heardAt = network.reactor().now();
    switch (message.type()) {
      case "pong" -> signedIn = true;
      case "receipt" -> {
        newest.merge(message.lot(), message.version(), Math::max);
        answer(message, 201, "receipt");
      }
      case "error" -> answer(message, message.status(), message.code());
      case "lot" -> {
        long floor = newest.merge(message.lot(), message.version(), Math::max);
        if (message.version() < floor) {
          network.messages().reject(Promise.ORDER, "a bidder who had seen " + floor, message);
        }
      }
      case "reconnect" -> {
        successor = new StreamLine(network, network.another(gateway), token, listener, notices);
        successor.watchAll(watched);
      }
      case "outbid", "won" -> notices.accept(message);
      default -> {}
    }
  }

  private void answer(Message message, int status, String code) {
    for (Iterator<Sending> each = inFlight.iterator(); each.hasNext(); ) {
      Sending sending = each.next();
      if (message.answers(sending.key, sending.amount())) {
        each.remove();
        listener.ended(sending, gateway, false, status, code, message.text());
        // One read can hold milliseconds' worth of answers, and a bid that is due cannot wait.
        network.reactor().runDue();
        return;
      }
    }
    network.messages().reject(Promise.RIGHT_ANSWERS, "an answer to no request", message);
  }

  @Override
  void onLoss() {
    signedIn = false;
    List<Sending> cutOff = new ArrayList<>(inFlight);
    inFlight.clear();
    cutOff.forEach(sending -> listener.ended(sending, gateway, false, 0, DISCONNECTED, ""));
  }
}
