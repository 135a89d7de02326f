package gavel.simulator;

import gavel.protocol.auction.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds the histories of lots in one closing group against each other. */
final class LinkedLots {
  private final Map<Lot, String> groups = new HashMap<>();

  void note(Lot lot, String group) {
    groups.put(lot, group);
  }

  /** Checks a lot that has closed against those that were read before it. */
  void check(Lot lot, Map<Lot, List<Event>> histories) {
    List<Event> own = histories.getOrDefault(lot, List.of());
    histories.forEach(
        (other, events) -> {
          if (other.sale().equals(lot.sale()) && !other.equals(lot)) {
            compare(lot, own, other, events);
            compare(other, events, lot, own);
          }
        });
  }

  private void compare(Lot leader, List<Event> led, Lot follower, List<Event> followed) {
    String group = groups.getOrDefault(leader, "");
    boolean linked = !group.isEmpty() && group.equals(groups.get(follower));
    for (Event event : followed) {
      Check.LINKED_LOTS.require(
          !event.getWithLot().equals(leader.id())
              || (linked && led.stream().anyMatch(it -> it.getEndsAt() == event.getEndsAt())),
          () -> follower + " had no cause for " + event);
    }
    Event close =
        followed.stream().filter(it -> it.getType() == Event.Type.CLOSED).findAny().orElseThrow();
    for (int i = 1; linked && i < led.size(); i++) {
      Event bid = led.get(i);
      // A version that no event explains is time given back, which may have moved the end instead.
      boolean extended =
          bid.getType() == Event.Type.BID_ACCEPTED
              && bid.getEndsAt() > led.get(i - 1).getEndsAt()
              && bid.getPrice() != led.get(i - 1).getPrice()
              && bid.getVersion() == led.get(i - 1).getVersion() + 1;
      // A timely bid that is applied after the end is dated just before it, so it may have followed
      // a later close by staff.
      boolean mayHaveFollowed =
          bid.getAt() == led.get(i - 1).getEndsAt() - 1
              && !close.getBy().isEmpty()
              && close.getAt() <= led.get(Math.min(i + 1, led.size() - 1)).getAt();
      boolean wasOpen =
          !mayHaveFollowed
              && followed.getFirst().getAt() < bid.getAt()
              && bid.getAt() < Math.min(close.getAt(), close.getEndsAt());
      Check.LINKED_LOTS.require(
          !extended || !wasOpen || close.getEndsAt() >= bid.getEndsAt(),
          () ->
              follower + " ended at " + close.getEndsAt() + " although " + leader + " took " + bid);
    }
  }
}
