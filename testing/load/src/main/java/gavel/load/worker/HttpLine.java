package gavel.load.worker;

import gavel.load.wire.Network;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A program's HTTP connections. It opens another for a request that finds all of them busy. */
final class HttpLine implements Line {
  private static final int MOST_CONNECTIONS = 6;

  private final Network network;
  private final Sender sender;
  private final Sending.Listener listener;
  private final List<Slot> slots = new ArrayList<>();
  private int gateway;

  HttpLine(Network network, int gateway, Sender sender, Sending.Listener listener) {
    this.network = network;
    this.gateway = gateway;
    this.sender = sender;
    this.listener = listener;
  }

  @Override
  public void connectAhead() {
    slots.add(new Slot());
  }

  void close() {
    slots.forEach(slot -> slot.socket.close());
  }

  private @Nullable Slot idle() {
    for (Slot slot : slots) {
      if (slot.sending == null) {
        return slot;
      }
    }
    return null;
  }

  @Override
  public boolean ready() {
    return slots.size() < MOST_CONNECTIONS || idle() != null;
  }

  @Override
  public void send(Sending sending) {
    sending.via = this;
    Slot slot = idle();
    if (slot == null) {
      slot = new Slot();
      slots.add(slot);
    }
    sending.gateway = slot.through;
    slot.write(sending);
  }

  @Override
  public void expire(long sentBefore) {
    for (Slot slot : List.copyOf(slots)) {
      if (slot.sending != null && slot.sending.sentAt < sentBefore) {
        slot.socket.fail();
      }
    }
  }

  private final class Slot extends HttpSlot {
    Slot() {
      super(network, sender, gateway);
    }

    @Override
    public void lost() {
      leave();
      Sending failed = sending;
      sending = null;
      if (failed != null) {
        ended(failed, 0, DISCONNECTED, "");
      }
    }

    @Override
    void leave() {
      slots.remove(this);
      if (gateway == through) {
        gateway = sender.another(List.of(gateway));
      }
    }

    @Override
    void ended(Sending asked, int status, String code, String body) {
      listener.ended(asked, through, true, status, code, body);
    }
  }
}
