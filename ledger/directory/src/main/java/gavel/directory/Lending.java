package gavel.directory;

import gavel.ports.CellNames;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Targets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Says where a cell's clients should go: to its own gateways, and to as few others as will do. It
 * is a function of the present offers, so a cell stops borrowing when its room returns. See
 * journal/large-clusters.md.
 */
final class Lending {
  /** A cell keeps one part in this many of its capacity free, for those who are about to come. */
  private static final int RESERVE = 3;

  /** A cell borrows only if it is fuller than the cluster by this share of its capacity. */
  private static final double MARGIN = 1.0 / 8;

  /** A cell with no gateway of its own borrows enough for its clients to outlive one. */
  private static final int LEAST_BORROWED = 2;

  /**
   * A full gateway keeps this part of its weight, so that a full cluster still shares its crowd.
   */
  private static final int FULL = 100;

  /**
   * @param coming the clients that it can expect before a list that is made now takes effect
   */
  record Gateway(GatewayOffer offer, long coming) {
    long expected() {
      return offer.getClients() + coming;
    }

    /** How many more would fill it to this share, or to its reserve. It may be negative. */
    long roomUpTo(double fill) {
      long capacity = offer.getCapacity();
      return Math.max(capacity - capacity / RESERVE, Math.round(fill * capacity)) - expected();
    }
  }

  private Lending() {}

  static Targets targets(String cell, List<Gateway> open) {
    double mean =
        (double) open.stream().mapToLong(Gateway::expected).sum()
            / open.stream().mapToLong(it -> it.offer.getCapacity()).sum();
    Map<String, Long> weights = new TreeMap<>();
    List<Gateway> lenders = new ArrayList<>();
    long lacking = 0;
    for (Gateway gateway : open) {
      GatewayOffer offer = gateway.offer;
      if (CellNames.meet(cell, offer.getCell())) {
        add(
            weights,
            offer,
            Math.round(Math.max(1, mean + MARGIN) * offer.getCapacity()) - offer.getClients());
        lacking -= gateway.roomUpTo(mean + MARGIN);
      } else {
        lenders.add(gateway);
      }
    }
    if (lacking > 0) {
      // Those who are coming to other cells may all be this one's.
      lacking += lenders.stream().mapToLong(Gateway::coming).sum();
    }
    // In a cluster that is past its capacity, no gateway is left half idle.
    boolean needsAll = lacking > 0 && mean > 1;
    int wanted = weights.isEmpty() ? LEAST_BORROWED : 0;
    // Each cell has its own order of lenders, so that two crowds seldom meet.
    lenders.sort(
        Comparator.<Gateway, Boolean>comparing(it -> it.roomUpTo(mean) <= 0)
            .thenComparing(it -> it.offer.getCell().compareTo(cell) < 0)
            .thenComparing(it -> it.offer.getCell()));
    for (Gateway lender : lenders) {
      long spare = lender.roomUpTo(mean);
      if (wanted-- > 0 || ((lacking > 0 || needsAll) && spare > 0)) {
        add(weights, lender.offer, spare);
        lacking -= spare;
      }
    }
    Targets.Builder targets = Targets.newBuilder();
    weights.forEach(
        (url, weight) ->
            targets.addTargetsBuilder().setUrl(url).setWeight(Math.clamp(weight, 1, 1 << 30)));
    return targets.build();
  }

  private static void add(Map<String, Long> weights, GatewayOffer offer, long room) {
    weights.merge(offer.getUrl(), Math.max(room, offer.getCapacity() / FULL), Long::sum);
  }
}
