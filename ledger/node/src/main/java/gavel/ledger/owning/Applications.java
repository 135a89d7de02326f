package gavel.ledger.owning;

import gavel.auction.AuctionMachine;
import gavel.auction.state.Cache;
import gavel.directory.DirectoryMachine;
import gavel.directory.Shards;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.replication.Application;
import gavel.ledger.replication.ShardState;
import gavel.ledger.services.Services;

/** Says what each shard holds: the directory, or auctions. */
public final class Applications {
  private Applications() {}

  public static Application of(int shard, Services services, Cache cache) {
    return shard == Shards.DIRECTORY
        ? new DirectoryApplication()
        : new AuctionApplication(shard, services, cache);
  }

  /** A shard's state with no replica around it, as a restore needs. */
  public static ShardState offline(int shard, Keyspace keyspace, Cache cache) {
    return new ShardState(
        shard,
        keyspace,
        shard == Shards.DIRECTORY
            ? new DirectoryMachine(keyspace)
            : new AuctionMachine(
                keyspace, keyspace.packs(shard), AuctionMachine.Listener.NONE, cache));
  }
}
