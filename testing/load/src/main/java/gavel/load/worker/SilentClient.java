package gavel.load.worker;

import gavel.load.plan.Lot;
import gavel.load.trace.State;
import gavel.load.trace.Violation.Promise;
import gavel.load.wire.Client;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Network;
import gavel.load.wire.Say;
import java.util.Arrays;
import java.util.List;

/** The cheapest watcher that a gateway can have. It names its lots, and says no more. */
final class SilentClient extends Device implements Client {
  private final List<Lot> lots;
  private final int firstIndex;
  private final long[] held;
  private final boolean slow;
  private final GatewayLiveness liveness;
  private final Client.Listener listener;

  /** One bit for each lot whose state has yet to come on this connection. */
  private long awaited;

  private boolean joined;
  private boolean begun;

  /** The lots' indexes are consecutive. A slow reader has a {@code receiveBuffer} above zero. */
  SilentClient(
      Network network,
      List<Lot> lots,
      int gateway,
      int receiveBuffer,
      GatewayLiveness liveness,
      Client.Listener listener) {
    super(network, gateway, receiveBuffer);
    this.lots = lots;
    this.liveness = liveness;
    this.listener = listener;
    firstIndex = lots.getFirst().index();
    slow = receiveBuffer > 0;
    held = new long[lots.size()];
    Arrays.fill(held, -1);
  }

  @Override
  public void begin() {
    begun = true;
    if (isOpen()) {
      watchAll();
    }
  }

  private void watchAll() {
    // Order must hold across a reconnect whether or not the client says what it holds.
    boolean withSince = network.random().nextBoolean();
    for (int i = 0; i < held.length; i++) {
      send(Say.watch(lots.get(i), withSince ? held[i] : -1));
    }
    awaited = (1L << held.length) - 1;
  }

  @Override
  void onOpen() {
    liveness.heard(gateway);
    if (!joined) {
      joined = true;
      listener.joined();
    }
    if (begun) {
      watchAll();
    }
  }

  @Override
  void onLoss() {
    listener.lost(
        Math.max(listeningSince, network.reactor().now() - liveness.silentMicros(gateway)));
  }

  @Override
  void onMessage(Message message) {
    // What a slow reader reads may have been sent long ago.
    if (!slow || message.type().equals("pong")) {
      liveness.heard(gateway);
    }
    int slot = message.lot() - firstIndex;
    boolean watched = slot >= 0 && slot < held.length;
    State state = message.state();
    if (watched && state != null) {
      held[slot] = Math.max(held[slot], state.version());
      listener.shown(state, message);
      awaited &= ~(1L << slot);
      if (awaited == 0) {
        listener.current();
      }
    } else if (watched && message.type().equals("stale")) {
      listener.stale();
    } else if (!message.type().equals("pong")) {
      network.messages().reject(Promise.RIGHT_ANSWERS, "a watcher was sent", message);
    }
  }
}
