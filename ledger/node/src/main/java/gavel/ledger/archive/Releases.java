package gavel.ledger.archive;

import gavel.consensus.Raft;
import gavel.consensus.ReleaseQuery;
import gavel.ledger.peers.Silences;
import gavel.ledger.replication.Replica;
import gavel.ports.Background;
import gavel.ports.Deadlines;
import gavel.protocol.raft.Absence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the archive's store the witness of this node's logged absences. A bound replica says there
 * that it is released before it counts the absent again, and a survey looks there before it does
 * without them. See journal/logged-absence.md.
 */
public final class Releases {
  private static final Logger LOG = LoggerFactory.getLogger(Releases.class);

  /** One kind of call to the store, of which one is under way at a time. */
  private static final class Calls {
    boolean calling;
    long calledAt;
    long next;
    String trouble = "";
  }

  private static final class Shard {
    final Calls calls = new Calls();

    /** When it last needed nothing of the absent. */
    long unblockedAt;

    /** The last absence for which the store may have this node's release. */
    long tried;

    /** The last for which this process knows that the store took it. */
    long written;

    final Calls looks = new Calls();
    boolean hasLooked;
  }

  private final @Nullable Archive archive;
  private final Archiver archiver;
  private final String self;
  private final Silences silences;
  private final LongSupplier generation;
  private final LongConsumer outlivedBy;
  private final Map<Integer, Shard> shards = new HashMap<>();
  private final Calls probes = new Calls();

  /**
   * @param generation gives this node's
   * @param outlivedBy hears of a later one, which has been proven elsewhere
   */
  public Releases(
      @Nullable Archive archive,
      Archiver archiver,
      String self,
      Silences silences,
      LongSupplier generation,
      LongConsumer outlivedBy) {
    this.archive = archive;
    this.archiver = archiver;
    this.self = self;
    this.silences = silences;
    this.generation = generation;
    this.outlivedBy = outlivedBy;
  }

  /** Whether this node could not write a release now. It tries only while a fellow is stalled. */
  public boolean isStoreSilent() {
    return archive == null
        || archiver.cannotWrite()
        || !probes.trouble.isEmpty()
        || (probes.calling && silences.now() - probes.calledAt >= Deadlines.ARCHIVE_WAIT);
  }

  /** The id of the store that can witness an absence in a shard that this node owns. */
  public Optional<String> storeOf(Replica replica) {
    return Optional.of(archiver.policyOf(replica).getId())
        .filter(id -> !id.isEmpty() && !isStoreSilent());
  }

  /** Why the store keeps a replica from going on, or "". */
  public String trouble(Replica replica) {
    Shard shard = shards.get(replica.shard());
    return shard == null || replica.raft().leader() != null ? "" : shard.calls.trouble;
  }

  /** A node that is shutting down begins no release, which would only hold up its next start. */
  public void tick(Replica replica, boolean isShuttingDown) {
    if (archive == null || archiver.clusterId().isEmpty()) {
      return;
    }
    Raft raft = replica.raft();
    Absence absence = raft.membership().getAbsence();
    String store = archiver.policyOf(replica).getId();
    if (!store.isEmpty() && longestStall(raft.membership().getVotersList()) >= Deadlines.STALE) {
      AbsenceRecords records = records(archive);
      call(archive, probes, Deadlines.TAIL_POLL, () -> records.probe(store), _ -> {});
    }
    Optional<ReleaseQuery> query = raft.releaseQuery();
    if (query.isEmpty() && !absence.hasStore()) {
      shards.remove(replica.shard());
      return;
    }
    Shard shard = shards.computeIfAbsent(replica.shard(), _ -> newShard());
    if (!isBlocked(raft, absence)) {
      shard.unblockedAt = silences.now();
    }
    if (query.isPresent()) {
      claim(archive, replica, shard, query.get());
    } else if (wantsRelease(raft, shard, isShuttingDown) || isDueAgain(raft, shard)) {
      release(archive, replica, shard, absence);
    } else if (!shard.hasLooked && raft.releasable().isPresent()) {
      lookForOwnRelease(archive, shard, absence);
    }
  }

