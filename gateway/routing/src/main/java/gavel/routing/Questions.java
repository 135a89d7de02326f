package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.wire.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Questions for the directory, put to one ledger node after another until one can answer. */
final class Questions {
  private static final int MAX_QUESTIONS = 256;
  private static final long RETRY_MILLIS = 700;

  private static final class Question {
    final Control control;
    final Consumer<Outcome<Answer>> done;
    final long deadline;
    final int format;
    final Supplier<@Nullable Link> whom;
    long retryAt = Long.MIN_VALUE;

    Question(
        Control control,
        Consumer<Outcome<Answer>> done,
        long deadline,
        Supplier<@Nullable Link> whom) {
      this.whom = whom;
      this.control = control;
      this.done = done;
      this.deadline = deadline;
      format = Release.neededBy(control.getAsk());
    }
  }

  private final Loop loop;
  private final LedgerLinks ledgers;
  private final Map<Long, Question> byId = new LinkedHashMap<>();
  private long ids;

  Questions(Loop loop, LedgerLinks ledgers) {
    this.loop = loop;
    this.ledgers = ledgers;
  }

  void ask(Ask ask, long cameAt, Consumer<Outcome<Answer>> done) {
    ask(ledgers::next, ask, cameAt, done);
  }

  void askOnly(Link node, Ask ask, Consumer<Outcome<Answer>> done) {
    ask(() -> node, ask, loop.millis(), done);
  }

  private void ask(
      Supplier<@Nullable Link> whom, Ask ask, long cameAt, Consumer<Outcome<Answer>> done) {
    if (byId.size() >= MAX_QUESTIONS) {
      loop.execute(() -> done.accept(new Outcome.Failed<>(Failure.OVERLOADED)));
      return;
    }
    Control control = Control.newBuilder().setId(++ids).setAsk(ask).build();
    Question question = new Question(control, done, cameAt + Deadlines.CALL, whom);
    byId.put(control.getId(), question);
    send(question);
  }

  void answered(Control control) {
    Answer.Status status = control.getAnswer().getStatus();
    if (status == Answer.Status.OK
        || status == Answer.Status.REFUSED
        || control.getAnswer().getUpgrading()) {
      end(control.getId(), new Outcome.Done<>(control.getAnswer()));
    }
  }

  void tick() {
    for (Question question : List.copyOf(byId.values())) {
      if (loop.millis() >= question.deadline) {
        end(question.control.getId(), new Outcome.Failed<>(Failure.NO_QUORUM));
      } else if (loop.millis() >= question.retryAt) {
        send(question);
      }
    }
  }

  private void send(Question question) {
    Link link = question.whom.get();
    if (link != null && link.peerFormat() < question.format) {
      var upgrading =
          new Outcome.Failed<Answer>(
              question.retryAt == Long.MIN_VALUE ? Failure.UPGRADING : Failure.NO_QUORUM);
      loop.execute(() -> end(question.control.getId(), upgrading));
    } else if (link != null) {
      question.retryAt = loop.millis() + RETRY_MILLIS;
      link.send(Message.newBuilder().setControl(question.control).build());
    }
  }

  private void end(long id, Outcome<Answer> outcome) {
    Question question = byId.remove(id);
    if (question != null) {
      question.done.accept(outcome);
    }
  }
}
