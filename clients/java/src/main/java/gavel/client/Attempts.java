package gavel.client;

import gavel.client.Exchange.Ending;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The attempts at one request, made in rounds. The oldest that is still open outlives its round, or
 * else one gateway's prompt refusals would cancel another's slow answer every time.
 */
final class Attempts implements AutoCloseable {
  private record Ended(int number, Ending ending) {}

  private final HttpClient http;
  private final List<URI> gateways;
  private final Stopwatch stopwatch;
  private final Function<URI, HttpRequest> request;
  private final BlockingQueue<Ended> endings = new LinkedBlockingQueue<>();
  private final NavigableMap<Integer, Exchange> open = new TreeMap<>();
  private int sent;

  /** Whether an attempt was given up before its answer. */
  private boolean cancelled;

  /** Of the attempts that may have been carried out, the first unanswered, or else the last. */
  private @Nullable Ending doubt;

  Attempts(
      HttpClient http,
      List<URI> gateways,
      Stopwatch stopwatch,
      Function<URI, HttpRequest> request) {
    this.http = http;
    this.gateways = gateways;
    this.stopwatch = stopwatch;
    this.request = request;
  }

  /**
   * One round: an attempt, and copies through the next gateways while it is unanswered. Returns any
   * final answer, or else the round's first temporary one, or else its last failure.
   */
  Ending race(int first, int copies, Duration copyAfter) throws InterruptedException {
    int start = sent;
    while (true) {
      if (endings.isEmpty() && sent - start <= copies) {
        send((first + sent - start) % gateways.size());
      }
      open.values().forEach(Exchange::endIfStalled);
      Ended ended = stopwatch.poll(endings, copyAfter);
      if (ended == null) {
        continue;
      }
      Ending ending = take(ended);
      boolean decides = ending.answer() != null || open.tailMap(start).isEmpty();
      if (ending.isFinal() || (ended.number() >= start && decides)) {
        while (open.size() > 1) {
          open.pollLastEntry().getValue().cancel();
          cancelled = true;
        }
        return ending;
      }
    }
  }

  /**
   * The final answer to an attempt that is still open, if it gets one. Otherwise any ending that
   * leaves doubt, since the latest speaks only of its own attempt.
   */
  Ending lastWord(Ending latest) throws InterruptedException {
    while (!open.isEmpty() || !endings.isEmpty()) {
      open.values().forEach(Exchange::endIfStalled);
      Ended ended = stopwatch.poll(endings, GavelClient.COPY_AFTER);
      if (ended != null && take(ended).isFinal()) {
        return ended.ending();
      }
    }
    return doubt == null ? latest : doubt;
  }

  /** Whether an attempt may have been carried out: one that has ended, or was never answered. */
  boolean isInDoubt() {
    return doubt != null || cancelled || !open.isEmpty();
  }

  private Ending take(Ended ended) {
    open.remove(ended.number());
    Ending ending = ended.ending();
    if (ending.leavesDoubt() && (doubt == null || doubt.answer() != null)) {
      doubt = ending;
    }
    return ending;
  }

  private void send(int gateway) {
    int number = sent++;
    open.put(
        number,
        new Exchange(
            http,
            request.apply(gateways.get(gateway)),
            gateway,
            stopwatch,
            ending -> endings.add(new Ended(number, ending))));
  }

  @Override
  public void close() {
    open.values().forEach(Exchange::cancel);
  }
}
