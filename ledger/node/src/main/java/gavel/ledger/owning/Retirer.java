package gavel.ledger.owning;

import com.google.protobuf.ByteString;
import gavel.auction.house.HouseDesk;
import gavel.auction.state.PastSales;
import gavel.ledger.packs.PackHolders;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.ports.Loop;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Retires the finished sales of the shards that a node owns, and has those deleted that their
 * houses keep no longer. It walks each shard now and then, and logs a few steps at a time, since
 * every replica must apply them between bids.
 */
public final class Retirer {
  /**
   * When sales retire, and into what.
   *
   * @param afterMillis how long a finished sale must have had no event. Walks are as far apart
   * @param packBytes the size at which a pack takes no more rows
   */
  public record Settings(long afterMillis, int packBytes) {
    public static final long DEFAULT_AFTER_MILLIS = 3_600_000;
    static final int PACK_BYTES = 128 << 10;

    public static Settings after(long millis) {
      return new Settings(millis, PACK_BYTES);
    }
  }

  private static final int STEPS_A_ROUND = 3;
  private static final long REST_MILLIS = 20;

  /** A new owner's first walk comes this many times sooner, so that none waits on failovers. */
  private static final int FIRST_WALK_SOONER = 16;

  /** A unit, and how many packs it had when its last step was logged. */
  private record Begun(PastUnit unit, int packs) {
    static Begun of(PastUnit unit) {
      return new Begun(unit, Integer.MIN_VALUE);
    }
  }

  private static final class Owned {
    final Replica replica;
    final AuctionOwner owner;
    final PastSales past;
    final Deque<Begun> units = new ArrayDeque<>();
    final Deque<String> expired = new ArrayDeque<>();
    PastSales.@Nullable Walk walk;
    long walkAt;

    Owned(Replica replica, AuctionOwner owner, long walkAt) {
      this.replica = replica;
      this.owner = owner;
      this.walkAt = walkAt;
      past = owner.auction().past();
    }
  }

  private final Services services;
  private final Loop loop;
  private final Settings settings;

  /** The shard whose turn is next comes first. */
  private final SequencedMap<Integer, Owned> byShard = new LinkedHashMap<>();

  private boolean working;

  public Retirer(Services services, Settings settings) {
    this.services = services;
    this.settings = settings;
    loop = services.loop();
  }

  public void tick() {
    for (Replica replica : services.replicas().get()) {
      if (replica.owner() instanceof AuctionOwner owner && owner.isEstablished()) {
        long first = loop.millis() + settings.afterMillis() / FIRST_WALK_SOONER;
        Owned shard =
            byShard.computeIfAbsent(replica.shard(), _ -> new Owned(replica, owner, first));
        if (shard.units.isEmpty() && shard.owner.equals(owner)) {
          owner.revivalBudget().takeUnitsToPack().forEach(it -> shard.units.add(Begun.of(it)));
        }
      }
    }
    if (!working) {
      step();
    }
  }

  /** Each call leads to one more, until no shard has work that it may do. */
  private void step() {
    byShard.values().removeIf(it -> !it.owner.equals(it.replica.owner()));
    Owned next = byShard.values().stream().filter(this::hasWork).findFirst().orElse(null);
    working = next != null;
    if (next == null) {
      return;
    }
    byShard.putLast(next.replica.shard(), next);
    if (next.units.isEmpty() && next.expired.isEmpty()) {
      walk(next);
    }
    if (!services.clockJumps().allowsDeleting(next.replica.clock().now())) {
      next.expired.clear();
    }
    if (next.units.isEmpty() && !next.expired.isEmpty()) {
      expire(next, next.expired.remove());
      return;
    }
    List<ByteString> round = round(next);
    if (round.isEmpty()) {
      rest(REST_MILLIS / 4);
      return;
    }
    ByteString last = round.removeLast();
    round.forEach(command -> next.owner.enqueue(command, (_, _) -> {}));
    next.owner.enqueue(last, (_, _) -> rest(REST_MILLIS));
  }

  /** A sale that was revived to have its details erased is packed again at once. */
  private void expire(Owned shard, String sale) {
    shard.owner.enqueue(
        HouseDesk.command(HouseCommand.newBuilder().setExpire(sale)),
        (status, _) -> {
          boolean goesOn = status == Status.OK && !shard.owner.auction().houses().isErasing();
          if (goesOn && shard.past.isPartlyErased(sale)) {
            shard.expired.addFirst(sale);
          } else if (goesOn && shard.past.isErasedAndUnpacked(sale)) {
            shard.units.add(Begun.of(PastUnit.newBuilder().setSale(sale).build()));
          }
          rest(REST_MILLIS / 4);
        });
  }

  private void rest(long millis) {
    loop.schedule(millis * 1_000_000, this::step);
  }

  private boolean hasWork(Owned shard) {
    return (shard.walk != null
            || !shard.units.isEmpty()
            || !shard.expired.isEmpty()
            || loop.millis() >= shard.walkAt)
        && !services.publisher().isBusy()
        && !services.keyspaces().isBehind()
        && shard.owner.revivals().isIdle()
        && shard.past.mayRetireAny()
        && PackHolders.allKeepUp(shard.replica, services.peers());
  }

  private void walk(Owned shard) {
    PastSales.Walk walk = shard.walk == null ? shard.past.walk() : shard.walk;
    long now = shard.replica.clock().now();
    // A sale that counts as expired is not offered for packing.
    long agesAt =
        services.clockJumps().allowsDeleting(now) ? Math.min(now, shard.replica.wallTime()) : 0;
    walk.step(now - settings.afterMillis(), agesAt)
        .forEach(unit -> shard.units.add(Begun.of(unit)));
    shard.expired.addAll(walk.takeExpired());
    shard.walk = walk.isOver() ? null : walk;
    shard.walkAt = loop.millis() + settings.afterMillis();
  }

  /** A unit is left once it is done, or its last step made no pack, or it has been revived. */
  private List<ByteString> round(Owned shard) {
    List<Begun> stepping = new ArrayList<>();
    while (stepping.size() < STEPS_A_ROUND && !shard.units.isEmpty()) {
      Begun begun = shard.units.remove();
      int packs = shard.past.progress(begun.unit());
      if (packs >= 0 && packs > begun.packs()) {
        stepping.add(new Begun(begun.unit(), packs));
      }
    }
    stepping.reversed().forEach(shard.units::addFirst);
    List<ByteString> round = new ArrayList<>();
    stepping.forEach(it -> round.add(PastSales.retire(it.unit(), settings.packBytes())));
    return round;
  }
}
