package gavel.load.plan;

import static gavel.load.plan.Lot.Sale.STEP;

import gavel.load.plan.PlannedBid.Mishap;
import gavel.load.plan.Workload.Room;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Draws bids. The load is open loop, so no amount or time depends on an answer. */
final class Bidding {
  /** How long before the extended end each sniper aims, in microseconds. */
  private static final long[] SNIPERS = {25_000, 5_000, 1_000, 0, -1_000, -20_000};

  /** A shorter turn is sent in one write, since a quarter of it would be no lull to speak of. */
  private static final long SHORTEST_SPREAD_TURN = 20_000;

  private static final long UNBEATABLE = 1_000_000_000_000L;

  private final Plan plan;
  private final Consumer<PlannedBid> out;
  private final SplittableRandom random;
  private int nextId;

  Bidding(Plan plan, Consumer<PlannedBid> out) {
    this.plan = plan;
    this.out = out;
    this.random = new SplittableRandom(plan.seed()).split();
  }

  /** A crowd of which few win, then snipers who each aim closer to the extended end. */
  void storm(Room room, Lot lot, int requests, Pace pace) {
    int snipers = Math.min(SNIPERS.length, requests / 10);
    long amount = crowd(room, lot, requests - snipers, pace, 0.08);
    long due = pace.end();
    for (int i = 0; i < snipers; i++) {
      amount += 10 * STEP;
      emit(bidder(room, lot, i % room.bidders()), lot, amount, false, due, Mishap.NONE, 0);
      due += lot.sale().softCloseMillis() * 1000 - SNIPERS[i];
    }
  }

  /** An ordinary lot, bid on until it is due. */
  void contest(Room room, Lot lot, int requests) {
    crowd(room, lot, requests, Pace.rising(0, lot.endsAt()), 0.4);
  }

  /**
   * The quick bids aim at a price that rises with time; the rest aim at what it was a while ago.
   * Returns the highest amount that anyone aims at.
   */
  private long crowd(Room room, Lot lot, int requests, Pace pace, double quickShare) {
    double climb = 4 * quickShare * requests;
    for (int left = requests; left > 0; ) {
      double progress = random.nextDouble();
      long due = pace.due().applyAsLong(progress);
      boolean quick = random.nextDouble() < quickShare;
      double aim = quick ? progress : progress - random.nextDouble(0.1, 0.4);
      long amount = Math.max(1, lot.opening() + STEP * (long) (climb * aim));
      int bidder = bidder(room, lot, (int) (room.bidders() * Math.pow(random.nextDouble(), 1.3)));
      Mishap mishap = left == 1 ? Mishap.NONE : anyMishap();
      long pause = random.nextLong(50_000, 400_000);
      long again =
          switch (mishap) {
            case NONE -> 0;
            case LOST_REQUEST -> due - pause;
            case DOUBLE_SEND -> due + random.nextLong(3_000);
            case LOST_REPLY, KEY_REUSE -> within(due, pause, pace.end());
          };
      left -= emit(bidder, lot, amount, random.nextInt(10) < 3, due, mishap, again);
    }
    return lot.opening() + STEP * (long) climb;
  }

  /**
   * Bids that are all accepted and all move the price.
   *
   * <p>The rules accept only a bid that tops the price, so bids that overtake each other are
   * refused, whatever their amounts. Only one connection keeps order. So one bidder leaves a
   * maximum that nobody reaches, and the others take turns to climb against it, each down one
   * connection, with a lull before the next turn starts through another gateway.
   */
  void turns(Room room, Lot lot, int requests) {
    int left = requests - emit(room.firstBidder(), lot, UNBEATABLE, true, -200_000, Mishap.NONE, 0);
    int firsts = (int) Math.ceil(left * (1 - plan.retries()));
    int copies = left - firsts;
    long length = plan.turnMicros();
    for (int i = 0; i < firsts; i++) {
      long even = plan.micros() * i / firsts;
      long turn = even / length;
      long due = turn * length + (length < SHORTEST_SPREAD_TURN ? 0 : even % length * 3 / 4);
      // A copy comes too late to overtake the turn that it repeats.
      Mishap mishap = random.nextInt(firsts - i) < copies ? Mishap.LOST_REPLY : Mishap.NONE;
      long again = within(due + 2 * length, random.nextLong(400_000), plan.micros());
      int bidder = room.firstBidder() + 1 + (int) (turn % (room.bidders() - 1));
      copies -=
          emit(bidder, lot, lot.opening() + 2 * STEP * (i + 1), false, due, mishap, again) - 1;
    }
  }

  /** The hot lot's bids are drawn first, so each one's id can name a bidder of its own. */
  private int bidder(Room room, Lot lot, int drawn) {
    boolean isFirstBid = plan.scenario() == Scenario.FIRST_BIDS && lot.measured();
    return room.firstBidder() + (isFirstBid ? nextId : drawn);
  }

  private Mishap anyMishap() {
    // For retries to be a share r of all requests, r / (1 - r) of the bids are sent twice.
    if (random.nextDouble() >= plan.retries() / (1 - plan.retries())) {
      return plan.retries() > 0 && random.nextInt(20) == 0 ? Mishap.LOST_REQUEST : Mishap.NONE;
    }
    int draw = random.nextInt(100);
    return draw < 2 ? Mishap.KEY_REUSE : draw < 35 ? Mishap.DOUBLE_SEND : Mishap.LOST_REPLY;
  }

  /** {@code from + pause}, or some time before {@code end} if that would be too late. */
  private long within(long from, long pause, long end) {
    return from + (from + pause <= end ? pause : random.nextLong(Math.max(1, end - from)));
  }

  private int emit(
      int bidder, Lot lot, long amount, boolean max, long due, Mishap mishap, long again) {
    PlannedBid bid = new PlannedBid(nextId++, bidder, lot.index(), amount, max, due, mishap, again);
    out.accept(bid);
    return bid.requests();
  }
}
