package gavel.ledger.archive;

import gavel.ledger.disk.Keyspace;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.ports.Background;
import gavel.protocol.archive.Run;
import gavel.protocol.directory.Pairs;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a replica with no leader the archive's entries, and first a snapshot if it needs one. */
final class CatchUp {
  private static final long REST_NANOS = 10_000_000;

  private final Replica replica;
  private final ShardHistory history;
  private final ShardHistory.Tail tail;
  private final Background background;
  private final Services services;
  private @Nullable Keyspace staging;
  private boolean over;
  private String trouble = "";

  /** Begins at once. */
  CatchUp(
      Replica replica,
      ShardHistory history,
      ShardHistory.Tail tail,
      Archive archive,
      Services services) {
    this.replica = replica;
    this.history = history;
    this.tail = tail;
    this.background = archive.background();
    this.services = services;
    long commit = replica.raft().commitIndex();
    fetch(
        () ->
            history.chain(
                tail.name(), run -> run.hasSnapshot() || run.getAfter().getIndex() <= commit),
        chain -> {
          if (chain.getFirst().getAfter().getIndex() <= commit) {
            replay(chain);
          } else {
            staging = services.keyspaces().open(services.keyspaces().newId());
            load(chain, staging, 0);
          }
        });
  }

  boolean isOver() {
    return over;
  }

  /** Why it ended early, or "". */
  String trouble() {
    return trouble;
  }

  private void load(List<Run> chain, Keyspace into, int first) {
    Run run = chain.getFirst();
    if (first < run.getSnapshot().getParts()) {
      fetch(
          () -> history.parts(run.getSnapshot(), first),
          parts -> {
            for (Pairs part : parts) {
              Runnable next =
                  part.equals(parts.getLast())
                      ? () -> load(chain, into, first + parts.size())
                      : () -> {};
              services.keyspaces().load(into, ShardHistory.pairsOf(part), part.getLast(), next);
            }
          });
    } else if (isWanted()) {
      staging = null;
      replica.installArchived(run.getAfter(), into);
      replay(chain);
    }
  }

  private void replay(List<Run> chain) {
    learn(history.entries(chain, replica.raft().commitIndex(), tail.lastSegment(), 0));
  }

  /** The replica applies what it has before it is given more, which bounds its memory. */
  private void learn(ShardHistory.Entries entries) {
    if (!isWanted()) {
      return;
    }
    if (replica.state().index() < replica.raft().commitIndex()) {
      services.loop().schedule(REST_NANOS, () -> learn(entries));
      return;
    }
    fetch(
        entries::next,
        some -> {
          if (some.isEmpty()) {
            end("");
          } else if (replica.raft().learn(some)) {
            replica.wake();
            learn(entries);
          } else {
            end("this disk holds another history than the archive");
          }
        });
  }

  private <T> void fetch(Background.Job<T> job, Consumer<T> then) {
    background.run(
        job,
        result -> {
          if (isWanted()) {
            then.accept(result);
          }
        },
        failure -> end(LogStream.describe(failure)));
  }

  private boolean isWanted() {
    if (replica.raft().leader() != null || replica.raft().removed()) {
      end("");
    }
    return !over;
  }

  private void end(String why) {
    over = true;
    trouble = why;
    if (staging != null) {
      services.keyspaces().discard(staging);
      staging = null;
    }
  }
}
