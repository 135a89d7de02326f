package gavel.load.worker;

import gavel.load.wire.Reactor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes a page's waiting bids back to its stream, as {@code client/http.js} does: each of them when
 * the stream begins to take bids, and one that a gateway leaves unanswered when its copy is due.
 */
final class StreamCopies {
  private static final long SWEEP_MICROS = 20_000;

  private static final class Waiting {
    final PageLine line;
    boolean wasReady;

    /** When the last attempt was sent that has been copied. */
    long copiedFrom = Long.MIN_VALUE;

    Waiting(PageLine line) {
      this.line = line;
      wasReady = line.ready();
    }
  }

  private final Reactor reactor;
  private final Map<Sending, Waiting> waiting = new LinkedHashMap<>();

  StreamCopies(Reactor reactor) {
    this.reactor = reactor;
    sweep();
  }

  /** Call when a page's bid fails, or goes another way than its stream. */
  void watch(Sending sending, PageLine line) {
    waiting.computeIfAbsent(sending, _ -> new Waiting(line));
  }

  private void sweep() {
    waiting.keySet().removeIf(sending -> sending.isOver || sending.request.answered());
    List.copyOf(waiting.entrySet()).forEach(each -> review(each.getKey(), each.getValue()));
    reactor.at(reactor.now() + SWEEP_MICROS, this::sweep);
  }

  private void review(Sending sending, Waiting bid) {
    long now = reactor.now();
    boolean isReady = bid.line.ready();
    boolean isStuck =
        sending.via != null
            && sending.sentAt != bid.copiedFrom
            && now - sending.sentAt >= bid.line.copyAfterMicros();
    if (isReady && (isStuck || !bid.wasReady) && !bid.line.carries(sending)) {
      bid.copiedFrom = sending.sentAt;
      bid.line.send(sending.aside(now));
    }
    bid.wasReady = isReady;
  }
}
