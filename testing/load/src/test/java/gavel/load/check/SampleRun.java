package gavel.load.check;

import gavel.client.Answer;
import gavel.load.check.FinalState.Booking;
import gavel.load.check.FinalState.Event;
import gavel.load.check.FinalState.LotBook;
import gavel.load.check.FinalState.Settlement;
import gavel.load.plan.Arrivals;
import gavel.load.plan.Clients;
import gavel.load.plan.Plan;
import gavel.load.plan.PlannedBid;
import gavel.load.plan.PlannedBid.Mishap;
import gavel.load.plan.Scenario;
import gavel.load.plan.Workload;
import gavel.load.trace.Recording;
import gavel.load.trace.Request;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Request.Purpose;
import gavel.load.trace.Rushed;
import gavel.load.trace.State;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Notice;
import gavel.load.trace.Trace.Placed;
import gavel.load.trace.Trace.Sighting;
import gavel.load.trace.Violation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A short run in which the server did everything right, for tests to spoil. It starts at time zero.
 * The lot opens at 10,000 in steps of 100 and is due at 2,700 ms, with a soft close of 500 ms.
 */
final class SampleRun {
  static final String SALE = "load-test-hot";
  private static final Plan PLAN =
      new Plan(
          Scenario.HOT_LOT,
          Clients.SILENT,
          1,
          "test",
          1,
          4,
          5,
          3,
          0,
          0,
          1,
          0,
          0,
          false,
          false,
          false,
          Arrivals.NONE);

  long token = 1;
  final List<Placed> bids = new ArrayList<>();
  final List<Event> history = new ArrayList<>();
  final List<Sighting> sightings = new ArrayList<>();
  final List<Trace.Moves> moves = new ArrayList<>();
  final List<Notice> notices = new ArrayList<>();
  final List<Booking> bookings = new ArrayList<>();
  final Map<Integer, Answer> retries = new HashMap<>();
  boolean anySpeed;
  long longestPass;
  State finalState = new State(5, "sold", 30_000, 30_100, 3, true, 3_000);
  @Nullable Settlement settlement = new Settlement("s1", true, "b2", 30_000, 7_350, 1_470, 38_820);

  SampleRun() {
    accept(0, 20_000, true, 100, 2, 10_000, 2_700, "leading");
    accept(1, 15_000, false, 200, 3, 15_100, 2_700, "outbid");
    refuse(3, 15_100, 300, "too_low", 3, 2_700);
    accept(2, 30_000, false, 2_500, 4, 30_000, 3_000, "leading");
    refuse(0, 40_000, 3_000, "closed", 4, 3_000);
    history.add(close(3_002, 5, 3_000));
    show(1, "open", 0, 2_700, -500);
    show(3, "open", 15_100, 2_700, 210);
    sightings.add(new Sighting(0, finalState, 3_010_000));
    notices.add(new Notice("outbid", 0, 0, 4, 2_505_000));
    notices.add(new Notice("won", 2, 0, 5, 3_010_000));
    bookings.add(new Booking("s1", SALE, "1", "b2", 38_820));
  }

  static Event close(long at, long version, long endsAt) {
    return new Event(Event.CLOSED, at, "b2", "", 30_000, false, "", version, 30_000, endsAt);
  }

  void show(long version, String status, long price, long endsAt, long at) {
    long ask = price == 0 ? 10_000 : price + 100;
    State state = new State(version, status, price, ask, version - 1, true, endsAt);
    sightings.add(new Sighting(0, state, at * 1000));
  }

  void accept(
      int bidder,
      long amount,
      boolean max,
      long at,
      long version,
      long price,
      long endsAt,
      String standing) {
    String key = "k" + bids.size();
    history.add(
        new Event(Event.ACCEPTED, at, "b" + bidder, key, amount, max, "", version, price, endsAt));
    String receipt =
        """
        {"receipt":"r-%s","sale":"%s","lot":"1","key":"%s","amount":%d,"kind":"%s",\
        "standing":"%s","price":%d,"version":%d,"ends_at":"%s","at":"%s"}\
        """
            .formatted(
                key,
                SALE,
                key,
                amount,
                max ? "max" : "exact",
                standing,
                price,
                version,
                Instant.ofEpochMilli(endsAt),
                Instant.ofEpochMilli(at));
    place(bidder, amount, max, timed(answer(201, "receipt", receipt), at - 1, at + 1));
  }

  void refuse(int bidder, long amount, long at, String code, long version, long endsAt) {
    String key = "k" + bids.size();
    history.add(
        new Event(Event.REFUSED, at, "b" + bidder, key, amount, false, code, version, 0, endsAt));
    place(bidder, amount, false, timed(problem(409, code), at - 1, at + 1));
  }

  void place(int bidder, long amount, boolean max, Attempt answer) {
    PlannedBid bid = new PlannedBid(bids.size(), bidder, 0, amount, max, 0, Mishap.NONE, 0);
    bids.add(new Placed(bid, new ArrayList<>(List.of(request(Purpose.FIRST, answer)))));
  }

  static Request request(Purpose purpose, Attempt... attempts) {
    return new Request(purpose, 0, List.of(attempts));
  }

  static Attempt answer(int status, String code, String body) {
    return new Attempt(0, 0, 0, true, 1, 1, status, code, body);
  }

  static Attempt problem(int status, String code) {
    return answer(status, code, "{\"code\":\"" + code + "\"}");
  }

  /** The same attempt, sent and answered at these times in milliseconds. */
  static Attempt timed(Attempt like, long sent, long ended) {
    return new Attempt(
        sent * 1000,
        sent * 1000,
        0,
        true,
        ended * 1000,
        ended * 1000,
        like.status(),
        like.code(),
        like.body());
  }

  Attempt firstAnswer(int bid) {
    return bids.get(bid).requests().getFirst().attempts().getLast();
  }

  List<Violation> violations() {
    return verdict().findings().examples();
  }

  Recording recording() {
    Trace trace =
        new Trace(
            PLAN,
            new Trace.Share(Trace.Share.Role.BIDDERS, 0, 1),
            0,
            longestPass,
            Trace.Effort.NONE,
            bids,
            notices,
            sightings,
            moves,
            Trace.Links.NONE,
            List.of(),
            Rushed.NONE,
            List.of());
    return Recording.of(new Workload(PLAN), 0, List.of(trace));
  }

  Checker.Verdict verdict() {
    FinalState books =
        new FinalState(
            List.of(new LotBook(history, finalState, settlement)),
            bookings,
            retries,
            Map.of(SALE, token));
    return Checker.check(recording(), books, anySpeed);
  }
}
