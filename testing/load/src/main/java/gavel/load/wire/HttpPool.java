package gavel.load.wire;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** HTTP requests over kept-alive connections that all of a worker's clients share. */
public final class HttpPool {
  private static final int MOST_IDLE_A_GATEWAY = 100;
  private static final int MOST_IN_TURN = 8;
  private static final long TIMEOUT_MICROS = 8_000_000;

  /** Told once how a request ended. */
  public interface Callback {
    /** The status is zero if no answer came. */
    void ended(int status, String body);
  }

  private final Network network;
  private final List<Deque<Slot>> idle;
  private final List<Deque<Runnable>> waiting;
  private final int[] inTurn;

  public HttpPool(Network network) {
    this.network = network;
    idle = Stream.<Deque<Slot>>generate(ArrayDeque::new).limit(network.gateways().size()).toList();
    waiting = Stream.<Deque<Runnable>>generate(ArrayDeque::new).limit(idle.size()).toList();
    inTurn = new int[idle.size()];
  }

  /** Opens a connection, which the next request to this gateway will take. */
  public void connect(int gateway) {
    new Slot(gateway).rest();
  }

  public void send(int gateway, String request, Callback callback) {
    if (idle.get(gateway).isEmpty()) {
      connect(gateway);
    }
    idle.get(gateway).removeLast().send(request, callback);
  }

  /**
   * Sends over a few connections, as a balancer does. With one for each late request, a worker that
   * fell behind would spend its time on handshakes, and fall further.
   */
  public void sendInTurn(int gateway, String request, Callback callback) {
    if (inTurn[gateway] == MOST_IN_TURN) {
      waiting.get(gateway).add(() -> sendInTurn(gateway, request, callback));
      return;
    }
    inTurn[gateway]++;
    send(
        gateway,
        request,
        (status, body) -> {
          inTurn[gateway]--;
          if (!waiting.get(gateway).isEmpty()) {
            network.reactor().at(network.reactor().now(), waiting.get(gateway).remove());
          }
          callback.ended(status, body);
        });
  }

  private final class Slot implements HttpSocket.Listener {
    private final Deque<Slot> peers;
    private final HttpSocket socket;
    private @Nullable Callback callback;
    private int requests;

    Slot(int gateway) {
      peers = idle.get(gateway);
      socket = HttpSocket.open(network.reactor(), network.gateways().get(gateway), this);
    }

    void send(String request, Callback callback) {
      this.callback = callback;
      socket.send(request);
      int number = ++requests;
      network.reactor().at(network.reactor().now() + TIMEOUT_MICROS, () -> timeOut(number));
    }

    private void timeOut(int request) {
      if (requests == request && callback != null) {
        socket.fail();
      }
    }

    void rest() {
      peers.add(this);
      if (peers.size() > MOST_IDLE_A_GATEWAY) {
        peers.remove().socket.close();
      }
    }

    @Override
    public void answered(int status, String body, boolean last) {
      if (!last && callback != null) {
        rest();
      }
      end(status, body);
    }

    @Override
    public void lost() {
      peers.remove(this);
      end(0, "");
    }

    private void end(int status, String body) {
      Callback waiting = callback;
      callback = null;
      if (waiting != null) {
        waiting.ended(status, body);
      }
    }
  }
}
