package gavel.directory;

import com.google.protobuf.TextFormat;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory's log, as its owner uses it. Whatever is logged or confirmed is in the node's copy
 * by the time the caller hears of it.
 */
final class DirectoryLog {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryLog.class);

  private final Host host;
  private final DirectoryRecords records;
  private final Copier copier;
  private final List<Consumer<Boolean>> unconfirmed = new ArrayList<>();
  private boolean confirming;

  DirectoryLog(Host host, DirectoryRecords records, Copier copier) {
    this.host = host;
    this.records = records;
    this.copier = copier;
  }

  /** Logs a change that was asked for and then answers, unless the format cannot hold it yet. */
  void change(Change change, Consumer<Answer> reply, Supplier<Answer> answer) {
    if (isTooNew(change)) {
      reply.accept(ControlAnswers.UPGRADING);
    } else {
      propose(change, answer(reply, answer));
    }
  }

  /** A policy or an agreement sets the format, and recalled facts were agreed on before. */
  private boolean isTooNew(Change change) {
    return !change.hasPolicy()
        && !change.hasAgree()
        && !change.hasRecall()
        && !change.hasUnstage()
        && records.agreedFormat() < Release.FORMAT
        && DirectoryMachine.formatOf(change.toByteString())
            > Math.max(records.agreedFormat(), Release.OLDEST_SERVED_FORMAT);
  }

  /** Calls back with whether all were logged and are in the copy. */
  void propose(List<Change> changes, Consumer<Boolean> done) {
    if (changes.isEmpty()) {
      done.accept(true);
      return;
    }
    for (Change change : changes.subList(0, changes.size() - 1)) {
      propose(change, logged -> {});
    }
    propose(changes.getLast(), done);
  }

  void propose(Change change, Consumer<Boolean> done) {
    if (isTooNew(change)) {
      done.accept(false);
      return;
    }
    // A house's change may hold a secret.
    if (!change.hasPlace()
        && !change.hasClaim()
        && !change.hasRelist()
        && !change.hasRecall()
        && !change.hasStage()
        && !change.hasChangeHouse()) {
      String text = TextFormat.printer().emittingSingleLine(true).printToString(change);
      LOG.atInfo().addKeyValue("change", text.replace("\"", "")).log("changing the directory");
    }
    host.propose(
        change.toByteString(),
        result -> {
          copier.readLocal();
          done.accept(result != null);
        });
  }

  /**
   * Brings the copy up to a state that a quorum has confirmed since this call. Callers who come
   * while one read is under way share the next.
   */
  void confirm(Consumer<Boolean> done) {
    unconfirmed.add(done);
    if (!confirming) {
      confirmWaiting();
    }
  }

  private void confirmWaiting() {
    List<Consumer<Boolean>> waiting = List.copyOf(unconfirmed);
    unconfirmed.clear();
    confirming = !waiting.isEmpty();
    if (confirming) {
      catchUp(
          confirmed -> {
            waiting.forEach(done -> done.accept(confirmed));
            confirmWaiting();
          });
    }
  }

  private void catchUp(Consumer<Boolean> done) {
    host.read(
        records.request().toByteString(),
        page -> {
          if (page != null && copier.merge(page)) {
            catchUp(done);
          } else {
            done.accept(page != null);
          }
        });
  }

  static Consumer<Boolean> answer(Consumer<Answer> reply, Supplier<Answer> answer) {
    return stillOwner -> reply.accept(stillOwner ? answer.get() : ControlAnswers.NOT_OWNER);
  }
}
