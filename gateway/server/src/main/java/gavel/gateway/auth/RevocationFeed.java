package gavel.gateway.auth;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.ListRevocations;
import gavel.routing.Outcome;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a list of revocations current. It asks the ledgers' copies of the directory in turn for
 * those after the revision that it has, so a poll needs no quorum and costs the same however long
 * the list is. Its state belongs to one loop.
 */
final class RevocationFeed {
  private static final long POLL_NANOS = Deadlines.REVOCATION_POLL * 1_000_000;

  /** How long the directory's owner is awaited. By then polls have brought what the copies know. */
  private static final long TIMEOUT_NANOS = Deadlines.REVOCATION_CALL * 1_000_000;

  final CompletableFuture<Void> firstRead = new CompletableFuture<>();
  final Doubt doubt;

  private final Revocations list;
  private final Directory directory;
  private final Loop loop;

  /** Those whose dates the directory may lack: a recovery lost them, or they were raised here. */
  private final SequencedSet<Person> missing = new LinkedHashSet<>();

  private volatile long revision;

  /** Whether the last copy to answer was out of touch with the directory's owner. */
  private boolean outOfTouch;

  private boolean confirming;
  private boolean returning;

  /** Shared by all who ask to catch up while an earlier question is with the owner. */
  private @Nullable CompletableFuture<Void> nextConfirmed;

  RevocationFeed(Revocations list, Directory directory, BooleanSupplier isConnected, Loop loop) {
    this.list = list;
    this.directory = directory;
    this.loop = loop;
    doubt = new Doubt(loop, isConnected);
  }

  /** The list has every revocation up to this. Any thread may ask. */
  long revision() {
    return revision;
  }

  /** Asks the directory's owner. Any thread may call it. */
  void catchUp(Runnable then) {
    loop.execute(
        () -> {
          if (nextConfirmed == null) {
            var confirmed = new CompletableFuture<Void>();
            loop.schedule(TIMEOUT_NANOS, () -> confirmed.complete(null));
            nextConfirmed = confirmed;
          }
          var _ = nextConfirmed.thenRun(then);
          confirm();
        });
  }

  private void confirm() {
    CompletableFuture<Void> confirmed = nextConfirmed;
    if (confirming || confirmed == null) {
      return;
    }
    confirming = true;
    nextConfirmed = null;
    read(
        true,
        whole -> {
          confirming = false;
          if (whole) {
            confirmed.complete(null);
          }
          confirm();
        });
  }

  /** A poll that ran out of time is repeated at once, so a link that returns finds one waiting. */
  void poll() {
    long nextAt = loop.nanos() + POLL_NANOS;
    if (doubt.isStale() || outOfTouch) {
      read(true, _ -> {});
    }
    read(
        false,
        whole -> {
          if (whole && !firstRead.isDone()) {
            // That copy may be an old one.
            catchUp(() -> firstRead.complete(null));
          }
          list.takePostdated(missing::add);
          if (whole && !returning && !missing.isEmpty()) {
            returning = true;
            read(true, this::returnMissing);
          }
          loop.schedule(whole ? POLL_NANOS : Math.max(0, nextAt - loop.nanos()), this::poll);
        });
  }

  /** Reads every new page, and tells whether it reached the last. */
  private void read(boolean confirmed, Consumer<Boolean> done) {
    Consumer<Answer> endDoubt = doubt.endedByNextRead(confirmed);
    var news = ListRevocations.newBuilder().setSince(revision).setConfirmed(confirmed);
    directory.ask(
        Ask.newBuilder().setListRevocations(news).build(),
        outcome -> {
          if (!(outcome instanceof Outcome.Done<Answer>(Answer answer)) || !answer.hasFacts()) {
            done.accept(false);
            return;
          }
          take(answer.getFacts());
          outOfTouch = confirmed ? outOfTouch : answer.getOutOfTouch();
          if (answer.getFacts().getMore()) {
            read(confirmed, done);
          } else {
            endDoubt.accept(answer);
            done.accept(true);
          }
        });
  }

  private void take(Facts page) {
    if (Epoch.of(page.getThrough()) > Epoch.of(revision)) {
      missing.addAll(list.people());
    }
    revision = Math.max(revision, page.getThrough());
    for (Fact fact : page.getFactsList()) {
      Person person = Person.of(fact.getRevocation());
      list.add(fact.getRevocation());
      if (Epoch.of(fact.getRevision()) < Epoch.of(revision)) {
        missing.add(person);
      } else if (Revoked.of(fact.getRevocation()).equals(list.of(person))) {
        missing.remove(person);
      }
    }
  }

  /** Gives the directory what it lacks, or other gateways would take those tokens. */
  private void returnMissing(boolean goOn) {
    while (!missing.isEmpty() && list.of(missing.getFirst()).equals(Revoked.NEVER)) {
      // It has been superseded.
      missing.removeFirst();
    }
    returning = goOn && !missing.isEmpty();
    if (!returning) {
      return;
    }
    Person person = missing.getFirst();
    Revoked held = list.of(person);
    directory.ask(
        Ask.newBuilder().setRevoke(held.recordFor(person)).build(),
        outcome -> {
          // A house that has no room must not hold up the others.
          boolean settled =
              outcome instanceof Outcome.Done<Answer>(Answer answer)
                  && (answer.hasRevocation() || answer.getDetail().equals("too_large"));
          if (settled && held.equals(list.of(person))) {
            missing.remove(person);
          }
          returnMissing(settled);
        });
  }
}
