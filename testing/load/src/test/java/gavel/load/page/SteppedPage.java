package gavel.load.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.load.plan.Arrivals;
import gavel.load.plan.Clients;
import gavel.load.plan.Lot;
import gavel.load.plan.Plan;
import gavel.load.plan.Scenario;
import gavel.load.plan.Target;
import gavel.load.plan.Workload;
import gavel.load.wire.Client;
import gavel.load.wire.Messages;
import gavel.load.wire.Network;
import gavel.load.wire.Reactor;
import gavel.load.wire.RunClock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;

/**
 * One of the load tool's pages, for {@code clients/web/e2e/traffic.js}, on a clock that moves only
 * when it is told to. It answers each line of input with the violations that it has found so far.
 *
 * <p>Its arguments are the run's name, a staff token and the gateways.
 */
public final class SteppedPage {
  private final Reactor reactor;
  private final Messages messages;
  private final Lot lot;
  private final Page page;
  private long now;

  private SteppedPage(String run, Target target) throws IOException {
    Workload workload =
        new Workload(
            new Plan(
                Scenario.HOT_LOT,
                Clients.PAGES,
                1,
                run,
                1,
                2,
                2,
                1,
                0,
                0,
                1,
                0,
                0,
                false,
                false,
                false,
                Arrivals.NONE));
    lot = workload.lots().getFirst();
    reactor = new Reactor(new RunClock(() -> now), 1_000, target);
    messages = new Messages(workload, reactor);
    Network network = new Network(reactor, target.addresses(), messages, new SplittableRandom(1));
    page =
        new Pages(network, target)
            .add(new Page.Visit("visitor", workload.lots(), 0, 0, 0), new Client.Listener() {});
    page.begin();
    page.connect();
  }

  public static void main(String[] args) throws Exception {
    List<URI> gateways = Arrays.stream(args).skip(2).map(URI::create).toList();
    Target target = new Target(gateways, args[1], gateways.getFirst(), "");
    new SteppedPage(args[0], target).serve();
  }

  private void serve() throws Exception {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    while (true) {
      FutureTask<String> next = new FutureTask<>(input::readLine);
      Thread.ofPlatform().daemon().start(next);
      reactor.runUntil(next::isDone);
      String line = next.get();
      if (line == null) {
        return;
      }
      reactor.afterInput(() -> obey(line.split(" ", 2)));
    }
  }

  private void obey(String[] words) {
    long number = Long.parseLong(words[1]);
    switch (words[0]) {
      case "wait" -> now += 1000 * number;
      case "bid" -> page.bids().place(lot, true, new Bid(number));
      default -> throw new IllegalArgumentException(words[0]);
    }
    reactor.runDue();
    System.out.println(messages.violations());
  }

  private final class Bid implements StreamBids.Attempt {
    private final String key;
    private final long amount;

    Bid(long amount) {
      this.key = "k" + amount;
      this.amount = amount;
    }

    @Override
    public long amount() {
      return amount;
    }

    @Override
    public String key() {
      return key;
    }

    @Override
    public void ended(int gateway, int status, String code, String body) {
      page.answered(lot, status, code, body);
    }
  }
}
