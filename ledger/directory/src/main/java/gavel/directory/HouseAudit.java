package gavel.directory;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.SalePlacement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Has each sale listed for the house that it belongs to. Version 0.1.0 listed a sale only for the
 * first house that asked to create it, and only the sale's shard knows whose it became. A node
 * checks each shard that it owns once, a few sales at a time.
 */
final class HouseAudit {
  private static final int SALES_A_TICK = 16;

  private final DirectoryRecords copy;
  private final Host host;
  private final DirectoryClient client;
  private final Map<Integer, String> checkedThrough = new HashMap<>();
  private final Set<Integer> finished = new HashSet<>();
  private boolean asking;

  HouseAudit(DirectoryRecords copy, Host host, DirectoryClient client) {
    this.copy = copy;
    this.host = host;
    this.client = client;
  }

  void tick(List<ReplicaStatus> replicas) {
    if (!asking) {
      replicas.stream()
          .filter(ReplicaStatus::getOwner)
          .map(ReplicaStatus::getShard)
          .filter(shard -> !finished.contains(shard))
          .findFirst()
          .ifPresent(this::checkSome);
    }
  }

  private void checkSome(int shard) {
    var houses = host.houses(shard, checkedThrough.getOrDefault(shard, ""), SALES_A_TICK);
    if (houses == null) {
      return;
    }
    for (var sale : houses.entrySet()) {
      SalePlacement listed = copy.sale(sale.getKey());
      if (listed != null
          && listed.getShard() == shard
          && !DirectoryRecords.isListed(listed, sale.getValue())) {
        claim(shard, sale.getKey(), sale.getValue());
        return;
      }
      checkedThrough.put(shard, sale.getKey());
    }
    if (houses.size() < SALES_A_TICK) {
      finished.add(shard);
    }
  }

  private void claim(int shard, String sale, String house) {
    asking = true;
    var find = FindSale.newBuilder().setSale(sale).setHouse(house).setPlace(true);
    client.ask(
        Ask.newBuilder().setFindSale(find).build(),
        answer -> {
          asking = false;
          if (answer.getStatus() == Answer.Status.OK) {
            checkedThrough.put(shard, sale);
          }
        });
  }
}
