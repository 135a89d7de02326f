package gavel.ledger.archive;

import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.consensus.Raft;
import gavel.ledger.replication.Replica;
import gavel.ledger.requests.Owner;
import gavel.ports.ObjectStore;
import gavel.protocol.Epoch;
import gavel.protocol.archive.Run;
import gavel.protocol.raft.Position;
import java.io.IOException;
import java.util.Optional;

/**
 * Whether an owner may add to its shard's archive. Its run will outdate the last one, so its log
 * must first be shown to hold all of that, unless a vouch gave the rest up.
 */
final class Succession {
  private record Found(Controls controls, Optional<ShardHistory.Tail> tail, boolean readable) {}

  private final Replica replica;
  private final Owner owner;
  private final LogStream stream;
  private final ShardHistory history;

  /** The run that this owner's will follow, or "". A later one may have gone without a note. */
  private final String notedRun;

  private boolean asking;
  private boolean checked;
  private boolean contradicted;
  private boolean damage;

  Succession(Replica replica, Owner owner, LogStream stream, String notedRun) {
    this.notedRun = notedRun;
    this.replica = replica;
    this.owner = owner;
    this.stream = stream;
    history = new ShardHistory(stream.archive.store(), stream.names, replica.shard());
  }

  long token() {
    return owner.fencingToken();
  }

  boolean isOwning() {
    return owner.equals(replica.owner());
  }

  /**
   * A shard that awaits its bookings may lack settled closes, so no restore may rest on it. A hold
   * of only some houses is archived, and outlasts a restore.
   */
  boolean mayArchive() {
    return checked && isOwning() && trouble().isEmpty() && !awaitsBooks();
  }

  String trouble() {
    if (token() < stream.fenceOf(replica.shard())) {
      return "a vouch has shut this owner out of the archive; stop the nodes that were named as lost";
    }
    return contradicted
        ? "the archive has a history that this owner lacks, so its nodes are on old disks"
        : "";
  }

  /** Whether an earlier run could not be read, so that the next must begin with a snapshot. */
  boolean foundDamage() {
    return damage;
  }

  void forgetDamage() {
    damage = false;
  }

  void advance() {
    if (checked || asking || !stream.isOpen()) {
      return;
    }
    asking = true;
    long fence = Epoch.start(Epoch.of(token()));
    boolean mustFence = Epoch.isVouched(token()) && stream.fenceOf(replica.shard()) < fence;

    stream
        .archive
        .background()
        .run(
            () -> {
              ObjectStore store = stream.archive.store();
              // It comes first, so the tail has all that the lost owners can ever settle.
              if (mustFence) {
                Controls.fence(
                    store, stream.names, stream.policy.getGeneration(), replica.shard(), fence);
              }
              Controls controls = Controls.read(store, stream.names);
              Optional<ShardHistory.Tail> tail = history.tail();
              boolean readable =
                  (tail.isEmpty() || isReadable(tail.get().name()))
                      && (notedRun.isEmpty() || isReadable(notedRun));
              return new Found(controls, tail, readable);
            },
            found -> {
              asking = false;
              checked = stream.accepts(found.controls());
              damage = !found.readable();
              if (checked && isOwning()) {
                found.tail().ifPresent(tail -> compare(tail, found.controls()));
              }
            },
            failure -> {
              asking = false;
              damage = failure instanceof ObjectStore.DamagedException;
              checked = damage;
              if (!damage) {
                stream.failed(failure);
              }
            });
  }

  /** A run and its objects share a secret, which a rotation may since have dropped. */
  private boolean isReadable(String run) throws IOException {
    try {
      return !history.chain(run, Run::hasSnapshot).isEmpty();
    } catch (ObjectStore.DamagedException _) {
      return false;
    }
  }

  private void compare(ShardHistory.Tail tail, Controls before) {
    if (tail.run().getGeneration() != stream.policy.getGeneration()) {
      contradicted =
          tail.run().getToken() > token()
              || tail.run().getGeneration() > stream.policy.getGeneration();
      return;
    }
    long epoch = Epoch.of(token());
    boolean held = holds(tail.last());
    contradicted =
        tail.run().getToken() >= token() || (!held && epoch == Epoch.of(tail.run().getToken()));
    boolean fenced =
        Epoch.of(before.fenceOf(stream.policy.getGeneration(), replica.shard())) == epoch;
    if (held && fenced && epoch > Epoch.of(tail.run().getToken()) && awaitsBooks()) {
      finishVouch(epoch);
    }
  }

  /** Of an entry that has left the memory, it can tell only if no vouch has come between. */
  private boolean holds(Position archived) {
    Raft raft = replica.raft();
    if (archived.getIndex() > raft.commitIndex()) {
      return false;
    }
    long term = raft.positionAt(Math.max(archived.getIndex(), raft.baseIndex())).getTerm();
    return archived.getIndex() >= raft.baseIndex()
        ? term == archived.getTerm()
        : term >= archived.getTerm() && Epoch.of(term) == Epoch.of(archived.getTerm());
  }

  private boolean awaitsBooks() {
    return replica.state().machine() instanceof AuctionMachine auction && auction.awaitsBooks();
  }

  /** The lost owners settled only what this log holds, so the books have nothing to add. */
  private void finishVouch(long epoch) {
    var auction = (AuctionMachine) replica.state().machine();
    for (String sale : auction.houses("", Integer.MAX_VALUE).keySet()) {
      owner.enqueue(OwnerCommands.reconciled(sale), (_, _) -> {});
    }
    owner.enqueue(OwnerCommands.booksRead(epoch), (_, _) -> {});
  }
}
