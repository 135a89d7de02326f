package gavel.load.worker;

import gavel.client.Answer;
import gavel.load.wire.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * A page's HTTP connections, which all its bids and their copies share. As in a browser, a request
 * that finds none idle has another opened, and then takes whichever is ready first.
 */
final class BrowserLine implements Line {
  private static final int MOST_TO_A_GATEWAY = 6;

  private final Network network;
  private final Sender sender;
  private final Sending.Listener listener;
  private final Map<Integer, Pool> pools = HashMap.newHashMap(2);
  private int gateway;

  BrowserLine(Network network, int gateway, Sender sender, Sending.Listener listener) {
    this.network = network;
    this.gateway = gateway;
    this.sender = sender;
    this.listener = listener;
  }

  @Override
  public void connectAhead() {
    pool(gateway).open();
  }

  @Override
  public boolean ready() {
    return true;
  }

  @Override
  public void send(Sending sending) {
    send(sending, gateway);
  }

  void send(Sending sending, int through) {
    sending.via = this;
    sending.gateway = through;
    Pool pool = pool(through);
    pool.queued.add(sending);
    pool.deal();
  }

  @Override
  public void expire(long sentBefore) {
    List.copyOf(pools.values()).forEach(pool -> pool.expire(sentBefore));
  }

  private Pool pool(int through) {
    return pools.computeIfAbsent(through, Pool::new);
  }

  private final class Pool {
    final int through;
    final List<Slot> slots = new ArrayList<>(1);
    final Queue<Sending> queued = new ArrayDeque<>(1);

    Pool(int through) {
      this.through = through;
    }

    void open() {
      slots.add(new Slot());
    }

    void deal() {
      // The page cancels the copies of a bid that has its answer.
      for (Sending cancelled : queued.stream().filter(it -> it.request.answered()).toList()) {
        queued.remove(cancelled);
        listener.ended(cancelled, through, true, 0, DISCONNECTED, "");
      }
      int opening = 0;
      for (Slot slot : slots) {
        if (!slot.isReady) {
          opening++;
        } else if (slot.sending == null && !queued.isEmpty()) {
          slot.write(queued.remove());
        }
      }
      for (; opening < queued.size() && slots.size() < MOST_TO_A_GATEWAY; opening++) {
        open();
      }
    }

    void expire(long sentBefore) {
      for (Slot slot : List.copyOf(slots)) {
        Sending waiting = slot.isReady ? slot.sending : queued.peek();
        if (waiting != null && waiting.sentAt < sentBefore) {
          slot.socket.fail();
        }
      }
      while (!queued.isEmpty() && queued.element().sentAt < sentBefore) {
        end(queued.remove(), 0, DISCONNECTED, "");
      }
    }

    /** The next request goes where the last was settled, or else to the next gateway. */
    void end(Sending sending, int status, String code, String body) {
      if (Answer.settles(status)) {
        gateway = through;
      } else if (gateway == through && !sending.request.answered()) {
        gateway = sender.another(List.of(through));
      }
      listener.ended(sending, through, true, status, code, body);
    }

    private final class Slot extends HttpSlot {
      boolean isReady;

      Slot() {
        super(network, sender, Pool.this.through);
      }

      @Override
      public void ready() {
        isReady = true;
        deal();
      }

      @Override
      public void answered(int status, String body, boolean last) {
        super.answered(status, body, last);
        deal();
      }

      @Override
      void leave() {
        slots.remove(this);
      }

      @Override
      void ended(Sending asked, int status, String code, String body) {
        end(asked, status, code, body);
      }

      @Override
      public void lost() {
        leave();
        Sending failed = isReady ? sending : queued.poll();
        sending = null;
        if (failed != null) {
          end(failed, 0, DISCONNECTED, "");
        }
        deal();
      }
    }
  }
}
