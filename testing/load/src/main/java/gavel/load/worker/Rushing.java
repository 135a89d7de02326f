package gavel.load.worker;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import gavel.load.page.Page;
import gavel.load.page.Pages;
import gavel.load.plan.Rush;
import gavel.load.trace.Rushed;
import gavel.load.wire.Reactor;
import java.util.ArrayList;
import java.util.List;

/**
 * A worker's pages in a {@link Rush}. They get their tokens beforehand, as from a house's email.
 * Each asks for its list when it is due, and is timed from then until it is current.
 */
final class Rushing {
  private static final long NOT_YET = Long.MIN_VALUE;
  private static final int STEP_MILLIS = 10;
  private static final int LEAST_TOKENS_AT_ONCE = 16;

  /** One page's coming. */
  final class Arrival {
    private final int watcher;
    private final int home;
    private final Page page;
    private long due;
    private long listedAt = NOT_YET;
    private long currentAt = NOT_YET;

    private Arrival(int watcher, int home, Page page) {
      this.watcher = watcher;
      this.home = home;
      this.page = page;
    }

    void joined() {
      currentAt = reactor.now();
    }

    private void come() {
      page.steer(
          () -> {
            listedAt = reactor.now();
            page.arrive();
          });
    }

    private Rushed.Times times() {
      return new Rushed.Times(home, millisUntil(listedAt), millisUntil(currentAt));
    }

    private long millisUntil(long time) {
      return time == NOT_YET
          ? Rushed.NEVER
          : Math.ceilDiv(time - due, 1000 * STEP_MILLIS) * STEP_MILLIS;
    }
  }

  private final Rush rush;
  private final Reactor reactor;
  private final List<Arrival> arrivals = new ArrayList<>();
  private int asked;
  private int withToken;
  private long start = NOT_YET;

  Rushing(Rush rush, Reactor reactor, Pages pages) {
    this.rush = rush;
    this.reactor = reactor;
    if (rush.happens()) {
      pages.useOnlyListedBroadcasters();
    }
  }

  Arrival add(int watcher, int home, Page page) {
    arrivals.add(new Arrival(watcher, home, page));
    return arrivals.getLast();
  }

  /** Each gateway issues as many as it can, so a sick one delays few. */
  void getTokens(int gateways) {
    for (int i = 0; i < Math.max(gateways, LEAST_TOKENS_AT_ONCE); i++) {
      askForToken(i % gateways);
    }
  }

  private void askForToken(int gateway) {
    if (asked < arrivals.size()) {
      Runnable then =
          () -> {
            withToken++;
            comeIfReady();
            // A guest's is there at once.
            reactor.at(reactor.now(), () -> askForToken(gateway));
          };
      arrivals.get(asked++).page.getToken(gateway, then);
    }
  }

  boolean isReady() {
    return withToken == arrivals.size();
  }

  void begin(long start) {
    this.start = start;
    arrivals.forEach(each -> each.due = start + rush.due(each.watcher));
    comeIfReady();
  }

  private void comeIfReady() {
    if (isReady() && start != NOT_YET) {
      arrivals.forEach(each -> reactor.at(each.due, each::come));
    }
  }

  Rushed record() {
    List<Rushed.Row> rows = new ArrayList<>();
    arrivals.stream()
        .collect(groupingBy(Arrival::times, counting()))
        .forEach((times, count) -> rows.add(new Rushed.Row(times, count.intValue())));
    return new Rushed(
        rows,
        arrivals.stream()
            .filter(each -> each.currentAt != NOT_YET)
            .mapToLong(each -> each.currentAt - start)
            .max()
            .orElse(Long.MIN_VALUE));
  }
}
