package gavel.gateway.auth;

import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.HouseIds;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Answers claims with what a test has recorded for the house h, on a clock that it advances. */
final class ScriptedDirectory implements Loop {
  private record Task(long at, Runnable body) {}

  private final HouseIds.Builder recorded = HouseIds.newBuilder().setHouse("h");

  private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::at));
  private long now;
  boolean reachable = true;

  void add(String issuer, String prefix) {
    recorded.addProvidersBuilder().setIssuer(issuer).setPrefix(prefix);
  }

  void ask(Ask ask, Consumer<Outcome<Answer>> done) {
    done.accept(
        reachable
            ? new Outcome.Done<>(Answer.newBuilder().setIds(recorded).build())
            : new Outcome.Failed<>(Failure.NO_QUORUM));
  }

  void pass(long millis) {
    long until = now + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.element().at() <= until) {
      Task task = tasks.remove();
      now = task.at();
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
