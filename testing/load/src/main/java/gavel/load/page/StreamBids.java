package gavel.load.page;

import gavel.load.plan.Lot;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Reactor;
import gavel.load.wire.Say;
import gavel.load.wire.StreamSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The bids that a page has made on its stream, as {@code client/stream.js} follows them. */
public final class StreamBids {
  /** While a bid is unanswered, a stream that has been quiet for this long is pinged. */
  private static final long PROBE_MICROS = 100_000;

  /** If it then says nothing for this long, it has faltered. */
  private static final long FALTER_MICROS = 200_000;

  /** One attempt at a bid. */
  public interface Attempt {
    String key();

    long amount();

    default void written(long time) {}

    /** The gateway seems to have frozen, so a copy is due. */
    default void faltered() {}

    /** The status is zero if no answer will come. */
    void ended(int gateway, int status, String code, String body);
  }

  private final Page page;
  private final Dialler dialler;
  private final Reactor reactor;
  private final List<Attempt> waiting = new ArrayList<>(0);
  private int gateway;

  StreamBids(Page page, Dialler dialler, Reactor reactor) {
    this.page = page;
    this.dialler = dialler;
    this.reactor = reactor;
  }

  /**
   * Call only while the page {@linkplain Page#bidsOnItsStream bids on its stream}. Returns the
   * gateway.
   */
  public int place(Lot lot, boolean max, Attempt attempt) {
    StreamSocket socket = Objects.requireNonNull(dialler.socket());
    socket.send(Say.bid(lot, attempt.key(), attempt.amount(), max, page.noteBid(lot)));
    socket.whenWritten(attempt::written);
    waiting.add(attempt);
    gateway = page.gateway();
    if (!page.isBusy()) {
      reactor.at(reactor.now() + PROBE_MICROS, () -> probe(attempt));
    }
    return gateway;
  }

  private void probe(Attempt attempt) {
    if (!isStillWaiting(attempt)) {
      return;
    }
    long heardAt = page.heardAt;
    if (reactor.now() - heardAt < PROBE_MICROS) {
      reactor.at(reactor.now() + PROBE_MICROS, () -> probe(attempt));
      return;
    }
    page.pingUnlessPinged();
    reactor.at(reactor.now() + FALTER_MICROS, () -> judge(attempt, heardAt));
  }

  private void judge(Attempt attempt, long heardAt) {
    if (isStillWaiting(attempt) && page.heardAt == heardAt) {
      page.falter();
      attempt.faltered();
    } else {
      probe(attempt);
    }
  }

  /** The worker's own delay in reading must not pass for the gateway's silence. */
  private boolean isStillWaiting(Attempt attempt) {
    if (waiting.contains(attempt)) {
      dialler.poll();
    }
    return waiting.contains(attempt);
  }

  /** Returns whether it answers a bid. */
  boolean take(Message answer) {
    for (Attempt attempt : waiting) {
      if (answer.answers(attempt.key(), attempt.amount())) {
        waiting.remove(attempt);
        if (answer.code().equals("use_gateway")) {
          attempt.ended(gateway, 0, "", "");
          return true;
        }
        boolean saved = answer.type().equals("receipt");
        attempt.ended(
            gateway,
            saved ? 201 : answer.status(),
            saved ? "receipt" : answer.code(),
            answer.text());
        return true;
      }
    }
    return false;
  }

  boolean isAnyWaiting() {
    return !waiting.isEmpty();
  }

  void failAll() {
    List<Attempt> cutOff = List.copyOf(waiting);
    waiting.clear();
    cutOff.forEach(attempt -> attempt.ended(gateway, 0, "", ""));
  }
}
