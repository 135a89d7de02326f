package gavel.load.worker;

import gavel.load.page.Page;
import gavel.load.page.StreamBids;
import java.util.ArrayDeque;
import java.util.Queue;

/** The stream of a bidder's page. */
final class PageLine implements Line {
  private final Page page;
  private final Copies copies;
  private final Sending.Listener listener;
  private final Queue<Sending> inFlight = new ArrayDeque<>(1);

  PageLine(Page page, Copies copies, Sending.Listener listener) {
    this.page = page;
    this.copies = copies;
    this.listener = listener;
  }

  @Override
  public boolean ready() {
    return page.bidsOnItsStream();
  }

  long copyAfterMicros() {
    return page.copyAfterMicros();
  }

  /** Whether an attempt at this request awaits its answer here. */
  boolean carries(Sending original) {
    return inFlight.stream().anyMatch(sending -> sending.original.equals(original));
  }

  @Override
  public void send(Sending sending) {
    sending.via = this;
    inFlight.add(sending);
    sending.gateway = page.bids().place(sending.lot, sending.bid().max(), new Attempt(sending));
  }

  @Override
  public void expire(long sentBefore) {
    if (!inFlight.isEmpty() && inFlight.element().sentAt < sentBefore) {
      page.drop();
    }
  }

  private final class Attempt implements StreamBids.Attempt {
    private final Sending sending;

    Attempt(Sending sending) {
      this.sending = sending;
    }

    @Override
    public String key() {
      return sending.key;
    }

    @Override
    public long amount() {
      return sending.amount();
    }

    @Override
    public void written(long time) {
      sending.written(time);
    }

    @Override
    public void faltered() {
      copies.hurry(sending);
    }

    @Override
    public void ended(int gateway, int status, String code, String body) {
      inFlight.remove(sending);
      listener.ended(sending, gateway, false, status, status == 0 ? DISCONNECTED : code, body);
    }
  }
}
