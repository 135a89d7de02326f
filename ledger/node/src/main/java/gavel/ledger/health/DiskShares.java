package gavel.ledger.health;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.state.Code;
import gavel.ledger.Services;
import gavel.ledger.disk.Database;
import gavel.ledger.replication.Replica;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one house from filling the disks that all share. A node whose disk is over half full names
 * each house whose records would not fit twice in what is left, and the owners of its shards take
 * no more of those houses' sales and lists.
 */
public final class DiskShares {
  /** Nothing was recorded. */
  public static final ByteString REFUSAL =
      Code.TOO_LARGE
          .result("a disk is filling, and this house has had its share; tell the operator")
          .toByteString();

  private static final Logger LOG = LoggerFactory.getLogger(DiskShares.class);

  /** Compactions, and an archive on the same disk, make copies of what has been stored. */
  private static final int COPIES = 2;

  private static final long REVIEW_MILLIS = 1_000;

  private final Services services;
  private final Collection<Replica> replicas;
  private List<String> overShare = List.of();
  private long reviewAt = Long.MIN_VALUE;

  public DiskShares(Services services, Collection<Replica> replicas) {
    this.services = services;
    this.replicas = replicas;
  }

  public void tick() {
    long now = services.loop().millis();
    if (now < reviewAt) {
      return;
    }
    reviewAt = now + REVIEW_MILLIS;
    Database.Space space = services.keyspaces().space();
    List<String> houses =
        space.free() < space.size() / 2 ? housesOver(space.free() / COPIES) : List.of();
    if (!overShare.containsAll(houses)) {
      LOG.atWarn()
          .addKeyValue("houses", houses)
          .log("the disk is filling, so these houses may add no sales or lots");
    }
    overShare = houses;
  }

  private List<String> housesOver(long bytes) {
    Map<String, Long> stored = new TreeMap<>();
    for (Replica replica : replicas) {
      if (replica.state().machine() instanceof AuctionMachine auction) {
        auction.houses().storedBytes().forEach((house, its) -> stored.merge(house, its, Long::sum));
      }
    }
    stored.values().removeIf(its -> its <= bytes);
    return List.copyOf(stored.keySet());
  }

  public void describe(PeerHeartbeat.Builder heartbeat) {
    heartbeat.addAllHousesOverShare(overShare);
  }

  /** Whether this node or another of the shard's has no room for the command. */
  public boolean refuses(Replica replica, ByteString command) {
    Set<String> houses = new HashSet<>(overShare);
    for (String voter : replica.raft().membership().getVotersList()) {
      PeerHeartbeat heard = services.peers().lastPeerHeartbeat(voter);
      if (heard != null) {
        houses.addAll(heard.getHousesOverShareList());
      }
    }
    return !houses.isEmpty()
        && replica.state().machine() instanceof AuctionMachine auction
        && auction.houses().addsTo(houses, command);
  }
}
