package gavel.load.report;

import gavel.load.plan.PlannedBid.Mishap;
import gavel.load.trace.Recording;
import gavel.load.trace.Request;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Request.Purpose;
import gavel.load.trace.Trace.Placed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** What bidders sent, what came back, and how soon. */
final class BidFigures {
  /** A request from when it was due until it was answered. */
  record Wait(long due, long ended) {}

  private final Timeline timeline;
  private final Times answers = new Times();
  private final Times acceptances = new Times();
  private final Times lag = new Times();
  private final Map<String, Integer> refusals = new TreeMap<>();
  private final Map<String, Integer> errors = new TreeMap<>();
  private final List<Wait> waits = new ArrayList<>();
  private int requests;
  private int repeated;
  private int reused;
  private int abandoned;
  private int overHttp;
  private int lostRequests;
  private int background;
  private int unanswered;
  private long slowestError;
  private long lastAcceptance;
  private long lastAnswer;

  BidFigures(Recording recording, Iterable<Placed> bids, Timeline timeline) {
    this.timeline = timeline;
    for (Placed placed : bids) {
      boolean measured = recording.workload().lots().get(placed.bid().lot()).measured();
      for (Request request : placed.requests()) {
        countErrors(request);
        if (!request.answered() && !placed.abandoned()) {
          unanswered++;
        }
        if (measured) {
          measure(placed, request);
        } else {
          background++;
        }
      }
    }
    for (Wait gap : gaps(waits)) {
      Timeline.Step step = timeline.at(gap.due());
      step.gapMicros = Math.max(step.gapMicros, gap.ended() - gap.due());
    }
  }

  private void countErrors(Request request) {
    for (Attempt attempt : request.attempts()) {
      if (attempt.failed()) {
        errors.merge(attempt.code(), 1, Integer::sum);
        timeline.at(request.due()).errors++;
        timeline.at(attempt.ended()).errorCodes.add(attempt.code());
        if (attempt.status() != 0) {
          slowestError = Math.max(slowestError, attempt.ended() - attempt.sent());
        }
      }
    }
  }

  private void measure(Placed placed, Request request) {
    requests++;
    lostRequests += placed.bid().mishap() == Mishap.LOST_REQUEST ? 1 : 0;
    Timeline.Step step = timeline.at(request.due());
    if (!request.answered() && placed.abandoned()) {
      // Its bidder stopped asking, so it has no time to a receipt, long or short.
      abandoned++;
      return;
    }
    if (!request.answered()) {
      answers.addInfinite(1);
      step.receipts.addInfinite(1);
      return;
    }
    Attempt answer = request.answer().orElseThrow();
    long wait = answer.ended() - request.due();
    answers.add(wait, 1);
    step.receipts.add(wait, 1);
    overHttp += answer.http() ? 1 : 0;
    if (request.purpose() == Purpose.REUSE) {
      reused++;
      return;
    }
    long sent = request.attempts().stream().mapToLong(Attempt::sent).min().orElseThrow();
    lag.add(sent - request.due(), 1);
    waits.add(new Wait(request.due(), answer.ended()));
    lastAnswer = Math.max(lastAnswer, answer.ended());
    if (request.purpose() == Purpose.COPY) {
      repeated++;
    } else if (answer.status() == 201) {
      acceptances.add(wait, 1);
      step.accepted++;
      lastAcceptance = Math.max(lastAcceptance, answer.ended());
    } else {
      refusals.merge(answer.code(), 1, Integer::sum);
    }
  }

  static long longestGap(List<Wait> waits) {
    return gaps(waits).stream().mapToLong(gap -> gap.ended() - gap.due()).max().orElse(0);
  }

  /** The times in which some request was waiting and none was answered. */
  private static List<Wait> gaps(List<Wait> waits) {
    List<Wait> byEnd = waits.stream().sorted(Comparator.comparingLong(Wait::ended)).toList();
    List<Wait> gaps = new ArrayList<>();
    long waitingSince = Long.MAX_VALUE;
    for (int i = byEnd.size() - 1; i >= 0; i--) {
      waitingSince = Math.min(waitingSince, byEnd.get(i).due());
      long from = i == 0 ? waitingSince : Math.max(waitingSince, byEnd.get(i - 1).ended());
      gaps.add(new Wait(from, byEnd.get(i).ended()));
    }
    return gaps;
  }

  void addCounts(Figures figures) {
    figures.put("bids", requests);
    figures.put("accepted", acceptances.count());
    figures.put("refused", refusals.values().stream().mapToInt(count -> count).sum());
    figures.put("repeated", repeated);
    figures.put("keys_reused", reused);
    figures.put("abandoned", abandoned);
    figures.put("unanswered", unanswered);
    figures.put("refusals", refusals);
    figures.put("errors", errors);
    figures.put("overtaken", errors.getOrDefault(Attempt.OVERTAKEN, 0));
    figures.put("over_http", overHttp);
    figures.put("lost_requests", lostRequests);
    figures.put("background_bids", background);
    figures.put("accepted_per_s", acceptances.count() * 1_000_000 / Math.max(1, lastAcceptance));
    figures.put("answered_per_s", waits.size() * 1_000_000L / Math.max(1, lastAnswer));
  }

  void addTimes(Figures figures) {
    figures.spread("receipt", answers);
    figures.millis("accepted_receipt_p99", acceptances.millis(99));
    figures.micros("longest_gap", unanswered > 0 ? Double.POSITIVE_INFINITY : longestGap(waits));
    figures.micros("slowest_error", slowestError);
    figures.millis("send_lag_p99", lag.millis(99));
    figures.millis("send_lag_max", lag.millis(100));
  }

  /** For a {@link BidderTable}. */
  String row() {
    return String.format(
        Locale.ROOT,
        "%d,%d,%.1f,%.1f,%.1f,%d",
        requests,
        errors.values().stream().mapToInt(count -> count).sum(),
        answers.millis(50),
        answers.millis(99),
        answers.millis(100),
        longestGap(waits) / 1000);
  }

  int unanswered() {
    return unanswered;
  }
}
