package gavel.ledger.owning;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.auction.state.PastSales;
import gavel.ledger.disk.Database;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.wire.PeerHeartbeat;
import gavel.protocol.wire.RevivalRoom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Bounds the bytes that a shard's revived sales take on its members' disks. A sale counts from its
 * admission until it is packed again and, with a cold store, those packs have left the disk. A new
 * owner counts from nothing, but out of the room that is then left. See journal/revival-budget.md.
 */
final class RevivalBudget {
  /** A sale's rows, its new packs and the log of its revival may be on the disk together. */
  private static final int COPIES = 3;

  /** Of a disk's last tenth, this much is left to running sales. */
  private static final long RESERVE_BYTES = 1L << 30;

  /** So that a burst of small sales does not fill the owner's memory instead. */
  private static final long LEAST_SALE_BYTES = 64 << 10;

  private static final int MOST_SALES = 20_000;
  private static final int SALES_A_REVIEW = 64;

  /** Each has a share of its own in each house, so that late bids hold up no clerk or erasure. */
  enum Asker {
    BIDDER,
    STAFF,
    OWNER;

    static Asker of(ByteString command) {
      try {
        return FlatBid.is(command)
                || Command.parseFrom(command).getActor().getRole() == Actor.Role.BIDDER
            ? BIDDER
            : STAFF;
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("an applied command cannot be decoded", e);
      }
    }
  }

  private record Share(String house, Asker asker) {}

  private static final class Revived {
    final String sale;
    final Share share;
    final Set<PastUnit> units = new LinkedHashSet<>();
    long number;
    long counted;
    long logged;
    boolean isReviving;

    Revived(String sale, Share share) {
      this.sale = sale;
      this.share = share;
    }
  }

  private final Replica replica;
  private final AuctionMachine auction;
  private final PastSales past;
  private final Services services;
  private final Map<String, Revived> bySale = new HashMap<>();

  /** The one whose review is next comes first. */
  private final Queue<Revived> toReview = new ArrayDeque<>();

  private final Map<Share, Long> bytesByShare = new HashMap<>();

  /** For shares that hold sales, how many admissions there had been at their last refusal. */
  private final Map<Share, Long> refusedAfter = new HashMap<>();

  private long admissions;
  private long bytes;

  RevivalBudget(Replica replica, AuctionMachine auction, Services services) {
    this.replica = replica;
    this.auction = auction;
    this.services = services;
    past = auction.past();
  }

  static RevivalRoom roomOn(Database.Space disk, Collection<Replica> replicas) {
    long spare = disk.free() - Math.min(disk.size() / 10, RESERVE_BYTES);
    long shards = replicas.stream().filter(it -> it.state().machine().lastPack() > 0).count();
    return RevivalRoom.newBuilder()
        .setBytes(Math.max(0, spare) / COPIES)
        .setShards((int) Math.max(1, shards))
        .build();
  }

  /**
   * Whether a retired sale may be revived. A share may hold as much as it leaves free, and always
   * one sale that fits. A recovery needs only that each fits, since none can retire until it ends.
   */
  boolean admit(String sale, Asker asker) {
    Revived revived = bySale.get(sale);
    if (revived != null && revived.isReviving) {
      return true;
    }
    var share = new Share(auction.houseOf(sale), asker);
    long size = (long) past.packsOf(ownUnit(sale)).size() * Retirer.Settings.PACK_BYTES;
    List<RevivalRoom> rooms = rooms();
    long[] byRoom = rooms.stream().mapToLong(RevivalRoom::getBytes).sorted().toArray();
    // One full disk must not stop staff. Work on many sales waits, or it would be what fills one.
    long room = byRoom[asker == Asker.STAFF ? (byRoom.length - 1) / 2 : 0];
    long budget =
        rooms.stream().mapToLong(it -> it.getBytes() / it.getShards()).min().orElseThrow();
    long held = bytesByShare.getOrDefault(share, 0L);
    boolean isWithinShare =
        revived != null
            || held == 0
            || (held + size <= budget - bytes && bySale.size() < MOST_SALES)
            || (asker == Asker.OWNER && past.isRecovering());
    if (size > room || !isWithinShare) {
      if (held > 0) {
        refusedAfter.put(share, admissions);
      }
      return false;
    }
    if (revived == null) {
      revived = new Revived(sale, share);
      bySale.put(sale, revived);
      toReview.add(revived);
    }
    revived.isReviving = true;
    revived.number = ++admissions;
    revived.logged = 0;
    recount(revived, Math.max(revived.counted, Math.max(size, LEAST_SALE_BYTES)));
    return true;
  }

  private List<RevivalRoom> rooms() {
    Stream<RevivalRoom> others =
        replica.raft().peers().stream()
            .map(peer -> services.peers().lastPeerHeartbeat(peer.name()))
            .filter(Objects::nonNull)
            .filter(PeerHeartbeat::hasRevivalRoom)
            .map(PeerHeartbeat::getRevivalRoom);
    var own = roomOn(services.keyspaces().space(), services.replicas().get());
    return Stream.concat(Stream.of(own), others).toList();
  }

  /** Call before logging steps of this size. The blocks of a sale's events show only then. */
  void charge(String sale, long stepBytes) {
    Revived revived = Objects.requireNonNull(bySale.get(sale));
    revived.logged += stepBytes;
    if (revived.units.size() <= 1) {
      revived.units.addAll(past.unitsOf(sale));
    }
    recount(revived, Math.max(revived.counted, revived.logged));
  }

  void ended(String sale) {
    Revived revived = bySale.get(sale);
    if (revived != null) {
      revived.isReviving = false;
    }
  }

  /** Reviews the next few sales, and returns what must be packed at once, to make room. */
  List<PastUnit> takeUnitsToPack() {
    List<PastUnit> units = new ArrayList<>();
    for (int left = Math.min(SALES_A_REVIEW, toReview.size()); left > 0; left--) {
      Revived revived = toReview.remove();
      if (!revived.isReviving && hasLeft(revived)) {
        recount(revived, 0);
        bySale.remove(revived.sale);
        continue;
      }
      toReview.add(revived);
      if (!revived.isReviving && isWanted(revived) && past.mayPack(revived.sale)) {
        units.add(ownUnit(revived.sale));
        units.addAll(revived.units);
      }
    }
    return units.stream().distinct().toList();
  }

  /** Whether its share has since been refused another sale, and so has done with this one. */
  private boolean isWanted(Revived revived) {
    return revived.number <= refusedAfter.getOrDefault(revived.share, 0L);
  }

  /** One that has open lots again is a running sale, which its house's share of the disk bounds. */
  private boolean hasLeft(Revived revived) {
    return !past.isFinished(revived.sale)
        || (past.progress(ownUnit(revived.sale)) < 0
            && revived.units.stream()
                .flatMap(unit -> past.packsOf(unit).stream())
                .noneMatch(replica.state().packs()::isLeaving));
  }

  private void recount(Revived revived, long counted) {
    long more = counted - revived.counted;
    revived.counted = counted;
    bytes += more;
    if (bytesByShare.merge(revived.share, more, Long::sum) == 0) {
      bytesByShare.remove(revived.share);
      refusedAfter.remove(revived.share);
    }
  }

  private static PastUnit ownUnit(String sale) {
    return PastUnit.newBuilder().setSale(sale).build();
  }
}
