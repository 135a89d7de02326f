package gavel.load.worker;

import gavel.client.Json;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Violation.Promise;
import gavel.load.wire.HttpSocket;
import gavel.load.wire.Network;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A program's HTTP connections. It opens another for a request that finds all of them busy. */
final class HttpLine implements Line {
  private static final int MOST_CONNECTIONS = 6;

  /** An answer as an attempt records it. */
  record Reply(int status, String code, String body) {
    static Reply of(Network network, boolean wasAsked, int status, String body) {
      // A 408 is how some balancers say that they are closing an idle connection.
      if (!wasAsked && status != 408) {
        network.messages().reject(Promise.RIGHT_ANSWERS, "a " + status + " to no request: " + body);
      }
      if (!wasAsked || (status >= 500 && !body.startsWith("{"))) {
        // A balancer's own page says nothing of the bid.
        return new Reply(0, Attempt.ERROR_PAGE, "");
      }
      String code =
          status == 201 ? "receipt" : Json.MAPPER.readTree(body).path("code").asString("");
      return new Reply(status, code, body);
    }
  }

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
    slot.sending = sending;
    sending.gateway = slot.through;
    slot.socket.send(sender.request(sending, slot.through));
    slot.socket.whenWritten(sending::written);
  }

  @Override
  public void expire(long sentBefore) {
    for (Slot slot : List.copyOf(slots)) {
      if (slot.sending != null && slot.sending.sentAt < sentBefore) {
        slot.socket.fail();
      }
    }
  }

  private final class Slot implements HttpSocket.Listener {
    final int through = gateway;
    final HttpSocket socket =
        HttpSocket.open(network.reactor(), network.gateways().get(through), this);
    @Nullable Sending sending;

    @Override
    public void answered(int status, String body, boolean last) {
      if (last) {
        leave();
      }
      Reply reply = Reply.of(network, sending != null, status, body);
      end(reply.status(), reply.code(), reply.body());
    }

    @Override
    public void lost() {
      leave();
      end(0, DISCONNECTED, "");
    }

    private void leave() {
      slots.remove(this);
      if (gateway == through) {
        gateway = sender.another(List.of(gateway));
      }
    }

    private void end(int status, String code, String body) {
      Sending ended = sending;
      sending = null;
      if (ended != null) {
        listener.ended(ended, through, true, status, code, body);
      }
    }
  }
}
