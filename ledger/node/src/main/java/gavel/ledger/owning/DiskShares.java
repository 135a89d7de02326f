package gavel.ledger.owning;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.state.Code;
import gavel.ledger.disk.Database;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one house from filling the disks that all share. A node whose disk is over half full names
 * each house whose records would not fit twice in what is left, and the owners of its shards take
 * no more of those houses' sales and lists. Once it is nine tenths full, it also names any house
 * that has four times what is left as out of room, and one whose records are what fills it as
 * crowding the others out.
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

  private static final int OUT_OF_ROOM = 4;

  /** A house that has this part of a disk, before any copies, is what fills it. */
  private static final int CROWDING_PART = 5;

  private static final long REVIEW_MILLIS = 1_000;

  /** Longer than a restart, which must pause no sale. */
  private static final long GONE_MILLIS = 30_000;

  private final Services services;
  private final Collection<Replica> replicas;
  private final Map<String, Long> silentSince = new HashMap<>();
  private List<String> overShare = List.of();
  private List<String> outOfRoom = List.of();
  private List<String> crowdingOut = List.of();
  private Database.Space space;
  private long reviewAt = Long.MIN_VALUE;

  public DiskShares(Services services, Collection<Replica> replicas) {
    this.services = services;
    this.replicas = replicas;
    // A heartbeat may go before the first review, and zeros would pass for a full disk.
    space = services.keyspaces().space();
  }

  public void tick() {
    long now = services.loop().millis();
    if (now < reviewAt) {
      return;
    }
    reviewAt = now + REVIEW_MILLIS;
    space = services.keyspaces().space();
    List<String> houses =
        space.free() < space.size() / 2 ? housesOver(space.free() / COPIES) : List.of();
    if (!overShare.containsAll(houses)) {
      LOG.atWarn()
          .addKeyValue("houses", houses)
          .log("the disk is filling, so these houses may add no sales or lots");
    }
    overShare = houses;
    List<String> full =
        space.free() < space.size() / 10 ? housesOver(space.free() * OUT_OF_ROOM) : List.of();
    if (!outOfRoom.containsAll(full)) {
      LOG.atError()
          .addKeyValue("houses", full)
          .log("the disk is nearly full; these houses' sales pause if most replicas' are");
    }
    outOfRoom = full;
    reviewCrowding();
    noteSilences(now);
    for (Replica replica : replicas) {
      if (replica.owner() instanceof AuctionOwner owner) {
        owner.setOutOfRoom(outOfRoom(replica));
      }
    }
  }

  /** A house that is alone here harms no other, and its sales are better off with the quorum. */
  private void reviewCrowding() {
    List<String> houses =
        outOfRoom.isEmpty() || housesOver(0).size() == 1
            ? List.of()
            : housesOver(space.size() / CROWDING_PART).stream()
                .filter(outOfRoom::contains)
                .toList();
    if (!crowdingOut.containsAll(houses)) {
      LOG.atError()
          .addKeyValue("houses", houses)
          .log("these houses have nearly filled a disk that others need, so their sales pause");
    }
    crowdingOut = houses;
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

  /** As of the last review. */
  public Database.Space space() {
    return space;
  }

  public List<String> overShare() {
    return overShare;
  }

  public void describe(PeerHeartbeat.Builder heartbeat) {
    heartbeat.addAllHousesOverShare(overShare).addAllHousesOutOfRoom(outOfRoom);
    heartbeat.addAllHousesCrowdingOut(crowdingOut);
    heartbeat.setRevivalRoom(RevivalBudget.roomOn(space, replicas));
  }

  /**
   * The houses for which no quorum of the shard has room, and those that crowd others out of any
   * one disk. A minority's disks that are full of other things stop nobody.
   */
  private Set<String> outOfRoom(Replica replica) {
    List<String> voters = replica.raft().membership().getVotersList();
    List<String> named = new ArrayList<>(outOfRoom);
    heartbeats(replica).forEach(heard -> named.addAll(heard.getHousesOutOfRoomList()));
    long gone = voters.stream().filter(this::isGone).count();
    Set<String> houses = new HashSet<>(named);
    houses.removeIf(house -> 2 * (Collections.frequency(named, house) + gone) < voters.size());
    houses.addAll(crowdingOut);
    heartbeats(replica).forEach(heard -> houses.addAll(heard.getHousesCrowdingOutList()));
    return houses;
  }

  /** It stores nothing, and so leaves the quorum to the other disks. */
  private boolean isGone(String voter) {
    Long since = silentSince.get(voter);
    return since != null && services.loop().millis() - since >= GONE_MILLIS;
  }

  private void noteSilences(long now) {
    Set<String> silent = new HashSet<>();
    replicas.stream()
        .filter(replica -> replica.owner() != null)
        .flatMap(replica -> replica.raft().peers().stream())
        .filter(peer -> !peer.active())
        .forEach(peer -> silent.add(peer.name()));
    silentSince.keySet().retainAll(silent);
    silent.forEach(name -> silentSince.putIfAbsent(name, now));
  }

  private Stream<PeerHeartbeat> heartbeats(Replica replica) {
    return replica.raft().membership().getVotersList().stream()
        .map(services.peers()::lastPeerHeartbeat)
        .filter(Objects::nonNull);
  }

  /** Whether this node or another of the shard's has no room for the command. */
  public boolean refuses(Replica replica, ByteString command) {
    Set<String> houses = new HashSet<>(overShare);
    heartbeats(replica).forEach(heard -> houses.addAll(heard.getHousesOverShareList()));
    return !houses.isEmpty()
        && replica.state().machine() instanceof AuctionMachine auction
        && auction.houses().addsTo(houses, command);
  }
}
