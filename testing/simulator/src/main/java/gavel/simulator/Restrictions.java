package gavel.simulator;

import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.RegistrationStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Bidders whom staff decline, or whose limit they lower, so that earlier maximums must be cut. */
final class Restrictions {
  private static final long UNCONFIRMED = Long.MAX_VALUE;

  private record Who(String sale, String bidder) {}

  /** The most that a bidder may pay for a lot, in answer to any bid made after {@code since}. */
  private record Ceiling(long amount, long since) {}

  private final World world;
  private final Clients clients;
  private final Map<Who, Ceiling> ceilings = new HashMap<>();

  Restrictions(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
  }

  /** A ceiling of 0 declines the bidder. Nobody is restricted twice in one sale. */
  void impose(String sale, String bidder, long ceiling) {
    Who who = new Who(sale, bidder);
    if (ceilings.putIfAbsent(who, new Ceiling(ceiling, UNCONFIRMED)) != null) {
      return;
    }
    var spec = BidderSpec.newBuilder().setBidder(bidder);
    clients.staff(
        sale,
        Command.newBuilder()
            .setPutBidder(
                ceiling == 0
                    ? spec.setStatus(RegistrationStatus.DECLINED)
                    : spec.setLimit(ceiling)),
        result -> {
          if (!result.hasRefusal()) {
            ceilings.put(who, new Ceiling(ceiling, world.time()));
          }
        });
  }

  boolean has(String sale, String bidder) {
    return ceilings.containsKey(new Who(sale, bidder));
  }

  /** Holds a lot's history to the ceilings. {@code madeAt} has the time of each bid's key. */
  void check(Lot lot, List<Event> events, Map<String, Long> madeAt) {
    String leader = "";
    for (Event event : events) {
      boolean accepted = event.getType() == Event.Type.BID_ACCEPTED;
      leader = accepted && event.getLeading() ? event.getBidder() : leader;
      Ceiling ceiling = ceilings.get(new Who(lot.sale(), leader));
      if (event.getType() == Event.Type.MAXIMUM_CUT) {
        Check.SPENDING_LIMIT.require(
            ceiling != null
                && event.getBidder().equals(leader)
                && event.getAmount() >= event.getPrice(),
            () -> lot + " had no cause for " + event);
      } else if (accepted && ceiling != null) {
        Check.SPENDING_LIMIT.require(
            event.getPrice() <= ceiling.amount()
                || madeAt.getOrDefault(event.getKey(), 0L) <= ceiling.since(),
            () -> "the leader of " + lot + " had " + ceiling + ", but " + event);
      }
    }
  }
}
