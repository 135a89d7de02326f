package gavel.load;

import static java.util.Objects.requireNonNullElse;

import gavel.load.fault.Fault;
import gavel.load.plan.Arrivals;
import gavel.load.plan.Clients;
import gavel.load.plan.Plan;
import gavel.load.plan.Rush;
import gavel.load.plan.Scenario;
import java.time.Instant;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that decide a run's traffic. All parts of one run must be given the same. */
final class PlanOptions {
  @Parameters(paramLabel = "SCENARIO", description = "One of ${COMPLETION-CANDIDATES}.")
  private Scenario scenario;

  @Option(
      names = "--clients",
      paramLabel = "KIND",
      description = "How watchers and bidders behave: ${COMPLETION-CANDIDATES}.")
  private Clients clients = Clients.PAGES;

  @Option(names = "--watchers", paramLabel = "N", description = "Clients that only watch.")
  private int watchers = 2_000;

  @Option(
      names = "--newcomers",
      paramLabel = "N",
      description = "More pages, which join the first gateway within a second during the bids.")
  private int newcomers;

  @Option(
      names = "--vanishing",
      paramLabel = "SHARE",
      description = "The share of watchers whose phones vanish during the bids, and return.")
  private double vanishing;

  @Option(
      names = "--redials",
      description = "Use enough workers for a gateway's watchers to dial again all at once.")
  private boolean redials;

  @Option(
      names = "--rush",
      paramLabel = "S",
      description = "The watchers come evenly over this time, and are timed until current.")
  private double rush;

  @Option(
      names = "--calm",
      paramLabel = "S",
      description = "With --rush: the time from the last of them until the bids.")
  private double calm = 20;

  @Option(names = "--bids", paramLabel = "N", description = "Bids to send, retries included.")
  private @Nullable Integer bids;

  @Option(names = "--seconds", paramLabel = "S", description = "How long the bids go on.")
  private @Nullable Double seconds;

  @Option(
      names = "--bidders",
      paramLabel = "N",
      description = "Default: one for ten bids, to 2,000; in first-bids, one for each.")
  private @Nullable Integer bidders;

  @Option(
      names = "--retries",
      paramLabel = "SHARE",
      description = "The share of bids that repeat an earlier one, from 0 to 0.5.")
  private @Nullable Double retries;

  @Option(
      names = "--unbounded-retries",
      description = "Retry all of a bidder's failed requests at once, as a careless client would.")
  private boolean unboundedRetries;

  @Option(
      names = "--turn",
      paramLabel = "MS",
      description = "In all-accepted, the length of each bidder's turn.")
  private double turn = 50;

  @Option(names = "--sales", paramLabel = "N", description = "Live sales, the hot lot's included.")
  private @Nullable Integer sales;

  @Option(
      names = "--closing",
      paramLabel = "N",
      description = "More lots, all due half-way through.")
  private @Nullable Integer closing;

  @Option(
      names = "--approval",
      description = "Register bidders, with approval and spending limits.")
  private boolean approval;

  @Option(
      names = "--pieces",
      description = "Price the lots of an evening's sales by the piece, and link them.")
  private boolean pieces;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  private @Nullable Long seed;

  /** With a start time, the run's name and default seed follow from it, so that all parts agree. */
  Plan plan(@Nullable Instant startAt, @Nullable Fault fault) {
    long millis = requireNonNullElse(startAt, Instant.now()).toEpochMilli();
    int bidCount = requireNonNullElse(bids, scenario.bids);
    boolean firstBids = scenario == Scenario.FIRST_BIDS;
    Plan plan =
        new Plan(
            scenario,
            clients,
            requireNonNullElse(seed, new SplittableRandom(millis).nextLong(1_000_000_000)),
            Long.toString(millis, 36),
            watchers,
            requireNonNullElse(
                bidders, firstBids ? bidCount : Math.clamp(bidCount / 10, 10, 2_000)),
            bidCount,
            requireNonNullElse(seconds, (double) scenario.seconds),
            requireNonNullElse(retries, firstBids ? 0 : 0.333),
            (long) (turn * 1000),
            requireNonNullElse(sales, scenario.sales),
            requireNonNullElse(
                closing, Math.max(scenario.closing, fault == null ? 0 : fault.closing)),
            fault == Fault.RESTART ? 2 : 0,
            approval,
            unboundedRetries,
            pieces,
            new Arrivals(newcomers, vanishing, redials, rush()));
    require(plan.watchers() >= 0 && plan.closing() >= 0, "a count cannot be negative");
    require(plan.bids() >= 2 && plan.bidders() >= 2, "--bids and --bidders must be at least 2");
    require(plan.seconds() >= 0.1 && plan.seconds() <= 3_600, "--seconds must be from 0.1 to 3600");
    require(plan.retries() >= 0 && plan.retries() <= 0.5, "--retries must be from 0 to 0.5");
    require(!firstBids || plan.bidders() >= plan.bids(), "first-bids needs a bidder for each bid");
    require(newcomers >= 0, "a count cannot be negative");
    require(vanishing >= 0 && vanishing <= 1, "--vanishing must be from 0 to 1");
    require(
        clients.arePages() || plan.arrivals().equals(Arrivals.NONE),
        "--newcomers, --vanishing and --rush need pages as clients");
    require(turn >= 0.1, "--turn must be at least 0.1");
    require(plan.sales() >= 1, "--sales must be at least 1");
    require(
        startAt == null || startAt.equals(Instant.ofEpochMilli(millis)),
        "--start-at is finer than 1 ms");
    return plan;
  }

  private Rush rush() {
    require(rush >= 0 && calm >= 0 && rush + calm <= 3_600, "--rush and --calm must be 0 to 3600");
    return rush == 0 ? Rush.NONE : new Rush((long) (rush * 1e6), (long) (calm * 1e6));
  }

  static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
