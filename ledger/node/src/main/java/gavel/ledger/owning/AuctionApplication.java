package gavel.ledger.owning;

import gavel.auction.AuctionMachine;
import gavel.auction.state.Cache;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.proposing.Proposer;
import gavel.ledger.publishing.Watches;
import gavel.ledger.replication.Application;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ShardState;
import gavel.ledger.services.Services;
import gavel.ports.StateMachine;
import gavel.protocol.directory.ReplicaStatus;

/** A shard of sales on one replica, with what outlasts each of its owners. */
public final class AuctionApplication implements Application {
  private final int shard;
  private final Services services;
  private final Cache cache;
  private final Watches watches;

  /** They are counted here, since an owner may not last until the next scrape. */
  private long lateCloses;

  AuctionApplication(int shard, Services services, Cache cache) {
    this.shard = shard;
    this.services = services;
    this.cache = cache;
    watches = new Watches(shard, services.publisher());
  }

  @Override
  public StateMachine open(Keyspace keyspace) {
    return new AuctionMachine(keyspace, keyspace.packs(shard), watches, cache);
  }

  @Override
  public Owner own(Replica replica, Proposer proposer) {
    return new AuctionOwner(
        replica, proposer, auctionOf(replica), watches, services, () -> lateCloses++);
  }

  /** Adds what is particular to sales. */
  public void describe(Replica replica, ReplicaStatus.Builder status) {
    AuctionMachine auction = auctionOf(replica);
    status.setFormat(auction.format()).addAllHeldHouses(auction.heldHouses().getHousesList());
    status.setAwaitsBooks(auction.awaitsBooks() || status.getHeldHousesCount() > 0);
    ShardState state = replica.state();
    boolean unlisted = state.machine().lastPack() > 0 && !state.packs().isListed();
    status.setLateCloses(lateCloses).setLacksPacks(unlisted || state.lacksPacks());
    if (replica.owner() instanceof AuctionOwner owner) {
      owner.describe(status);
    }
  }

  private static AuctionMachine auctionOf(Replica replica) {
    return (AuctionMachine) replica.state().machine();
  }
}
