package gavel.ledger.archive;

import gavel.consensus.Raft;
import gavel.consensus.RaftRole;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.ports.ObjectStore;
import gavel.protocol.Epoch;
import gavel.protocol.directory.ArchivePolicy;
import gavel.protocol.directory.ArchiveStatus;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.raft.Waiver;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the archive tells replicas that have no leader. Disks that lack what it holds are old, so
 * they wait. Disks that have it all need hear from nobody but their fellow members. And in a vouch,
 * the survivors take from it what they lack, or if there are none, their replacements take all.
 */
public final class ArchiveRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveRecovery.class);

  /**
   * @param reached the archive has at least this. If its tail is damaged, a name still has the term
   * @param damage why the tail cannot be read, or ""
   * @param stamp of its last command, or 0 if that cannot be read
   */
  private record Found(
      Controls controls,
      Optional<ShardHistory.Tail> tail,
      Position reached,
      String damage,
      long stamp) {}

  /** One wait for a leader. */
  private static final class Wait {
    long began;
    long askedAt;
    long nextLook;
    boolean looking;
    @Nullable Found found;

    /** The archive's end did not move between these times. */
    long stillFrom;

    long stillUntil;
    long watchedUntil = Long.MIN_VALUE;
    @Nullable CatchUp catchUp;
    boolean unbinding;
    long unboundAt;
    String unbindFailure = "";
    String trouble = "";
  }

  private final @Nullable Archive archive;
  private final Archiver archiver;
  private final Services services;
  private final Loop loop;
  private final Map<Integer, Wait> waits = new HashMap<>();

  ArchiveRecovery(@Nullable Archive archive, Archiver archiver, Services services) {
    this.archive = archive;
    this.archiver = archiver;
    this.services = services;
    loop = services.loop();
  }

  /** Adds to what other nodes say of an unproven replica's shard. Call it again and again. */
  public RecoveryHints orient(Replica replica, RecoveryHints hints) {
    if (archive == null || archiver.clusterId().isEmpty()) {
      return hints;
    }
    Wait wait = look(archive, replica);
    Found found = wait.found;
    if (found == null) {
      boolean patient = loop.millis() - wait.began < Deadlines.ARCHIVE_WAIT;
      return hints.toBuilder()
          .setAsked(hints.getAsked() && !patient && !awaitsStore(replica, hints))
          .build();
    }
    RecoveryHints.Builder more =
        hints.toBuilder()
            .setAsked(hints.getAsked() && !awaitsStore(replica, hints))
            .setArchiveRead(
                found.controls().newest().getGeneration() > 0 && found.damage().isEmpty())
            .setArchived(found.reached());
    return more.setAsked(more.getAsked() || presentTail(replica, found).isPresent()).build();
  }

  /**
   * Whether the archive, if there is one, shows that the shard has not gone on without a leader
   * that has yet to serve. Otherwise that becomes unproven. Call it again and again.
   */
  boolean speaksFor(Replica replica) {
    Raft raft = replica.raft();
    if (archive == null) {
      return true;
    }
    if (!raft.hasCommittedInTerm() || raft.role() != RaftRole.LEADER) {
      return false;
    }
    ArchivePolicy policy = archiver.policyOf(replica);
    if (policy.getId().isEmpty()) {
      // A note that names a policy may be among the entries that are left.
      return replica.state().index() == raft.commitIndex();
    }
    Found found = look(archive, replica).found;
    if (found == null || !found.controls().isNamedBy(policy)) {
      return false;
    }
    if (found.controls().isSealed()) {
      archiver.stopAsSealed();
      return false;
    }
    long fence = found.controls().fenceOf(policy.getGeneration(), replica.shard());
    // A vouch or a renewal may have given the tail up.
    boolean lacksTail =
        found
            .tail()
            .filter(tail -> tail.run().getGeneration() >= policy.getGeneration())
            .filter(tail -> Epoch.of(tail.run().getToken()) == Epoch.of(raft.term()))
            .filter(tail -> !Succession.holds(raft, tail.last()))
            .isPresent();
    if (lacksTail || fence > raft.term() || found.reached().getTerm() >= raft.term()) {
      LOG.atError()
          .addKeyValue("shard", replica.shard())
          .log("the archive has a history that this leader lacks, so its nodes are on old disks");
      replica.shutOutBelow(fence);
      return false;
    }
    return true;
  }

  /** The tail, if it is in the archive that the cluster is writing. */
  private Optional<ShardHistory.Tail> presentTail(Replica replica, Found found) {
    ArchivePolicy policy = archiver.policyOf(replica);
    return found
        .tail()
        .filter(tail -> tail.run().getGeneration() == policy.getGeneration())
        .filter(_ -> found.controls().isNamedBy(policy) && !found.controls().isSealed());
  }

  /** Whether this disk may be an old copy, which only the store could tell and has yet to. */
  public boolean awaitsStore(Replica replica, RecoveryHints hints) {
    Wait wait = waits.get(replica.shard());
    if (wait == null || hints.getConfirmed()) {
      return false;
    }
    // An empty mount point answers too.
    ArchivePolicy policy = archiver.policyOf(replica);
    return wait.found == null
        || (!policy.getId().isEmpty() && !wait.found.controls().isNamedBy(policy));
  }

  /**
   * Passes a waiver on to a replica. From the archive, the store first hears of it, so that the
   * lost nodes cannot prove each other by an absence. Call it again and again.
   */
  public void vouch(Replica replica, Waiver waiver) {
    if (waiver.getTerm() == 0 && waiver.getRestorersCount() > 0) {
      watch(replica);
      return;
    }
    if (archive == null
        || !waiver.getFromArchive()
        || archiver.clusterId().isEmpty()
        || replica.raft().leader() != null) {
      replica.drive(raft -> raft.vouch(waiver));
      return;
    }
    Wait wait = look(archive, replica);
    if (!replica.raft().proven() && wait.unboundAt < waiver.getTerm()) {
      unbind(archive, replica, wait, waiver);
      return;
    }
    replica.drive(raft -> raft.vouch(waiver));
    ShardHistory.Tail tail = wait.found == null ? null : wait.found.tail().orElse(null);
    // A replica that knows no members copies a survivor instead, if there is one.
    if (tail != null
        && (wait.catchUp == null || wait.catchUp.isOver())
        && (replica.raft().membership().getVotersCount() > 0 || waiver.getRestorersCount() > 0)
        && lacks(replica, tail)) {
      wait.trouble = wait.catchUp == null ? "" : wait.catchUp.trouble();
      wait.catchUp = new CatchUp(replica, history(archive, replica), tail, archive, services);
    }
  }

  /** Goes on reading the tail for a while, since a silent node makes the operator's word rare. */
  private void watch(Replica replica) {
    if (archive == null || archiver.clusterId().isEmpty() || replica.raft().leader() != null) {
      return;
    }
    Wait wait = look(archive, replica);
    boolean watching = isWatched(wait);
    wait.watchedUntil = loop.millis() + Deadlines.ARCHIVE_STILL;
    if (!watching) {
      keepLooking(archive, replica, wait);
    }
  }

  private void keepLooking(Archive in, Replica replica, Wait wait) {
    if (isWatched(wait) && replica.raft().leader() == null && wait.equals(look(in, replica))) {
      loop.schedule(Deadlines.TAIL_POLL * 250_000, () -> keepLooking(in, replica, wait));
    } else {
      wait.watchedUntil = Long.MIN_VALUE;
    }
  }

  private boolean isWatched(Wait wait) {
    return loop.millis() < wait.watchedUntil;
  }

  private void unbind(Archive in, Replica replica, Wait wait, Waiver waiver) {
    if (wait.unbinding) {
      return;
    }
    wait.unbinding = true;
    var names = new ObjectNames(archiver.clusterId());
    int shard = replica.shard();
    in.background()
        .run(
            () -> Controls.unbind(in.store(), names, shard, waiver.getTerm()),
            _ -> {
              wait.unbinding = false;
              wait.unboundAt = waiver.getTerm();
              wait.unbindFailure = "";
              vouch(replica, waiver);
            },
            failure -> {
              wait.unbinding = false;
              wait.unbindFailure = LogStream.describe(failure);
            });
  }

  /** Says what the archive has told a replica with no owner. */
  void describe(Replica replica, ArchiveStatus.Builder status) {
    status.setTrouble(trouble(replica));
    Wait wait = waits.get(replica.shard());
    Found found = wait == null ? null : wait.found;
    if (wait == null || found == null) {
      return;
    }
    status.setHighestToken(
        Math.max(found.reached().getTerm(), found.controls().vouchedTokenOf(replica.shard())));
    if (isWatched(wait) && found.tail().isPresent()) {
      status.setLastStamp(found.stamp()).setStillMs(Math.max(0, wait.stillUntil - wait.stillFrom));
    }
  }

  /** Why the archive keeps a replica waiting, or "". */
  private String trouble(Replica replica) {
    Wait wait = waits.get(replica.shard());
    if (wait == null || isOver(wait) || loop.millis() - wait.began < Deadlines.ARCHIVE_WAIT) {
      return "";
    }
    if (!wait.unbindFailure.isEmpty()) {
      return wait.unbindFailure;
    }
    boolean behind =
        wait.found != null && wait.found.tail().filter(it -> lacks(replica, it)).isPresent();
    boolean mending = isWatched(wait) || (wait.catchUp != null && !wait.catchUp.isOver());
    return behind && !mending && wait.trouble.isEmpty()
        ? "this disk lacks entries that the archive has; start the nodes that held the shard last,"
            + " or if their disks are gone, run gavel vouch"
        : wait.trouble;
  }

  private static boolean lacks(Replica replica, ShardHistory.Tail tail) {
    Position own = replica.raft().positionAt(replica.raft().lastIndex());
    return own.getTerm() != tail.last().getTerm()
        ? own.getTerm() < tail.last().getTerm()
        : own.getIndex() < tail.last().getIndex();
  }

  private boolean isOver(Wait wait) {
    return loop.millis() - wait.askedAt > Deadlines.TAIL_LAPSE;
  }

  private ShardHistory history(Archive in, Replica replica) {
    return new ShardHistory(in.store(), new ObjectNames(archiver.clusterId()), replica.shard());
  }

  private Wait look(Archive in, Replica replica) {
    Wait known = waits.get(replica.shard());
    Wait wait = known == null || isOver(known) ? new Wait() : known;
    if (!wait.equals(known)) {
      waits.put(replica.shard(), wait);
      wait.began = loop.millis();
      wait.nextLook = wait.began;
    }
    wait.askedAt = loop.millis();

    if (!wait.looking && loop.millis() >= wait.nextLook) {
      wait.looking = true;
      var names = new ObjectNames(archiver.clusterId());
      ShardHistory history = history(in, replica);
      long began = loop.millis();
      in.background()
          .run(
              () -> find(Controls.read(in.store(), names), history),
              found -> {
                looked(
                    wait,
                    found.controls().newest().getGeneration() > 0
                        ? found.damage()
                        : "this node's --archive has nothing of this cluster");
                if (wait.found == null || !wait.found.reached().equals(found.reached())) {
                  wait.stillFrom = loop.millis();
                }
                wait.stillUntil = began;
                wait.found = found;
              },
              failure -> looked(wait, LogStream.describe(failure)));
    }
    return wait;
  }

  private static Found find(Controls controls, ShardHistory history) throws IOException {
    Optional<String> last = history.lastRun();
    if (last.isEmpty()) {
      return new Found(controls, Optional.empty(), Position.getDefaultInstance(), "", 0);
    }
    try {
      ShardHistory.End end = history.end(last.get());
      return new Found(controls, Optional.of(end.tail()), end.tail().last(), "", end.stamp());
    } catch (ObjectStore.DamagedException e) {
      Position term = Position.newBuilder().setTerm(ObjectNames.tokenOfRun(last.get())).build();
      return new Found(
          controls,
          Optional.empty(),
          term,
          "this disk cannot be compared with the archive (" + e.getMessage() + ")",
          0);
    }
  }

  private void looked(Wait wait, String trouble) {
    wait.looking = false;
    wait.nextLook = loop.millis() + Deadlines.TAIL_POLL;
    wait.trouble = wait.catchUp == null || !trouble.isEmpty() ? trouble : wait.trouble;
  }
}
