package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.state.Bidder;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.ClientBid;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The either/or groups in a file of bids. One with no more lots than it is to buy binds nothing, so
 * its cell may have been meant for the client's other lots.
 */
final class ListedGroups {
  private static final class Group {
    private final int firstRow;
    private final ClientBid first;
    private final Bidder client;
    private final Set<String> lots = new HashSet<>();
    private int buy = 1;

    Group(int firstRow, ClientBid first, Bidder client) {
      this.firstRow = firstRow;
      this.first = first;
      this.client = client;
    }
  }

  private final Map<List<String>, Group> groups = new LinkedHashMap<>();
  private final Map<String, Set<String>> lotsOfClients = new HashMap<>();

  void add(int index, ClientBid row, Bidder client) {
    lotsOfClients.computeIfAbsent(client.id, _ -> new HashSet<>()).add(row.getLot());
    if (!row.getEitherOr().isEmpty()) {
      Group group =
          groups.computeIfAbsent(
              List.of(client.id, row.getEitherOr()), _ -> new Group(index, row, client));
      group.lots.add(row.getLot());
      group.buy = Math.max(group.buy, row.getBuy());
    }
  }

  /** A client's only rows may begin a group that a later file completes. */
  void refuseIdle(WorkingSet workingSet, Sale sale, Problems problems) {
    for (Group group : groups.values()) {
      String name = group.first.getEitherOr();
      boolean mayMeanOthers =
          !group.lots.containsAll(lotsOfClients.getOrDefault(group.client.id, Set.of()))
              || workingSet.findLot(sale, name) != null;
      problems.at(group.firstRow, group.first.getLot());
      problems.require(
          group.lots.size() > group.buy
              || !mayMeanOthers
              || new EitherOrs(workingSet).indexOf(group.client, name) >= 0,
          "either_or",
          "%s would be a group of %s, to buy %s; give each lot of the client's choice the same name, such as A"
              .formatted(SizeLimits.quote(name), group.lots.size(), group.buy));
    }
  }
}
