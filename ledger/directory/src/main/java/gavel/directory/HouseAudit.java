package gavel.directory;

import gavel.protocol.Epoch;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.Relist;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.SalePlacement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each house's lists true to the shards that this node owns, since only a sale's shard knows
 * whose it became and whether it has finished. A new owner checks all of its sales, a few at a
 * time, and from then on those that change.
 */
final class HouseAudit {
  private static final int SALES_A_TICK = 64;
  private static final int MAX_RELISTED = 500;

  /** One ownership of a shard, in one epoch and format of the directory. */
  private static final class Tenure {
    final long token;
    final long epoch;
    final int format;

    /** Null once all have been seen. */
    @Nullable String seenThrough = "";

    /** The sales to check, each with the revision that a word on its way would replace, or 0. */
    final Map<String, Long> doubted = new LinkedHashMap<>();

    Tenure(long token, long epoch, int format) {
      this.format = format;
      this.token = token;
      this.epoch = epoch;
    }
  }

  private final DirectoryRecords copy;
  private final Host host;
  private final DirectoryClient client;
  private final Map<Integer, Tenure> tenures = new HashMap<>();
  private int asking;

  HouseAudit(DirectoryRecords copy, Host host, DirectoryClient client) {
    this.copy = copy;
    this.host = host;
    this.client = client;
  }

  void tick(List<ReplicaStatus> replicas) {
    long epoch = Epoch.of(copy.revision());
    boolean idle = asking == 0;
    Map<Integer, Tenure> before = Map.copyOf(tenures);
    tenures.clear();
    for (ReplicaStatus replica : replicas) {
      int shard = replica.getShard();
      List<String> changed = host.takeRelisted(shard);
      if (replica.getOwner()) {
        Tenure tenure = before.get(shard);
        if (tenure == null
            || tenure.token != replica.getFencingToken()
            || tenure.epoch != epoch
            || tenure.format != copy.agreedFormat()) {
          tenure = new Tenure(replica.getFencingToken(), epoch, copy.agreedFormat());
        }
        tenures.put(shard, tenure);
        for (String id : changed) {
          tenure.doubted.putIfAbsent(id, 0L);
        }
        if (idle) {
          doubtSome(shard, tenure);
          check(shard, tenure);
        }
      }
    }
  }

  private void doubtSome(int shard, Tenure tenure) {
    String after = tenure.seenThrough;
    List<SalePlacement> sales =
        after == null || tenure.doubted.size() >= MAX_RELISTED
            ? null
            : host.sales(shard, after, SALES_A_TICK);
    if (sales != null) {
      sales.forEach(sale -> tenure.doubted.putIfAbsent(sale.getSale(), 0L));
      tenure.seenThrough = sales.size() < SALES_A_TICK ? null : sales.getLast().getSale();
    }
  }

  /**
   * A sale stays in doubt until the copy agrees with the shard, and no word on it can still land.
   */
  private void check(int shard, Tenure tenure) {
    var relist = Relist.newBuilder();
    for (String id : tenure.doubted.keySet().stream().limit(MAX_RELISTED).toList()) {
      SalePlacement truth = host.sale(shard, id);
      Fact listed = copy.saleFact(id);
      if (truth == null || listed == null) {
        continue;
      }
      boolean settled = !Objects.equals(tenure.doubted.get(id), listed.getRevision());
      if (listed.getSale().getShard() != shard) {
        tenure.doubted.remove(id);
      } else if (!DirectoryRecords.isListed(listed.getSale(), truth.getHouse())) {
        // Version 0.1.0 listed a sale only for the first house that asked to create it.
        ask(
            Ask.newBuilder()
                .setFindSale(
                    FindSale.newBuilder().setSale(id).setHouse(truth.getHouse()).setPlace(true)));
      } else if (settled && agree(listed.getSale(), truth)) {
        tenure.doubted.remove(id);
      } else if (copy.rules().relistsSales()) {
        tenure.doubted.put(id, listed.getRevision());
        relist
            .addSalesBuilder()
            .setSale(id)
            .setRevision(listed.getRevision())
            .setFinished(truth.getFinished())
            .setPublic(truth.getPublic())
            .setDiscarded(isDiscarded(truth));
      }
    }
    if (relist.getSalesCount() > 0) {
      ask(Ask.newBuilder().setRelist(relist));
    }
  }

  private boolean agree(SalePlacement listed, SalePlacement truth) {
    return listed.getFinished() == truth.getFinished()
        && listed.getPublic() == truth.getPublic()
        && listed.getDiscarded() == isDiscarded(truth);
  }

  private boolean isDiscarded(SalePlacement truth) {
    return truth.getDiscarded() && copy.rules().tellsWhatIsNoSale();
  }

  private void ask(Ask.Builder ask) {
    asking++;
    client.ask(ask.build(), _ -> asking--);
  }
}
