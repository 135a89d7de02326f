package gavel.notify;

import gavel.mail.Mailer;
import gavel.notify.Notice.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Tells one house's bidders their news. It only reads from the cluster. See journal/notices.md. */
public final class Notifier implements AutoCloseable {
  private static final long DISPATCH_MS = 50;
  private static final long RETRY_MS = 500;
  private static final long APPROVALS_MS = 2_000;

  /**
   * What it reads, keeps and sends through.
   *
   * @param pages the address of the house's pages, with no last slash
   * @param stopCodes gives the code for a bidder's link to stop notices
   * @param connections how many notices of each channel are sent at once
   */
  public record Settings(
      Api api,
      String house,
      Path data,
      String pages,
      UnaryOperator<String> stopCodes,
      Mailer mailer,
      String from,
      @Nullable TextHook hook,
      int connections,
      InstantSource clock) {}

  private interface Step {
    void run() throws IOException, SQLException, InterruptedException;
  }

  private final Outbox outbox;
  private final List<Thread> threads = new ArrayList<>();
  private final List<Dispatcher> dispatchers = new ArrayList<>();
  private volatile boolean closed;

  /** It starts at once. */
  public Notifier(Settings settings) throws IOException {
    Map<Channel, Supplier<Courier>> couriers = new EnumMap<>(Channel.class);
    couriers.put(
        Channel.EMAIL, () -> new MailCourier(settings.mailer, settings.house, settings.from));
    TextHook hook = settings.hook;
    if (hook != null) {
      couriers.put(Channel.TEXT, () -> hook);
    }
    outbox = new Outbox(settings.data, settings.house, couriers.keySet(), settings.clock.millis());
    var judge = new Judge(settings.api, settings.clock, new Wording(settings));
    var approvals = new HouseApprovals(settings.api, outbox);
    var follower = new Follower(settings.api, outbox, approvals);
    repeat("follow the feed", follower::readPage);
    repeatIfReal(follower, "catch up", RETRY_MS, follower::catchUp);
    repeatIfReal(follower, "follow the house's history", APPROVALS_MS, approvals::read);
    couriers.forEach(
        (channel, newCourier) -> {
          var dispatcher = new Dispatcher(channel, outbox, judge, settings.clock);
          dispatchers.add(dispatcher);
          repeatIfReal(follower, "use the outbox", DISPATCH_MS, dispatcher::dispatch);
          for (int i = 0; i < settings.connections; i++) {
            Courier courier = newCourier.get();
            repeat("send", () -> dispatcher.carryOne(courier));
          }
        });
  }

  private void repeatIfReal(Follower follower, String job, long restMs, Step step) {
    repeat(
        job,
        () -> {
          if (follower.isReal()) {
            step.run();
          }
          Thread.sleep(restMs);
        });
  }

  private void repeat(String job, Step step) {
    var trouble = new Trouble("cannot " + job);
    Runnable loop =
        () -> {
          try {
            while (!closed) {
              try {
                step.run();
              } catch (IOException | SQLException | RuntimeException e) {
                trouble.report(e.toString());
                Thread.sleep(RETRY_MS);
              }
            }
          } catch (InterruptedException _) {
            // It has been closed.
          }
        };
    threads.add(Thread.ofPlatform().name(job).start(loop));
  }

  /** Records what has been sent, so that the next start repeats none of it. */
  @Override
  public void close() throws SQLException {
    closed = true;
    threads.forEach(Thread::interrupt);
    try (outbox) {
      for (Thread thread : threads) {
        recordAll();
        thread.join();
      }
      recordAll();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void recordAll() throws SQLException {
    for (Dispatcher dispatcher : dispatchers) {
      dispatcher.record();
    }
  }
}
