package gavel.gateway.auth;

import gavel.ports.Loop;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.Revocation;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Answers with what a test has recorded for the house h, on a clock that it advances. */
final class ScriptedDirectory implements Loop {
  private record Task(long at, Runnable body) {}

  private final HouseIds.Builder recorded = HouseIds.newBuilder().setHouse("h");

  private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::at));
  private long now;
  private final List<Revocation> revocations = new ArrayList<>();
  private long epoch;

  final List<Ask> asks = new ArrayList<>();
  int factsSent;
  boolean reachable = true;
  boolean hasOwner = true;
  boolean outOfTouch;

  void add(String issuer, String prefix) {
    recorded.addProvidersBuilder().setIssuer(issuer).setPrefix(prefix);
  }

  void revoke(String bidder, long at) {
    revocations.add(Revocation.newBuilder().setHouse("h").setName(bidder).setAt(at).build());
  }

  void revokeEveryone(String house, long at) {
    revocations.add(Revocation.newBuilder().setHouse(house).setEveryone(true).setAt(at).build());
  }

  void revokeEveryoneKeepingBiddersAfter(long forgottenAt, long at) {
    var everyone = Revocation.newBuilder().setHouse("h").setEveryone(true).setAt(at);
    revocations.add(everyone.setKeepsBiddersAfter(forgottenAt).build());
  }

  void recoverOnlyTheFirst(int kept) {
    revocations.subList(kept, revocations.size()).clear();
    epoch++;
  }

  /** Answers after a millisecond. */
  void ask(Ask ask, Consumer<Outcome<Answer>> done) {
    asks.add(ask);
    boolean forCopy = ask.hasListRevocations() && !ask.getListRevocations().getConfirmed();
    Outcome<Answer> outcome =
        reachable && (hasOwner || forCopy)
            ? new Outcome.Done<>(answer(ask).build())
            : new Outcome.Failed<>(Failure.NO_QUORUM);
    schedule(1_000_000, () -> done.accept(outcome));
  }

  private Answer.Builder answer(Ask ask) {
    if (ask.hasClaimIds()) {
      return Answer.newBuilder().setIds(recorded);
    }
    if (ask.hasRevoke()) {
      revocations.add(ask.getRevoke());
      return Answer.newBuilder().setRevocation(ask.getRevoke());
    }
    long start = Epoch.start(epoch);
    int next = (int) Math.max(0, ask.getListRevocations().getSince() - start);
    var page = Facts.newBuilder();
    while (next < revocations.size() && page.getFactsCount() < 1_000) {
      page.addFactsBuilder().setRevocation(revocations.get(next++)).setRevision(start + next);
      factsSent++;
    }
    return Answer.newBuilder()
        .setOutOfTouch(outOfTouch && !ask.getListRevocations().getConfirmed())
        .setFacts(page.setThrough(start + next).setMore(next < revocations.size()));
  }

  /** Time passes, and nothing runs. */
  void freeze(long millis) {
    now += millis * 1_000_000;
  }

  void pass(long millis) {
    long until = now + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.element().at() <= until) {
      Task task = tasks.remove();
      now = Math.max(now, task.at());
      task.body().run();
    }
    now = until;
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return millis();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(now + delayNanos, task));
  }
}