  /** An earlier start may have died between writing its release and telling its own disk. */
  private void lookForOwnRelease(Archive in, Shard shard, Absence absence) {
    AbsenceRecords records = records(in);
    call(
        in,
        shard.looks,
        Deadlines.TAIL_POLL,
        () -> records.hasOwnRelease(absence),
        isThere -> {
          shard.hasLooked = true;
          if (isThere && shard.tried == 0) {
            shard.tried = Raft.bindingOf(absence);
          }
        });
  }

  private Shard newShard() {
    var shard = new Shard();
    shard.unblockedAt = silences.now();
    return shard;
  }

  private long longestStall(List<String> nodes) {
    return nodes.stream()
        .filter(it -> !it.equals(self))
        .mapToLong(silences::stalledFor)
        .max()
        .orElse(0);
  }

  /**
   * An absent voter is back, and no present leader is left to end its absence. One with a slow disk
   * is back only if a present member is even slower.
   */
  private boolean isBlocked(Raft raft, Absence absence) {
    String leader = raft.leader();
    long slowest = Math.max(Deadlines.STALE, longestStall(raft.present()));
    return (leader == null || leader.equals(self) || absence.getAbsentList().contains(leader))
        && absence.getAbsentList().stream()
            .filter(raft.membership().getVotersList()::contains)
            .anyMatch(it -> silences.isHeard(it) && silences.stalledFor(it) < slowest);
  }

  /**
   * It does not wait for the absent to return, since the store may be down by then. A write that
   * failed may have taken effect, so it is finished, and the leader then renews the absence.
   */
  private boolean wantsRelease(Raft raft, Shard shard, boolean isShuttingDown) {
    boolean isAlone =
        silences.now() - shard.unblockedAt >= Deadlines.USUAL_FAILOVER
            || (raft.leader() == null && longestStall(raft.present()) >= Deadlines.STALE);
    return raft.releasable().isPresent()
        && (shard.tried == Raft.bindingOf(raft.membership().getAbsence())
            || (isAlone && !isShuttingDown));
  }

  /** A store that has lost the release gets it again. */
  private boolean isDueAgain(Raft raft, Shard shard) {
    return raft.isReleased() && silences.now() - shard.calls.calledAt >= Deadlines.ABSENT;
  }

  private void release(Archive in, Replica replica, Shard shard, Absence absence) {
    AbsenceRecords records = records(in);
    long incarnation = replica.raft().incarnation();
    List<String> ifForgotten =
        shard.written == Raft.bindingOf(absence)
            ? List.copyOf(replica.raft().present())
            : List.of();
    shard.tried = Raft.bindingOf(absence);
    call(
        in,
        shard.calls,
        Deadlines.ARCHIVE_RETRY,
        () -> records.release(absence, ifForgotten),
        claimant -> {
          shard.written = Raft.bindingOf(absence);
          if (claimant > generation.getAsLong()) {
            outlivedBy.accept(claimant);
          } else if (replica.raft().incarnation() == incarnation) {
            if (!replica.raft().isReleased()) {
              LOG.atInfo().addKeyValue("shard", replica.shard()).log("counting the absent again");
            }
            replica.drive(raft -> raft.release(absence));
          }
        });
  }

  private void claim(Archive in, Replica replica, Shard shard, ReleaseQuery query) {
    AbsenceRecords records = records(in);
    long claimant = generation.getAsLong();
    int id = replica.shard();
    call(
        in,
        shard.calls,
        Deadlines.TAIL_POLL,
        () -> records.claim(id, query, claimant),
        released -> replica.drive(raft -> raft.answer(query, released)));
  }

  private AbsenceRecords records(Archive in) {
    return new AbsenceRecords(in.store(), new ObjectNames(archiver.clusterId()), self);
  }

  private <T> void call(
      Archive in, Calls calls, long pauseMillis, Background.Job<T> job, Consumer<T> done) {
    if (calls.calling || silences.now() < calls.next) {
      return;
    }
    calls.calling = true;
    calls.calledAt = silences.now();
    Consumer<String> end =
        trouble -> {
          calls.calling = false;
          calls.next = silences.now() + pauseMillis;
          calls.trouble = trouble;
        };
    in.background()
        .run(
            job,
            result -> {
              end.accept("");
              done.accept(result);
            },
            failure -> end.accept(LogStream.describe(failure)));
  }
}
