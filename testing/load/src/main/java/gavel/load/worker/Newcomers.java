package gavel.load.worker;

import gavel.load.page.Page;
import gavel.load.page.Pages;
import gavel.load.plan.Arrivals;
import gavel.load.plan.Lot;
import gavel.load.plan.Workload;
import gavel.load.trace.Trace;
import gavel.load.wire.Client;
import gavel.load.wire.Messages;
import gavel.load.wire.Network;
import gavel.load.wire.Reactor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A worker's pages that join during the bids, each timed from when it was due until it is current.
 */
final class Newcomers implements Crowd {
  private final Workload workload;
  private final Network network;
  private final Pages pages;
  private final List<Newcomer> newcomers = new ArrayList<>();
  private final Map<Long, Integer> waits = new TreeMap<>();
  private int asked;
  private int withToken;
  private int joined;

  Newcomers(Assignment assignment, Workload workload, Reactor reactor, Messages messages)
      throws IOException {
    this.workload = workload;
    Trace.Share share = assignment.share();
    var random = new SplittableRandom(-workload.plan().seed() - share.index());
    network = new Network(reactor, assignment.target().addresses().subList(0, 1), messages, random);
    pages = new Pages(network, assignment.target());
    List<Lot> lots = workload.lotsOf(workload.lots().getFirst().sale());
    for (int id = share.index(); id < workload.plan().arrivals().newcomers(); id += share.count()) {
      newcomers.add(new Newcomer("n" + id, lots));
    }
    while (asked < Math.min(Pages.JOINING_AT_ONCE, newcomers.size())) {
      askForToken();
    }
  }

  private void askForToken() {
    if (asked < newcomers.size()) {
      Page page = newcomers.get(asked++).page;
      Runnable then =
          () -> {
            page.prepareHellos();
            withToken++;
            askForToken();
          };
      page.load(then);
    }
  }

  @Override
  public boolean connected() {
    return withToken == newcomers.size();
  }

  @Override
  public void begin(long start) {
    pages.countFrom(start);
    for (Newcomer each : newcomers) {
      each.due = start + workload.plan().arrival() + network.random().nextLong(Arrivals.MICROS);
      each.page.begin();
      network.reactor().at(each.due, each.page::arrive);
    }
  }

  @Override
  public boolean finished() {
    return joined == newcomers.size();
  }

  @Override
  public Trace.Reads reads() {
    return pages.reads();
  }

  @Override
  public Trace.Links links() {
    return new Trace.Links(0, waits, newcomers.size() - joined, 0, pages.streams(), List.of());
  }

  private final class Newcomer implements Client.Listener {
    final Page page;
    long due;

    Newcomer(String name, List<Lot> lots) {
      page = pages.add(name, lots, 0, 0, this);
    }

    @Override
    public void joined() {
      joined++;
      waits.merge(Math.ceilDiv(network.reactor().now() - due, 1000), 1, Integer::sum);
    }
  }
}
