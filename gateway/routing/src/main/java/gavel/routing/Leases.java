package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.wire.Beat;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** A lane's leases on the shards whose owners it has lately heard. */
public final class Leases {
  private final Loop loop;
  private final IntFunction<Shard> shards;
  private final Consumer<Shard> onLost;
  private final Set<Shard> known = new HashSet<>();
  private final Set<Shard> lost = new HashSet<>();

  Leases(Loop loop, IntFunction<Shard> shards, Consumer<Shard> onLost) {
    this.loop = loop;
    this.shards = shards;
    this.onLost = onLost;
  }

  public boolean areAllHeld() {
    return known.stream().allMatch(shard -> shard.lease.isHeld());
  }

  public boolean isAnyLost() {
    return !lost.isEmpty();
  }

  /** Whether new clients would do better at another gateway. */
  public boolean areMostLost() {
    return 2 * lost.size() > known.size();
  }

  /** Call before answering the beat. */
  void heard(Beat beat) {
    for (Beat.Owned owned : beat.getOwnedList()) {
      if (owned.getLease() == Beat.Lease.UNSTATED) {
        continue;
      }
      Shard shard = shards.apply(owned.getShard());
      shard.lease.heard(owned, beat.getClock());
      known.add(shard);
      if (!shard.lease.isLost()) {
        lost.remove(shard);
      } else if (lost.add(shard)) {
        onLost.accept(shard);
      }
    }
  }

  /** A shard that has long had no owner says nothing of this lane's health. */
  void sweep() {
    known.removeIf(shard -> loop.millis() - shard.claimedAt > Deadlines.SICKNESS);
    lost.retainAll(known);
  }
}
