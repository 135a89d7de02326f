package gavel.load.check;

import static gavel.load.trace.Violation.Promise.ONE_CLOSE;
import static gavel.load.trace.Violation.Promise.ORDER;
import static gavel.load.trace.Violation.Promise.RECEIPTS;
import static gavel.load.trace.Violation.Promise.RIGHT_ANSWERS;

import gavel.load.plan.Workload;
import gavel.load.trace.Recording;
import gavel.load.trace.State;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Notice;
import gavel.load.trace.Trace.Placed;
import gavel.load.trace.Trace.Sighting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds what clients sent and got, and the cluster's own books, against the seven promises. */
public final class Checker {
  /** How far the owner's clock may be ahead of the run's before a close counts as early. */
  private static final long CLOCK_SLACK_MICROS = 250_000;

  /**
   * The violations, and each lot's history as the checker understands it.
   *
   * @param lateRefusals bids that were written 100 ms before the end and refused as closed
   * @param excused by {@link Excuse}, the bids that were made by then, refused so, and no violation
   */
  public record Verdict(
      Findings findings, List<Replay> replays, int lateRefusals, Map<String, Integer> excused) {}

  private record Version(int lot, long version) {}

  private final Recording recording;
  private final FinalState finalState;
  private final Findings findings = new Findings();
  private final List<Replay> replays;

  private Checker(Recording recording, FinalState finalState) {
    this.recording = recording;
    this.finalState = finalState;
    this.replays =
        recording.workload().lots().stream()
            .map(
                lot ->
                    new Replay(
                        lot,
                        recording.start(),
                        finalState.firstVersion(lot.sale().id()),
                        finalState.lots().get(lot.index()).events(),
                        findings))
            .toList();
  }

  /** Only with {@code anySpeed} may the workers have been too slow to judge a refusal. */
  public static Verdict check(Recording recording, FinalState finalState, boolean anySpeed) {
    Checker checker = new Checker(recording, finalState);
    // Order on each connection is checked by the workers, as the messages arrive.
    recording
        .all(Trace::violations)
        .forEach(found -> checker.findings.add(found.promise(), found.detail()));
    checker.checkAnswers();
    checker.checkSightings();
    checker.checkFinalStates();
    checker.checkNotices();
    GroupCheck.run(checker.replays, checker.findings);
    SettlementCheck.run(checker.replays, finalState, checker.findings);
    return InTimeCheck.run(recording, checker.replays, checker.findings, anySpeed);
  }

  private void checkAnswers() {
    AnswerCheck answers = new AnswerCheck(findings);
    for (Placed placed : recording.bids()) {
      answers.check(
          placed, replays.get(placed.bid().lot()), finalState.retries().get(placed.bid().id()));
    }
    for (Replay replay : replays) {
      for (Replay.Decision decision : replay.decisions()) {
        if (recording
            .bid(decision.event().key())
            .filter(placed -> placed.bid().lot() == replay.lot().index())
            .isEmpty()) {
          findings.add(RECEIPTS, replay.lot() + " holds a bid nobody sent: " + decision.event());
        }
      }
    }
  }

  private void checkSightings() {
    Map<Version, State> shown = new HashMap<>();
    long slack = CLOCK_SLACK_MICROS + recording.clockUncertainty();
    for (Sighting sighting : recording.all(Trace::sightings)) {
      Replay replay = replays.get(sighting.lot());
      State state = sighting.state();
      State other = shown.putIfAbsent(new Version(sighting.lot(), state.version()), state);
      if (other == null) {
        replay.checkShown(state);
      } else if (!other.equals(state)) {
        findings.add(ORDER, replay.lot() + " was shown as both " + other + " and " + state);
      }
      if (state.closed() && sighting.at() + slack < recording.sinceStart(state.endsAt())) {
        findings.add(ONE_CLOSE, replay.lot() + " was shown closed before its end: " + sighting);
      }
    }
  }

  private void checkFinalStates() {
    for (Replay replay : replays) {
      State state = finalState.lots().get(replay.lot().index()).state();
      if (replay.close() == null) {
        long endsIn = state.endsAt() - recording.start() / 1000;
        findings.add(
            ONE_CLOSE, replay.lot() + " never closed; its end is " + endsIn + " ms into the run");
      } else if (state.version() == replay.version()) {
        replay.checkShown(state);
      } else {
        findings.add(
            RIGHT_ANSWERS,
            replay.lot() + " closed at version " + replay.version() + " but reads " + state);
      }
    }
  }

  private void checkNotices() {
    for (Notice notice : recording.all(Trace::notices)) {
      Replay replay = replays.get(notice.lot());
      String bidder = Workload.bidderName(notice.bidder());
      String leader = replay.leaderAt(notice.version());
      boolean buyer = replay.buyer().equals(bidder);
      boolean afterClose = replay.close() != null && notice.version() >= replay.version();
      boolean right =
          switch (notice.type()) {
            case "leading" -> leader.equals(bidder);
            case "outbid" -> !leader.equals(bidder);
            case "won" -> afterClose && buyer;
            case "lost" -> afterClose && !buyer;
            case "passed" -> afterClose && !buyer && leader.equals(bidder);
            default -> false;
          };
      if (!right) {
        findings.add(
            RIGHT_ANSWERS,
            "%s was then led by %s, and went to %s: %s"
                .formatted(replay.lot(), leader, replay.buyer(), notice));
      }
    }
  }
}
