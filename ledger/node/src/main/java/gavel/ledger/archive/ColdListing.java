package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.replication.Replica;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks once, after a start, for each pack that the disk says is only in the store. The disk may be
 * an old copy, or the store another one at the same address.
 */
final class ColdListing {
  private final Archive archive;
  private final Set<ShardPacks> begun = new HashSet<>();

  ColdListing(Archive archive) {
    this.archive = archive;
  }

  /** Call again and again. */
  void begin(Replica replica, String cluster) {
    ShardPacks packs = replica.state().packs();
    if (!packs.isListed() && !cluster.isEmpty() && begun.add(packs)) {
      list(archive.shelfOf(cluster), replica.shard(), packs, ByteString.EMPTY);
    }
  }

  /**
   * A store that is down shows nothing, and must not hold up restarts. The rounds go on looking.
   */
  private void list(Shelf own, int shard, ShardPacks packs, ByteString after) {
    var page = packs.after(after, Shelf.BAY_PACKS).sequencedKeySet();
    if (page.isEmpty()) {
      end(packs);
      return;
    }
    List<ByteString> cold = packs.coldAmong(page);
    archive
        .background()
        .run(
            () -> own.listedAmong(shard, cold),
            listed -> {
              cold.stream().filter(id -> !listed.contains(id)).forEach(packs::doubt);
              list(own, shard, packs, page.getLast());
            },
            _ -> end(packs));
  }

  private void end(ShardPacks packs) {
    packs.setListed();
    begun.remove(packs);
  }
}
