package gavel.simulator;

import static java.util.Objects.requireNonNull;

import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.RegistrationStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Bidders whom staff decline, or whose limit they lower, so that earlier maximums must be cut. */
final class Restrictions {
  private static final long UNCONFIRMED = Long.MAX_VALUE;

  private record Who(String sale, String bidder) {}

  /** The most that a bidder may pay for a lot, in answer to any bid made after {@code since}. */
  private record Ceiling(long amount, long since) {}

  private final World world;
  private final Clients clients;
  private final Map<Who, Ceiling> ceilings = new HashMap<>();
  private final Predicate<String> isSealed;

  Restrictions(World world, Clients clients, Predicate<String> isSealed) {
    this.isSealed = isSealed;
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
    boolean rested = false;
    for (Event event : events) {
      boolean accepted = event.getType() == Event.Type.BID_ACCEPTED;
      leader = accepted && event.getLeading() ? event.getBidder() : leader;
      boolean opens = event.getType() == Event.Type.OPENED && isSealed.test(lot.sale());
      rested = opens || (rested && !(accepted && event.getLeading()));
      Ceiling ceiling = ceilings.get(new Who(lot.sale(), leader));
      if (event.getType() == Event.Type.MAXIMUM_CUT) {
        boolean byDefaultLimit = ceiling == null && rested && event.getCode().equals("over_limit");
        Check.SPENDING_LIMIT.require(
            (ceiling != null || byDefaultLimit)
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

  /** Each cut to a limit must leave exactly what the bidder's other lots then left of it. */
  void checkCuts(String sale, List<FeedEvent> log, Evidence evidence) {
    var commitments =
        new Commitments(
            isSealed.test(sale),
            id ->
                Math.max(1, requireNonNull(evidence.newestView(new Lot(sale, id))).getQuantity()));
    for (FeedEvent entry : log) {
      Event event = entry.getEvent();
      if (event.getType() == Event.Type.MAXIMUM_CUT) {
        Check.SPENDING_LIMIT.require(
            event.getCode().equals("over_limit")
                ? commitments.explains(entry)
                : event.getAmount() == event.getPrice(),
            () -> "the limit left something else than " + entry);
      }
      commitments.take(entry);
    }
  }
}
