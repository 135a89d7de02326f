package gavel.gateway.api;

import gavel.ports.Loop;
import gavel.protocol.auction.Query;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Lets all who ask a lane for the same public page at once share one query and one rendering. Each
 * shares only a query that is sent after they asked, so no answer is older than an unshared one
 * could be. Used on one lane.
 */
final class CommonReads {
  /** A crowd's queries are this far apart, so an owner's work does not grow with the crowd. */
  private static final long REST_NANOS = 20_000_000;

  /** So many may follow each other at once, as one client's do. */
  private static final int PROMPT_ROUNDS = 4;

  /**
   * One request.
   *
   * @param read makes an answer that all may have
   */
  record Asker(Read read, Consumer<FullHttpResponse> reply) {}

  /** Takes the time from which to count its deadline at the earliest, and gives that back. */
  interface Read {
    void start(long from, ObjLongConsumer<FullHttpResponse> done);
  }

  private static final class Page {
    List<Asker> waiting = new ArrayList<>();
    boolean isBeingRead;
    int rounds;
    int rests;

    /** A wait for an import puts off the deadline of all who were waiting meanwhile. */
    long deadlinesFrom = Long.MIN_VALUE;
  }

  private final Loop loop;
  private final Map<Query, Page> pages = new HashMap<>();

  CommonReads(Loop loop) {
    this.loop = loop;
  }

  void ask(Query query, Asker asker) {
    Page page = pages.computeIfAbsent(query, _ -> new Page());
    page.waiting.add(asker);
    readIfDue(query, page);
  }

  private void readIfDue(Query query, Page page) {
    if (page.isBeingRead || (page.rests > 0 && page.rounds >= PROMPT_ROUNDS)) {
      return;
    }
    if (page.waiting.isEmpty()) {
      pages.computeIfPresent(query, (_, _) -> page.rests > 0 ? page : null);
      return;
    }
    List<Asker> askers = page.waiting;
    page.waiting = new ArrayList<>();
    page.isBeingRead = true;
    page.rounds++;
    page.rests++;
    loop.schedule(
        REST_NANOS,
        () -> {
          page.rests--;
          readIfDue(query, page);
        });
    // The first has the earliest deadline.
    askers
        .getFirst()
        .read()
        .start(
            page.deadlinesFrom,
            (response, from) -> {
              page.deadlinesFrom = from;
              if (response.status().code() == 503) {
                // Those who came meanwhile have no time left to find that out again.
                askers.addAll(page.waiting);
                page.waiting.clear();
              }
              askers.forEach(each -> each.reply().accept(response.retainedDuplicate()));
              response.release();
              page.isBeingRead = false;
              readIfDue(query, page);
            });
  }
}
