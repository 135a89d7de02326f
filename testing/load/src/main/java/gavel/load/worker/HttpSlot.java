package gavel.load.worker;

import gavel.client.Json;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Violation.Promise;
import gavel.load.wire.HttpSocket;
import gavel.load.wire.Network;
import org.jspecify.annotations.Nullable;

/** One of a line's HTTP connections, which carries one bid at a time. */
abstract class HttpSlot implements HttpSocket.Listener {
  final int through;
  final HttpSocket socket;
  @Nullable Sending sending;

  private final Network network;
  private final Sender sender;

  HttpSlot(Network network, Sender sender, int through) {
    this.network = network;
    this.sender = sender;
    this.through = through;
    socket = HttpSocket.open(network.reactor(), network.gateways().get(through), this);
  }

  /** The connection takes no more requests. */
  abstract void leave();

  abstract void ended(Sending asked, int status, String code, String body);

  void write(Sending next) {
    sending = next;
    socket.send(sender.request(next, through));
    socket.whenWritten(next::written);
  }

  @Override
  public void answered(int status, String body, boolean last) {
    if (last) {
      leave();
    }
    Sending asked = sending;
    sending = null;
    if (asked == null) {
      // A 408 is how some balancers say that they are closing an idle connection.
      if (status != 408) {
        network.messages().reject(Promise.RIGHT_ANSWERS, "a " + status + " to no request: " + body);
      }
    } else if (status >= 500 && !body.startsWith("{")) {
      // A balancer's own page says nothing of the bid.
      ended(asked, 0, Attempt.ERROR_PAGE, "");
    } else {
      String code =
          status == 201 ? "receipt" : Json.MAPPER.readTree(body).path("code").asString("");
      ended(asked, status, code, body);
    }
  }
}
