package gavel.accounts;

import gavel.accounts.Books.Delivery;
import gavel.accounts.Books.Verdict;
import gavel.ports.SettlementSink.BooksRead;
import gavel.ports.SettlementSink.Position;
import gavel.sqlite.Sqlite;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one writer. It books whatever is waiting, syncs once, and only then answers. */
final class Bookkeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Bookkeeper.class);
  private static final int MAX_WAITING = 8192;

  private record Job(Sqlite.Work<Verdict> work, CompletableFuture<Verdict> answer) {}

  private final BlockingQueue<Job> waiting = new ArrayBlockingQueue<>(MAX_WAITING);
  private final SqliteDatabase database;
  private final Books books;
  private final Runs runs;
  private final ServedCluster served;

  /** Whether a ledger had announced itself before this start. */
  final boolean knowsOfLedgers;

  private volatile Position position;
  private final Thread thread = Thread.ofPlatform().name("bookkeeper").unstarted(this::run);

  private Bookkeeper(SqliteDatabase database, String pinnedCluster) throws SQLException {
    this.database = database;
    this.books = new Books(database);
    runs = new Runs(database);
    served = new ServedCluster(database, pinnedCluster);
    knowsOfLedgers = database.first("SELECT 1 FROM announced", _ -> true) != null;
    position = runs.position();
  }

  static Bookkeeper start(SqliteDatabase database, String pinnedCluster) throws IOException {
    try {
      var bookkeeper = new Bookkeeper(database, pinnedCluster);
      bookkeeper.thread.start();
      return bookkeeper;
    } catch (SQLException e) {
      throw new IOException("cannot write the books: " + e.getMessage(), e);
    }
  }

  /** It is on disk, and covers every verdict that has been given. */
  Position position() {
    return position;
  }

  /** Completes once the verdict is on disk, and fails if nothing can be said. */
  CompletableFuture<Verdict> book(String cluster, Delivery delivery) {
    return submit(cluster, () -> books.book(delivery));
  }

  CompletableFuture<Verdict> fence(String cluster, Fence fence, BooksRead read) {
    return submit(cluster, () -> books.fence(fence, read));
  }

  CompletableFuture<Verdict> check(String cluster, List<Position> positions) {
    return submit(
        cluster,
        () -> {
          for (Position asked : positions) {
            if (!runs.passedThrough(asked)) {
              return Verdict.LOST;
            }
          }
          return Verdict.WHOLE;
        });
  }

  CompletableFuture<Verdict> hear(String cluster) {
    return submit(
        cluster,
        () -> {
          database.update("INSERT OR IGNORE INTO announced VALUES (?)", cluster);
          return Verdict.WHOLE;
        });
  }

  private CompletableFuture<Verdict> submit(String cluster, Sqlite.Work<Verdict> work) {
    return submit(() -> served.admits(cluster) ? work.run() : Verdict.OTHER_CLUSTER);
  }

  private CompletableFuture<Verdict> submit(Sqlite.Work<Verdict> work) {
    var job = new Job(work, new CompletableFuture<>());
    if (!waiting.offer(job)) {
      job.answer().completeExceptionally(new RejectedExecutionException("too many are waiting"));
    }
    return job.answer();
  }

  private void run() {
    try {
      while (true) {
        var batch = new ArrayList<Job>();
        batch.add(waiting.take());
        waiting.drainTo(batch);
        commit(batch);
      }
    } catch (InterruptedException closing) {
      waiting.forEach(job -> job.answer().completeExceptionally(closing));
    }
  }

  private void commit(List<Job> batch) {
    try {
      List<Verdict> verdicts = database.transaction(() -> verdicts(batch));
      position = runs.position();
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).answer().complete(verdicts.get(i));
      }
    } catch (SQLException | RuntimeException e) {
      LOG.error("could not book {} settlements", batch.size(), e);
      batch.forEach(job -> job.answer().completeExceptionally(e));
    }
  }

  private List<Verdict> verdicts(List<Job> batch) throws SQLException {
    var verdicts = new ArrayList<Verdict>(batch.size());
    for (Job job : batch) {
      verdicts.add(job.work().run());
    }
    return verdicts;
  }

  @Override
  public void close() throws SQLException {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    database.close();
  }
}
