package gavel.load.check;

import static gavel.load.trace.Violation.Promise.HONEST_REFUSAL;
import static gavel.load.trace.Violation.Promise.RECEIPTS;

import gavel.client.Answer;
import gavel.client.Json;
import gavel.load.check.FinalState.Event;
import gavel.load.check.Replay.Decision;
import gavel.load.plan.PlannedBid;
import gavel.load.plan.Workload;
import gavel.load.trace.Request;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Request.Purpose;
import gavel.load.trace.State;
import gavel.load.trace.Trace.Placed;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Checks what each bidder was told: against the other answers to its key, and the history. */
final class AnswerCheck {
  private final Findings findings;
  private final Set<String> receipts = new HashSet<>();

  AnswerCheck(Findings findings) {
    this.findings = findings;
  }

  /** {@code retry} is the answer to a copy that was sent after the run, if one was. */
  void check(Placed placed, Replay replay, @Nullable Answer retry) {
    PlannedBid bid = placed.bid();
    String name = replay.lot() + " key " + bid.key();
    List<Attempt> answers = finalAnswers(placed, name);
    if (retry != null && (Answer.settles(retry.status()) || retry.status() == 422)) {
      answers.add(new Attempt(0, 0, 0, true, 0, 0, retry.status(), "", retry.body()));
    }
    Decision decision = replay.decision(bid.key());
    if (decision == null) {
      if (!answers.isEmpty()) {
        findings.add(RECEIPTS, name + " is not in the history, but got " + answers.getFirst());
      }
      return;
    }
    Event event = decision.event();
    if (placed.unrecorded()) {
      findings.add(HONEST_REFUSAL, name + " was only ever told it left no record, but: " + event);
    }
    if (!event.bidder().equals(Workload.bidderName(bid.bidder()))
        || event.amount() != bid.amount()
        || event.max() != bid.max()) {
      findings.add(RECEIPTS, name + " was sent as " + bid + " but recorded as " + event);
    }
    if (!answers.isEmpty()) {
      checkAlike(answers, name);
      checkAgainstHistory(answers.getFirst(), decision, replay, name);
    }
  }

  private List<Attempt> finalAnswers(Placed placed, String name) {
    List<Attempt> answers = new ArrayList<>();
    for (Request request : placed.requests()) {
      for (Attempt attempt : request.attempts()) {
        boolean reuse = request.purpose() == Purpose.REUSE;
        if (reuse ? Answer.settles(attempt.status()) : attempt.status() == 422) {
          String sent = reuse ? " was sent with another amount" : " was sent unchanged";
          findings.add(RECEIPTS, name + sent + ", and got " + attempt.body());
        } else if (Answer.settles(attempt.status())) {
          answers.add(attempt);
        } else if (attempt.code().equals(Attempt.ERROR_PAGE)) {
          findings.add(HONEST_REFUSAL, name + " got an error page in place of an answer");
        }
      }
    }
    return answers;
  }

  private void checkAlike(List<Attempt> answers, String name) {
    String first = withoutType(answers.getFirst());
    for (Attempt other : answers.subList(1, answers.size())) {
      if (!withoutType(other).equals(first)) {
        findings.add(RECEIPTS, name + " got " + first + " and then " + other.body());
      }
    }
  }

  /** A message on the stream is the HTTP body with a {@code type} put in front. */
  private static String withoutType(Attempt answer) {
    String body = answer.body();
    return answer.http() ? body : "{" + body.substring(body.indexOf(',') + 1);
  }

  private void checkAgainstHistory(Attempt answer, Decision decision, Replay replay, String name) {
    Event event = decision.event();
    JsonNode json = Json.MAPPER.readTree(answer.body());
    boolean agrees;
    if (answer.status() == 201) {
      agrees =
          event.type().equals(Event.ACCEPTED)
              && json.path("sale").asString().equals(replay.lot().sale().id())
              && json.path("lot").asString().equals(replay.lot().id())
              && json.path("key").asString().equals(event.key())
              && json.path("amount").asLong() == event.amount()
              && json.path("kind").asString().equals(event.max() ? "max" : "exact")
              && json.path("standing").asString().equals(decision.leading() ? "leading" : "outbid")
              && json.path("price").asLong() == event.price()
              && json.path("version").asLong() == event.version()
              && State.millis(json.path("ends_at")) == event.endsAt()
              && State.millis(json.path("at")) == event.at();
      if (!receipts.add(json.path("receipt").asString())) {
        findings.add(RECEIPTS, name + " got another bid's receipt number: " + answer.body());
      }
    } else {
      agrees =
          event.type().equals(Event.REFUSED) && json.path("code").asString().equals(event.code());
    }
    if (!agrees) {
      findings.add(RECEIPTS, name + " got " + answer.body() + " but the history says " + event);
    }
  }
}
