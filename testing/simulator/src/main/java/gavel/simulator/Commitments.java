package gavel.simulator;

import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.LotStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Follows one sale's log, and works out by the manual's rules what counts against each limit. */
final class Commitments {
  private static final class Standing {
    String holder = "";

    /** For all of the lot's pieces. */
    long amount;

    long step = Staff.INCREMENT;
    boolean rests;
  }

  private final boolean sealed;
  private final ToLongFunction<String> pieces;
  private final Map<String, Standing> lots = new HashMap<>();
  private final Map<String, Long> limits = new HashMap<>();

  Commitments(boolean sealed, ToLongFunction<String> pieces) {
    this.sealed = sealed;
    this.pieces = pieces;
  }

  void take(FeedEvent entry) {
    Event event = entry.getEvent();
    if (entry.getLot().isEmpty()) {
      if (event.getType() == Event.Type.BIDDER_CHANGED && event.getAmount() != 0) {
        limits.put(event.getBidder(), event.getAmount());
      }
      return;
    }
    Standing lot = standing(entry);
    lot.rests = sealed && event.getStatus() == LotStatus.UPCOMING;
    if (event.hasStep()) {
      lot.step = event.getStep() == 0 ? Staff.INCREMENT : event.getStep();
    }
    switch (event.getType()) {
      case BID_ACCEPTED -> {
        long count = pieces.applyAsLong(entry.getLot());
        if (event.getLeading()) {
          hold(lot, event, count * event.getAmount());
        }
        // A "plus one" may have taken the leader's maximum a step further.
        lot.amount = Math.max(lot.amount, count * event.getPrice());
      }
      case MAXIMUM_CUT, MAXIMUM_LOWERED ->
          lot.amount = pieces.applyAsLong(entry.getLot()) * event.getAmount();
      case CLOSED -> hold(lot, event, event.getAmount());
      case ADJUSTED -> {
        // A lot whose buyer a platform names still counts against its paddle.
        if (!event.getBidder().equals(OtherPlatforms.BUYER)) {
          hold(lot, event, event.getAmount());
        }
      }
      default -> {}
    }
  }

  /** Whether the limit leaves less than the maximum that the next entry cuts, and just that. */
  boolean explains(FeedEvent entry) {
    Event cut = entry.getEvent();
    Standing lot = standing(entry);
    long count = pieces.applyAsLong(entry.getLot());
    long elsewhere =
        lots.values().stream()
            .filter(it -> it != lot && !it.rests && it.holder.equals(cut.getBidder()))
            .mapToLong(it -> it.amount)
            .sum();
    long room = limits.getOrDefault(cut.getBidder(), Staff.LIMIT) - elsewhere;
    long fits = room / count;
    return room < lot.amount
        && cut.getAmount() == (fits < cut.getPrice() + lot.step ? cut.getPrice() : fits);
  }

  private Standing standing(FeedEvent entry) {
    return lots.computeIfAbsent(entry.getLot(), _ -> new Standing());
  }

  private static void hold(Standing lot, Event event, long amount) {
    lot.holder = event.getBidder();
    lot.amount = amount;
  }
}
