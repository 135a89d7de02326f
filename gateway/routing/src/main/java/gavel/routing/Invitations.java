package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The sales in which a broadcaster's lane invites bids. Its leases cover only the sales that its
 * watermarks name. So it names a sale, waits until the owner has read that, and only then invites
 * bids. It goes on naming the sale until every bid that it invited has had an answer.
 */
public final class Invitations {
  private enum State {
    ASKED,
    OPEN,
    /**
     * The lane is cut off, so bidders have been told to go to gateways. If that was the shard's own
     * outage, the lease still stands, and they are invited back without a new spell of fitness.
     */
    SUSPENDED,
    /** Bidders have been told to go to gateways, and the bids on their way are still taken. */
    WITHDRAWN,
    DRAINING
  }

  private static final class Invitation {
    final ShardRoute shard;
    State state = State.ASKED;
    long since;

    Invitation(ShardRoute shard, long now) {
      this.shard = shard;
      since = now;
    }
  }

  private static final class Interest {
    long until = Long.MAX_VALUE;
    long lookUpAt = Long.MIN_VALUE;
  }

  final Fitness fitness;

  private final Loop loop;
  private final ShardRoutes shards;
  private final Visits visits;
  private final Intake intake;
  private final Map<String, Interest> wanted = new LinkedHashMap<>();
  private final Map<String, Invitation> named = new HashMap<>();
  private Consumer<String> onChange = _ -> {};

  Invitations(Loop loop, ShardRoutes shards, Visits visits, Intake intake) {
    this.loop = loop;
    this.shards = shards;
    this.visits = visits;
    this.intake = intake;
    fitness = new Fitness(loop::millis);
  }

  /** Sets what hears of each sale for which {@link #isOpen} has changed. */
  public void onChange(Consumer<String> tellBidders) {
    onChange = tellBidders;
  }

  /** Call when a sale's first bidder comes. */
  public void want(String sale) {
    wanted.put(sale, new Interest());
    ask(sale);
  }

  /** Call when its last has gone. An invitation stays a while, for one who is reloading. */
  public void unwant(String sale) {
    Interest interest = wanted.get(sale);
    if (interest != null && named.containsKey(sale)) {
      interest.until = loop.millis() + Deadlines.IN_USE;
    } else {
      wanted.remove(sale);
    }
  }

  /** Whether the sale's bidders should bid here. */
  public boolean isOpen(String sale) {
    Invitation invitation = named.get(sale);
    return invitation != null && invitation.state == State.OPEN;
  }

  /** Whether a bid that is read now may have been invited. Any other must be refused. */
  public boolean covers(String sale) {
    Invitation invitation = named.get(sale);
    return invitation != null
        && switch (invitation.state) {
          case OPEN, WITHDRAWN -> true;
          case SUSPENDED -> !hasHadNotice(invitation);
          case ASKED, DRAINING -> false;
        };
  }

  /** Names a sale if bidders want that and the lane is fit. */
  void ask(String sale) {
    ShardRoute shard = shards.holding(sale);
    if (shard == null || !wanted.containsKey(sale) || named.containsKey(sale)) {
      return;
    }
    // It can be fit only on a link to the owner, which nothing else may need.
    shards.use(shard, sale, loop.millis());
    if (fitness.isFitFor(shard)) {
      named.put(sale, new Invitation(shard, loop.millis()));
      visits.add(sale, false);
    }
  }

  /** Call often, and before the visits are swept, so that none ends in a stall. */
  void review() {
    if (named.isEmpty()) {
      return;
    }
    for (var entry : List.copyOf(named.entrySet())) {
      String sale = entry.getKey();
      Invitation invitation = entry.getValue();
      if (!goesOn(sale, invitation)) {
        named.remove(sale);
        invitation.shard.salesInUse.remove(sale);
      } else if (isRouted(sale, invitation)) {
        visits.add(sale, false);
      }
    }
  }

  /** Asks afresh for what is wanted and not named. */
  void sweep(Locator locator) {
    long now = loop.millis();
    wanted.values().removeIf(interest -> now >= interest.until);
    wanted.forEach(
        (sale, interest) -> {
          ask(sale);
          // A stream may watch nothing, and a watch may outlive its route.
          if (now >= interest.lookUpAt && shards.holding(sale) == null) {
            interest.lookUpAt = now + Deadlines.IN_USE;
            locator.relocate(sale);
          }
        });
  }

  /** Moves an invitation on if that is due, and returns whether its sale is still to be named. */
  private boolean goesOn(String sale, Invitation invitation) {
    ShardRoute shard = invitation.shard;
    boolean isWanted = wanted.containsKey(sale) && isRouted(sale, invitation);
    switch (invitation.state) {
      case ASKED -> {
        if (!isWanted || !fitness.isFitFor(shard)) {
          return false;
        }
        if (shard.lease.isHeldKnowing(invitation.since)) {
          move(sale, invitation, State.OPEN);
        }
      }
      case OPEN -> {
        if (!isWanted || shard.lease.isLost()) {
          move(sale, invitation, State.WITHDRAWN);
        } else if (shard.isCutOff) {
          move(sale, invitation, State.SUSPENDED);
        }
      }
      case SUSPENDED -> {
        if (!isWanted || shard.lease.isLost()) {
          invitation.state = State.WITHDRAWN;
        } else if (!shard.isCutOff && shard.lease.isHeldKnowing(invitation.since)) {
          move(sale, invitation, State.OPEN);
        }
      }
      case WITHDRAWN -> {
        if (hasHadNotice(invitation)) {
          invitation.state = State.DRAINING;
        }
      }
      case DRAINING -> {
        return shard.bids.has(sale) || intake.isHolding(sale);
      }
    }
    return true;
  }

  /** Whether all input is in that can have been sent before bidders heard of the last move. */
  private boolean hasHadNotice(Invitation invitation) {
    return Math.min(loop.millis(), intake.oldest()) >= invitation.since + Deadlines.NOTICE;
  }

  private boolean isRouted(String sale, Invitation invitation) {
    return invitation.shard.equals(shards.holding(sale));
  }

  private void move(String sale, Invitation invitation, State next) {
    invitation.state = next;
    invitation.since = loop.millis();
    onChange.accept(sale);
  }
}
