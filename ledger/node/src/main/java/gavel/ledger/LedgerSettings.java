package gavel.ledger;

import gavel.auction.AuctionMachine;
import gavel.auction.state.Cache;
import gavel.directory.Settings;
import gavel.ledger.owning.Retirer;
import gavel.ports.Deadlines;

/**
 * How a ledger node runs.
 *
 * @param place its name and its place in the cluster
 * @param electionMillis the silence after which a follower stands for owner, on a calm machine
 * @param segmentBytes how much log is written between checkpoints
 * @param logMemoryBytes how much log is kept in memory for lagging replicas, over all shards
 * @param cacheBytes how much heap decoded sales, lots and bidders may take, over all shards
 * @param snapshotChunkBytes the size of each piece of a streamed snapshot
 * @param format the newest shard format that it owns to knowing; less stands in for an old release
 */
public record LedgerSettings(
    Settings place,
    int electionMillis,
    long segmentBytes,
    long logMemoryBytes,
    long cacheBytes,
    int snapshotChunkBytes,
    Retirer.Settings retiring,
    int format) {
  public static final int DEFAULT_ELECTION_MILLIS = Deadlines.ELECTION;

  public static LedgerSettings of(Settings place, int electionMillis, long retireAfterMillis) {
    return new LedgerSettings(
        place,
        electionMillis,
        16L << 20,
        64L << 20,
        Cache.DEFAULT_BYTES,
        64 << 10,
        Retirer.Settings.after(retireAfterMillis),
        AuctionMachine.FORMAT);
  }

  public String name() {
    return place.name();
  }
}
