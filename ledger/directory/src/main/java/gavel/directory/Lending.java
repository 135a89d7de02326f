package gavel.directory;

import gavel.ports.CellNames;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Targets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Says where a cell's clients should go: to its own gateways, and to as few others as will do. It
 * is a function of the present offers, so a cell stops borrowing when its room returns. See
 * journal/large-clusters.md.
 */
final class Lending {
  /**
   * A cell that is less full than this never borrows. It is low, because a price takes time in
   * proportion to a gateway's watchers long before that is full.
   */
  private static final double LIGHT = 0.25;

  /** A cell borrows only if it is this many times as full as the cluster. */
  private static final double MARGIN = 1.125;

  /** A cell with no gateway of its own borrows enough for its clients to outlive one. */
  private static final int LEAST_BORROWED = 2;

  /**
   * A full gateway keeps this part of its weight, so that a full cluster still shares its crowd.
   */
  private static final int FULL = 100;

  /** The rest of a gateway's places are left for requests, and for a dead neighbour's clients. */
  private static final double STEERED_PLACES = 0.85;

  /**
   * @param coming the clients that it can expect before a list that is made now takes effect
   */
  record Gateway(GatewayOffer offer, long coming) {
    long present() {
      return offer.getClients();
    }

    long expected() {
      return present() + coming;
    }

    /**
     * With the pages on broadcasters, its clients are mostly idle connections, which slow no price.
     * Its cell then borrows only as it fills half of its places, since every guest delays closes.
     */
    Gateway besideBroadcasters() {
      int capacity = Math.max(offer.getCapacity(), (int) (offer.getPlaces() / 2.0 / LIGHT));
      return new Gateway(offer.toBuilder().setCapacity(capacity).build(), coming);
    }

    /** How many more would fill it to this share. It may be negative. */
    long roomUpTo(double fill) {
      return Math.min(Math.round(fill * offer.getCapacity()), most()) - expected();
    }

    boolean isOutOfPlaces() {
      return expected() >= most();
    }

    private long most() {
      return offer.getPlaces() == 0
          ? Long.MAX_VALUE
          : Math.round(STEERED_PLACES * offer.getPlaces());
    }
  }

  private Lending() {}

  static Targets targets(String cell, List<Gateway> open) {
    double mean = fill(open, Gateway::expected);
    double borrowAbove = Math.max(LIGHT, mean) * MARGIN;
    List<Gateway> home = new ArrayList<>();
    List<Gateway> lenders = new ArrayList<>();
    open.forEach(it -> (CellNames.meet(cell, it.offer.getCell()) ? home : lenders).add(it));
    if (!home.isEmpty()) {
      lenders.removeIf(Gateway::isOutOfPlaces);
    }
    long lacking = -home.stream().mapToLong(it -> it.roomUpTo(borrowAbove)).sum();
    // A cell that has just lent to a crowd grows fast too, but is not yet fuller than the rest.
    boolean isFuller = fill(home, Gateway::present) > MARGIN * fill(open, Gateway::present);
    boolean borrows = lacking > 0 && (isFuller || home.stream().anyMatch(Gateway::isOutOfPlaces));
    Map<String, Long> weights = new TreeMap<>();
    home.forEach(
        it -> add(weights, it, it.roomUpTo(borrows ? borrowAbove : Math.max(1, borrowAbove))));
    int wanted = home.isEmpty() ? LEAST_BORROWED : 0;
    if (borrows) {
      // Those who are coming to other cells may all be this one's.
      lacking += lenders.stream().mapToLong(Gateway::coming).sum();
      // A gateway lets clients in only so fast, so a busy cluster opens every door that has room.
      // So does a large crowd, which could overfill a few lenders before the next list.
      wanted = mean > LIGHT || lacking > LIGHT * capacity(home) ? lenders.size() : home.size();
    }
    // If the lenders cannot take that many and stay at the mean, they all rise together.
    double share = (double) Math.max(0, lacking) / capacity(lenders);
    double lendUpTo = Math.max(Math.max(LIGHT, mean), fill(lenders, Gateway::expected) + share);
    // Each cell has its own order of lenders, so that two crowds seldom meet.
    lenders.sort(
        Comparator.<Gateway, Boolean>comparing(it -> it.roomUpTo(lendUpTo) <= 0)
            .thenComparing(it -> it.offer.getCell().compareTo(cell) < 0)
            .thenComparing(it -> it.offer.getCell()));
    // The cell's other room may be at gateways that keep no clients, so each that is out of places
    // has a stand-in, for those clients to try next.
    long standIns = home.stream().filter(Gateway::isOutOfPlaces).count();
    for (Gateway lender : lenders) {
      long spare = lender.roomUpTo(lendUpTo);
      if ((wanted > 0 || lacking > 0) && (spare > 0 || home.isEmpty())) {
        add(weights, lender, spare);
        lacking -= Math.max(0, spare);
        wanted--;
      } else if (standIns > 0) {
        add(weights, lender, 0);
      }
      standIns--;
    }
    Targets.Builder targets = Targets.newBuilder();
    weights.forEach(
        (url, weight) ->
            targets.addTargetsBuilder().setUrl(url).setWeight(Math.clamp(weight, 1, 1 << 30)));
    return targets.build();
  }

  private static double fill(List<Gateway> gateways, ToLongFunction<Gateway> clients) {
    return (double) gateways.stream().mapToLong(clients).sum() / capacity(gateways);
  }

  private static long capacity(List<Gateway> gateways) {
    return gateways.stream().mapToLong(it -> it.offer.getCapacity()).sum();
  }

  private static void add(Map<String, Long> weights, Gateway gateway, long room) {
    long least = gateway.isOutOfPlaces() ? 0 : gateway.offer.getCapacity() / FULL;
    weights.merge(gateway.offer.getUrl(), Math.max(room, least), Long::sum);
  }
}
