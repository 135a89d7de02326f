package gavel.simulator;

import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Holds the histories of lots in one closing group against each other. */
final class LinkedLots {
  private final Map<Lot, String> groups = new HashMap<>();

  void note(Lot lot, String group) {
    groups.put(lot, group);
  }

  /** Checks a sale whose lots have all closed. */
  void check(String sale, List<FeedEvent> log) {
    Map<Lot, List<FeedEvent>> histories =
        log.stream()
            .filter(it -> groups.containsKey(new Lot(sale, it.getLot())))
            .collect(Collectors.groupingBy(it -> new Lot(sale, it.getLot())));
    histories.forEach(
        (leader, led) ->
            histories.forEach(
                (follower, followed) -> {
                  if (!follower.equals(leader)) {
                    compare(leader, led, follower, followed);
                  }
                }));
  }

  private void compare(Lot leader, List<FeedEvent> led, Lot follower, List<FeedEvent> followed) {
    String group = groups.getOrDefault(leader, "");
    boolean linked = !group.isEmpty() && group.equals(groups.get(follower));
    for (FeedEvent entry : followed) {
      Event event = entry.getEvent();
      Check.LINKED_LOTS.require(
          !event.getWithLot().equals(leader.id())
              || (linked
                  && led.stream().anyMatch(it -> it.getEvent().getEndsAt() == event.getEndsAt())),
          () -> follower + " had no cause for " + event);
    }
    FeedEvent close =
        followed.stream()
            .filter(it -> it.getEvent().getType() == Event.Type.CLOSED)
            .findAny()
            .orElseThrow();
    long end = close.getEvent().getEndsAt();
    for (int i = 1; linked && i < led.size(); i++) {
      Event bid = led.get(i).getEvent();
      Event before = led.get(i - 1).getEvent();
      // A version that no event explains is time given back, which may have moved the end instead.
      boolean extended =
          bid.getType() == Event.Type.BID_ACCEPTED
              && bid.getEndsAt() > before.getEndsAt()
              && bid.getPrice() != before.getPrice()
              && bid.getVersion() == before.getVersion() + 1;
      // A timely bid that is applied after the end is dated before it, so dates give no order.
      long position = led.get(i).getPosition();
      boolean wasOpen =
          followed.getFirst().getPosition() < position
              && position < close.getPosition()
              && bid.getAt() < end;
      Check.LINKED_LOTS.require(
          !extended || !wasOpen || end >= bid.getEndsAt(),
          () -> follower + " ended at " + end + " although " + leader + " took " + bid);
    }
  }
}
