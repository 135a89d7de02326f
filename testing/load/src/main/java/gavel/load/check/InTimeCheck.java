package gavel.load.check;

import static gavel.load.trace.Violation.Promise.IN_TIME;

import gavel.client.Json;
import gavel.load.check.Replay.Decision;
import gavel.load.plan.Lot.Sale;
import gavel.load.trace.Recording;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Request.Purpose;
import gavel.load.trace.State;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Placed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * Checks that no bid is refused as closed which a gateway read 100 ms or more before the end, nor
 * any other that was made by then, unless it has an {@link Excuse}.
 *
 * <p>A client cannot see when its bid was read. A {@code closed} refusal says so in {@code
 * received_at}, and a 503 was read no later than it came back. Only if the refusal does not say is
 * a bid taken to have been read when it was written. A copy that got no answer, or a 429, shows
 * nothing. Times are microseconds from the run's start.
 */
final class InTimeCheck {
  private static final long MARGIN = 100_000;
  private static final long PROMPT = 1_000_000;

  /** A 503 this near the end must move it: the 2 s of the rules, less time for it to come back. */
  private static final long NEAR = 1_500_000;

  /**
   * Bounds on how far the server's clock was ahead of the run's. A stamp lies between a bid's first
   * sending and its answer, so the quickest bids give both. They cross if a clock jumped.
   */
  private record Offset(long atLeast, long atMost) {
    Offset and(Offset other) {
      return new Offset(Math.max(atLeast, other.atLeast), Math.min(atMost, other.atMost));
    }
  }

  private final Recording recording;
  private final List<Replay> replays;
  private final Findings findings;
  private final Map<Sale, Offset> offsets = new HashMap<>();
  private final Map<Integer, List<Attempt>> byBidder = new HashMap<>();
  private final Map<String, Integer> excused = new TreeMap<>();
  private final long stall;
  private int lateRefusals;
  private int unjudged;

  private InTimeCheck(Recording recording, List<Replay> replays, Findings findings) {
    this.recording = recording;
    this.replays = replays;
    this.findings = findings;
    stall =
        recording.traces().stream()
            .filter(trace -> !trace.bids().isEmpty())
            .mapToLong(Trace::longestPass)
            .max()
            .orElse(0);
    for (Placed placed : recording.bids()) {
      byBidder
          .computeIfAbsent(placed.bid().bidder(), _ -> new ArrayList<>())
          .addAll(copies(placed));
    }
  }

  static Checker.Verdict run(
      Recording recording, List<Replay> replays, Findings findings, boolean anySpeed) {
    InTimeCheck check = new InTimeCheck(recording, replays, findings);
    recording.bids().forEach(check::compareClocks);
    recording.bids().forEach(check::judge);
    if (check.unjudged > 0 && !anySpeed) {
      findings.add(
          IN_TIME,
          check.unjudged
              + " bids may have been shut out, but this tool read their 503s too late to tell");
    }
    return new Checker.Verdict(findings, replays, check.lateRefusals, check.excused);
  }

  private static List<Attempt> copies(Placed placed) {
    return placed.requests().stream()
        .filter(request -> request.purpose() != Purpose.REUSE)
        .flatMap(request -> request.attempts().stream())
        .toList();
  }

  private void compareClocks(Placed placed) {
    Replay replay = replays.get(placed.bid().lot());
    Decision decision = replay.decision(placed.bid().key());
    List<Attempt> copies = copies(placed);
    OptionalLong answered =
        copies.stream().filter(copy -> !copy.failed()).mapToLong(Attempt::ended).min();
    if (decision != null && answered.isPresent()) {
      long stamp = recording.sinceStart(decision.event().at() + 1);
      long sent = copies.stream().mapToLong(Attempt::sent).min().orElseThrow();
      Offset offset = new Offset(stamp - answered.getAsLong(), stamp - sent);
      offsets.merge(replay.lot().sale(), offset, Offset::and);
    }
  }

  private void judge(Placed placed) {
    Replay replay = replays.get(placed.bid().lot());
    List<Attempt> copies = copies(placed);
    Offset offset = offsets.get(replay.lot().sale());
    if (offset == null || copies.stream().noneMatch(InTimeCheck::isClosed)) {
      return;
    }
    long end = recording.sinceStart(replay.endsAt());
    long ahead = Math.max(offset.atLeast(), offset.atMost()) + 2 * recording.clockUncertainty();
    Refused bid = new Refused(copies, end, end - ahead);
    lateRefusals += copies.stream().anyMatch(bid::writtenInTime) ? 1 : 0;
    unjudged += copies.stream().anyMatch(copy -> isInDoubt(bid, copy)) ? 1 : 0;
    copies.stream()
        .filter(copy -> readInTime(bid, copy, copy.arrivedAfter()))
        .findFirst()
        .or(() -> unexcused(bid, placed.bid().bidder()))
        .ifPresent(
            copy ->
                findings.add(
                    IN_TIME,
                    "%s refused key %s as closed, though it was sent %d ms before the end: %s"
                        .formatted(
                            replay.lot(), placed.bid().key(), (end - copy.sent()) / 1000, copy)));
  }

  /** The bid's first attempt, if that was in time and nothing excuses its refusal. */
  private Optional<Attempt> unexcused(Refused bid, int bidder) {
    Attempt first = Collections.min(bid.copies(), Comparator.comparingLong(Attempt::sent));
    if (!bid.early(first.sent())) {
      return Optional.empty();
    }
    List<Attempt> all = Objects.requireNonNull(byBidder.get(bidder));
    Optional<Excuse> excuse = Excuse.of(bid.copies(), all, bid.end() - MARGIN, stall);
    excuse.ifPresent(why -> excused.merge(why.toString(), 1, Integer::sum));
    return excuse.isEmpty() ? Optional.of(first) : Optional.empty();
  }

  /** A bid that was refused as closed, with its lot's last end by each clock. */
  private record Refused(List<Attempt> copies, long serverEnd, long end) {
    boolean early(long time) {
      return time <= end - MARGIN;
    }

    boolean writtenInTime(Attempt copy) {
      return (isClosed(copy) || copy.status() == 503) && early(copy.written());
    }

    /** A bidder who is slow to read a 503, or dawdles after it, is owed nothing. */
    boolean owedTime(Attempt shed, long arrived) {
      return shed.status() == 503
          && arrived > end - NEAR
          && copies.stream()
              .anyMatch(copy -> copy.sent() > shed.sent() && copy.sent() <= shed.ended() + PROMPT);
    }
  }

  private boolean isInDoubt(Refused bid, Attempt copy) {
    return readInTime(bid, copy, copy.ended()) && !readInTime(bid, copy, copy.arrivedAfter());
  }

  private boolean readInTime(Refused bid, Attempt copy, long arrived) {
    if (!isClosed(copy) && !bid.owedTime(copy, arrived)) {
      return false;
    }
    if (bid.copies().stream().noneMatch(any -> received(any).isPresent())) {
      return bid.writtenInTime(copy);
    }
    OptionalLong received = received(copy);
    return received.isPresent()
        ? bid.early(copy.sent()) && received.getAsLong() <= bid.serverEnd() - MARGIN
        : bid.early(copy.ended());
  }

  private static boolean isClosed(Attempt copy) {
    return copy.status() == 409 && copy.code().equals("closed");
  }

  private OptionalLong received(Attempt copy) {
    JsonNode stamp = isClosed(copy) ? Json.MAPPER.readTree(copy.body()).get("received_at") : null;
    return stamp == null || stamp.isNull()
        ? OptionalLong.empty()
        : OptionalLong.of(recording.sinceStart(State.millis(stamp)));
  }
}
