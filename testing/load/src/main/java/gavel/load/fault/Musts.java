package gavel.load.fault;

import static gavel.load.trace.Violation.Promise.HONEST_REFUSAL;
import static gavel.load.trace.Violation.Promise.ONE_CLOSE;
import static gavel.load.trace.Violation.Promise.RIGHT_ANSWERS;
import static java.util.Objects.requireNonNull;

import gavel.client.Answer;
import gavel.load.check.Replay;
import gavel.load.plan.Lot.Sale;
import gavel.load.report.Report;
import gavel.load.report.Times;
import gavel.load.trace.Recording;
import gavel.load.trace.Request;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Placed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** What a fault demands beyond the promises, and its own figures, kept until the run is over. */
final class Musts {
  /** What a sound cluster may answer, or a client may do, when the machine is slow. */
  private static final Set<String> SLOWNESS =
      Set.of("no_quorum", "outcome_unknown", "overloaded", "overtaken");

  /** How far a bid's date may be from the true time, in microseconds. */
  private static final long DATING_MARGIN = 100_000;

  final boolean anySpeed;
  private final List<BiConsumer<Recording, Report>> checks = new ArrayList<>();

  Musts(boolean anySpeed) {
    this.anySpeed = anySpeed;
  }

  void judge(Recording recording, Report report) {
    checks.forEach(check -> check.accept(recording, report));
  }

  void figure(String name, Object value) {
    checks.add((_, report) -> report.figures().put(name, value));
  }

  void require(boolean held, String otherwise) {
    if (!held) {
      checks.add((_, report) -> report.verdict().findings().add(RIGHT_ANSWERS, otherwise));
    }
  }

  /** For what holds only on a machine that keeps up. */
  void requireAtSpeed(boolean held, String otherwise) {
    require(held || anySpeed, otherwise);
  }

  /** Gateways answer every attempt, and with no error but those that have these codes. */
  void errorsOnly(String... codes) {
    Set<String> allowed = Set.of(codes);
    checks.add(
        (recording, report) ->
            recording.bids().stream()
                .flatMap(Musts::attempts)
                .filter(Attempt::failed)
                .filter(attempt -> !allowed.contains(attempt.code()))
                .filter(attempt -> !(anySpeed && SLOWNESS.contains(attempt.code())))
                .forEach(
                    attempt ->
                        report.verdict().findings().add(RIGHT_ANSWERS, "a bidder got " + attempt)));
  }

  /** No bid that is first sent in this time is decided in it, and no lot that falls due closes. */
  void nothingDecided(Sale sale, long from, long to) {
    checks.add(
        (recording, report) -> {
          var lots = recording.workload().lots();
          for (Placed placed : recording.bids()) {
            if (lots.get(placed.bid().lot()).sale().equals(sale)
                && attempts(placed).allMatch(attempt -> attempt.sent() > from)
                && attempts(placed).anyMatch(a -> Answer.settles(a.status()) && a.ended() < to)) {
              report.verdict().findings().add(HONEST_REFUSAL, "decided with no quorum: " + placed);
            }
          }
          for (Trace.Sighting seen : recording.all(Trace::sightings)) {
            if (lots.get(seen.lot()).sale().equals(sale)
                && seen.state().closed()
                && recording.sinceStart(seen.state().endsAt()) > from
                && seen.at() < to) {
              report.verdict().findings().add(HONEST_REFUSAL, "closed with no quorum: " + seen);
            }
          }
        });
  }

  /** No lot of the sale ends in this time: those that were due in it get the time back. */
  void timeGivenBack(Sale sale, long from, long to) {
    checks.add(
        (recording, report) -> {
          for (Replay replay : report.verdict().replays()) {
            long end = recording.sinceStart(replay.endsAt());
            if (replay.lot().sale().equals(sale) && end > from && end < to) {
              report.verdict().findings().add(RIGHT_ANSWERS, replay.lot() + " ended in the outage");
            }
          }
        });
  }

  /** Each bid that is first sent after its lot's last end is refused as closed. */
  void lateBidsRefused() {
    checks.add(
        (recording, report) -> {
          int late = 0;
          for (Placed placed : recording.bids()) {
            Replay replay = report.verdict().replays().get(placed.bid().lot());
            long end = recording.sinceStart(replay.endsAt()) + DATING_MARGIN;
            var answers = attempts(placed).filter(a -> Answer.settles(a.status())).toList();
            if (!answers.isEmpty() && attempts(placed).allMatch(a -> a.sent() > end)) {
              late++;
              if (!answers.stream().allMatch(answer -> answer.code().equals("closed"))) {
                report.verdict().findings().add(ONE_CLOSE, "judged as in time: " + placed);
              }
            }
          }
          report.figures().put("sent_after_end", late);
        });
  }

  /** Reports how long after this time the first bid was answered. */
  void firstAnswerAfter(String name, long time) {
    checks.add(
        (recording, report) -> report.figures().micros(name, firstAnswer(recording, time) - time));
  }

  /** Reports on bids sent from the first answer after a start until the last overdue lot closed. */
  void bidsDuringBacklog(long started) {
    checks.add(
        (recording, report) -> {
          double from = firstAnswer(recording, started);
          long[] overdue =
              report.verdict().replays().stream()
                  .filter(
                      replay ->
                          replay.close() != null && recording.sinceStart(replay.endsAt()) < started)
                  .mapToLong(replay -> recording.sinceStart(requireNonNull(replay.close()).at()))
                  .filter(closed -> closed > started)
                  .toArray();
          long to = Arrays.stream(overdue).max().orElse(started);
          Times waits = new Times();
          recording.bids().stream()
              .flatMap(Musts::attempts)
              .filter(
                  attempt ->
                      attempt.sent() >= from && attempt.sent() <= to && attempt.gateway() >= 0)
              .forEach(
                  attempt -> {
                    if (attempt.failed()) {
                      waits.addInfinite(1);
                    } else {
                      waits.add(attempt.ended() - attempt.sent(), 1);
                    }
                  });
          report.figures().put("backlog_lots", overdue.length);
          report.figures().micros("backlog_cleared_after_start", to - started);
          report.figures().put("backlog_bids", waits.count());
          report.figures().spread("backlog_receipt", waits);
        });
  }

  private static double firstAnswer(Recording recording, long after) {
    return recording.bids().stream()
        .flatMap(Musts::attempts)
        .filter(attempt -> Answer.settles(attempt.status()) && attempt.ended() > after)
        .mapToDouble(Attempt::ended)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static Stream<Attempt> attempts(Placed placed) {
    return placed.requests().stream().map(Request::attempts).flatMap(List::stream);
  }
}
