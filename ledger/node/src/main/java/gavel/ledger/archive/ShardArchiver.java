package gavel.ledger.archive;

import gavel.auction.AuctionMachine;
import gavel.consensus.Raft;
import gavel.ledger.disk.Database;
import gavel.ledger.packs.PackHolders;
import gavel.ledger.peers.Peers;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ShardState;
import gavel.ledger.services.Archived;
import gavel.ledger.services.Services;
import gavel.ports.Background;
import gavel.ports.Loop;
import gavel.ports.ObjectStore;
import gavel.protocol.archive.ArchiveNote;
import gavel.protocol.archive.Run;
import gavel.protocol.archive.Segment;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Position;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Archives one shard for as long as one owner serves it. Entries are read from the replica's log in
 * memory, so a bid does no work for the archive, and an outage takes no memory. If the log drops an
 * entry that is still unsent, the shard begins again with a snapshot.
 */
final class ShardArchiver {
  /** A successor sends again what came after the last note. */
  private static final long NOTE_MILLIS = 1000;

  private static final int EARLIER_ENTRIES = 16;

  /** A shard logs nothing while it is handed over, so one that failed is not soon repeated. */
  private static final long HAND_OVER_MILLIS = 10_000;

  /** What has yet to go into a segment, by how soon it should. */
  enum Unsent {
    NOTHING,
    TICKS,
    COMMANDS,
    AWAITED
  }

  /** Its share of a segment, and what to run once that is stored. */
  record Cut(Segment.Part part, Runnable stored) {}

  /** What the replica had applied at some moment. */
  private record Mark(long index, long commands, long settlements, long at) {}

  /** A run that is written once the archive holds its snapshot, if any, and entries to an index. */
  private record Draft(Run run, long through, @Nullable SnapshotUpload upload) {}

  private final Replica replica;
  private final Raft raft;
  private final LogStream stream;
  private final Database database;
  private final Loop loop;
  private final Peers peers;
  private final Succession succession;
  private final Tenures tenures;

  /** The note that it would log now. It has no run until this stretch has one. */
  private final ArchiveNote.Builder note;

  /** 0 while it needs a snapshot to go on from. */
  private long stretch;

  private Position sent = Position.getDefaultInstance();

  /** Of the last command that has been sent, or 0 if that is unknown. */
  private long sentStamp;

  private @Nullable Entry resend;
  private @Nullable Draft draft;
  private Mark lastCut;
  private Mark stored;
  private @Nullable Mark partlyCut;
  private Archived archived = Archived.NOTHING;
  private long currentAt;
  private long notedAt;
  private long nextHandOver = Long.MIN_VALUE;
  private long snapshotBegunAt = Long.MIN_VALUE;
  private boolean publishing;

  /** The entry that logged this owner's tenure, or 0 until that is applied. */
  private long tenureIndex;

  /** Why its last run or snapshot was not written, or "". */
  private String draftFailure = "";

  ShardArchiver(
      Replica replica,
      Owner owner,
      ArchiveNote logged,
      LogStream stream,
      Database database,
      Services services) {
    this.replica = replica;
    this.raft = replica.raft();
    this.stream = stream;
    this.database = database;
    loop = services.loop();
    peers = services.peers();
    tenures = Tenures.after(logged, raft, owner.fencingToken(), stream.id);
    succession = new Succession(replica, owner, stream, logged, tenures, services);
    note = logged.toBuilder().clearRun().clearTenures().addAllTenures(tenures.latest());
    currentAt = loop.millis() - inheritedLag(logged);
    notedAt = loop.millis() - NOTE_MILLIS;
    lastCut = new Mark(0, -1, 0, currentAt);
    stored = lastCut;
    if (!logged.getRun().isEmpty()) {
      takeUp(logged);
    }
  }

  /** The age of the oldest entry that earlier owners are not known to have archived. */
  private long inheritedLag(ArchiveNote logged) {
    long through = logged.getThrough().getIndex();
    if (replica.state().noteEntry().getIndex() == through + 1) {
      through++;
    }
    long since = logged.getCurrentAt();
    if (!logged.getRun().isEmpty() && through >= raft.baseIndex()) {
      since = 0;
      for (long index = through; since == 0 && index < replica.state().index(); index++) {
        since = Math.max(0, ShardState.stampOf(raft.entries(index, index + 1, 1).getFirst()));
      }
    }
    return since == 0 ? 0 : Math.max(0, time() - since);
  }

  /** A quiet shard's last entry is its note, which the state still has when the log does not. */
  private void takeUp(ArchiveNote logged) {
    long next = logged.getThrough().getIndex() + 1;
    Entry entry = replica.state().noteEntry();
    if (next == raft.baseIndex() && entry.getIndex() == next) {
      resend = entry;
    } else if (next <= raft.baseIndex()) {
      return;
    }
    beginStretch(logged.getThrough());
    Run run = runAfter(logged.getThrough()).setPrevious(logged.getRun()).build();
    draft = new Draft(run, replica.state().index(), null);
  }

  private void beginStretch(Position after) {
    stretch = stream.newNumber();
    sent = after;
    sentStamp = 0;
    note.clearRun().setThrough(after);
  }

  private Run.Builder runAfter(Position after) {
    return Run.newBuilder()
        .setShard(shard())
        .setTenured(true)
        .setToken(succession.token())
        .setGeneration(stream.policy.getGeneration())
        .setTime(time())
        .setAfter(after)
        .setStream(stream.id)
        .setStretch(stretch)
        .setFirstSegment(stream.nextSegment());
  }

  int shard() {
    return replica.shard();
  }

  /** The shard's own, which no one machine's wrong clock can move. */
  long time() {
    return replica.clock().now();
  }

  boolean isCurrent() {
    return succession.isOwning();
  }

  Archived archived() {
    return archived;
  }

  /** How old the oldest command is that a restore would lack. */
  long lagMillis() {
    return isLevel() ? 0 : Math.max(1, loop.millis() - currentAt);
  }

  private boolean isLevel() {
    return hasRun() && stored.commands() == replica.commands();
  }

  String trouble() {
    return Stream.of(stream.trouble(), succession.trouble(), draftFailure)
        .filter(it -> !it.isEmpty())
        .findFirst()
        .orElse("");
  }

  boolean hasRun() {
    return !note.getRun().isEmpty();
  }

  void tick() {
    logTenure();
    succession.advance();
    long needed = sent.getIndex() + (resend == null ? 0 : 1);
    if (isStreaming() && (needed < raft.baseIndex() || (!hasRun() && succession.foundDamage()))) {
      // One snapshot is enough to leave the damage behind.
      succession.forgetDamage();
      close();
    }
    if (draft != null && isStale(draft)) {
      dropDraft();
    }
    if (draft != null && draft.upload() != null) {
      draft.upload().advance();
      if (!draft.upload().trouble().isEmpty()) {
        draftFailure = draft.upload().trouble();
      }
      if (draft.upload().isStuck()) {
        dropDraft();
      }
    }
    if (!isStreaming() && stream.isOpen() && succession.mayArchive()) {
      fullerVoter().ifPresent(this::handOver);
    }
    if (isLevel()) {
      currentAt = loop.millis();
    }
    publish();
    logNote();
  }

  private boolean isStale(Draft unpublished) {
    long since =
        unpublished.upload() == null ? note.getSnapshotTime() : unpublished.run().getTime();
    return time() - since >= stream.archive.freshMillis();
  }

  /** Ends the stretch. */
  void close() {
    note.clearRun();
    dropDraft();
  }

  /** The store has lost objects, so nothing counts as archived until a new run has it. */
  void startAfresh() {
    close();
    archived = Archived.NOTHING;
  }

  private void dropDraft() {
    if (draft != null && draft.upload() != null) {
      draft.upload().close();
    }
    draft = null;
    if (!hasRun()) {
      stretch = 0;
      resend = null;
      partlyCut = null;
    }
  }

  boolean isStreaming() {
    return stretch != 0;
  }

  boolean isUploading() {
    return draft != null && draft.upload() != null && !draft.upload().isComplete();
  }

  boolean wantsSnapshot(boolean inALull) {
    Archive archive = stream.archive;
    return draft == null
        && succession.mayArchive()
        && fullerVoter().isEmpty()
        && (!hasRun()
            || (note.getSnapshotLacksPacks() && !replica.state().lacksPacks())
            || note.getReplayBytes()
                >= archive.bytesBetweenSnapshots(note.getSnapshotBytes(), inALull)
            || time() - note.getSnapshotTime() >= archive.snapshotMillis());
  }

  /**
   * While this replica lacks packs, a voter that has them. A snapshot from here would lose some.
   */
  private Optional<String> fullerVoter() {
    return replica.state().lacksPacks()
        ? PackHolders.of(replica, peers).stream()
            .filter(raft.membership().getVotersList()::contains)
            .findFirst()
        : Optional.empty();
  }

  /** Settlements wait for a snapshot, which only that voter can take. */
  private void handOver(String voter) {
    if (loop.millis() >= nextHandOver) {
      nextHandOver = loop.millis() + HAND_OVER_MILLIS;
      replica.drive(core -> core.transfer(voter));
    }
  }

  /** Shards take turns, so that those that keep needing snapshots cannot starve another. */
  long snapshotBegunAt() {
    return snapshotBegunAt;
  }

  void beginSnapshot() {
    snapshotBegunAt = loop.millis();
    Position at = raft.positionAt(replica.state().index());
    var upload = new SnapshotUpload(stream, database, loop, replica.state(), time(), !hasRun());
    if (!hasRun()) {
      succession.forgetDamage();
      beginStretch(at);
      lastCut = mark();
      stored = lastCut;
    }
    Run.Builder run = runAfter(at).setPrevious(note.getRun());
    if (!hasRun()) {
      run.addAllEarlierStamps(lastStamps(at.getIndex()));
    }
    draft = new Draft(run.build(), at.getIndex(), upload);
  }

  /** They show a restore that a quiet shard had no command between its last run and this one. */
  private List<Long> lastStamps(long through) {
    return LongStream.range(Math.max(raft.baseIndex(), through - EARLIER_ENTRIES), through)
        .mapToObj(index -> ShardState.stampOf(raft.entries(index, index + 1, 1).getFirst()))
        .filter(stamp -> stamp > 0)
        .toList();
  }

  private Mark mark() {
    return new Mark(replica.state().index(), replica.commands(), settlements(), loop.millis());
  }

  private long settlements() {
    return replica.state().machine() instanceof AuctionMachine auction
        ? auction.lastSettlement()
        : 0;
  }

  boolean hasUnsettledLots() {
    return replica.state().machine() instanceof AuctionMachine auction
        && auction.unsettledLots() > 0;
  }

  long unsentEntries() {
    return replica.state().index() - sent.getIndex();
  }

  Unsent unsent() {
    if (!isStreaming() || unsentEntries() == 0) {
      return Unsent.NOTHING;
    }
    if (settlements() > lastCut.settlements()
        || partlyCut != null
        || tenureIndex > sent.getIndex()
        || (draft != null && draft.through() > sent.getIndex())
        || !raft.positionAt(replica.state().index()).getMembership().equals(sent.getMembership())) {
      return Unsent.AWAITED;
    }
    return replica.commands() > lastCut.commands() ? Unsent.COMMANDS : Unsent.TICKS;
  }

  /** Takes unsent entries up to this size, and at least one if there is any. */
  Cut cut(long bytes) {
    Segment.Part.Builder part = Segment.Part.newBuilder().setStretch(stretch);
    if (resend != null) {
      part.addEntries(resend);
      resend = null;
    }
    Mark now = mark();
    part.addAllEntries(raft.entries(sent.getIndex() + part.getEntriesCount(), now.index(), bytes));
    sent = raft.positionAt(sent.getIndex() + part.getEntriesCount());
    if (sent.getIndex() == now.index()) {
      lastCut = now;
      partlyCut = null;
    } else if (partlyCut == null) {
      partlyCut = now;
    } else if (partlyCut.index() <= sent.getIndex()) {
      lastCut = partlyCut;
      partlyCut = now;
    }
    sentStamp =
        sent.getIndex() == now.index()
            ? replica.state().stamp()
            : part.getEntriesList().reversed().stream()
                .map(ShardState::stampOf)
                .filter(stamp -> stamp > 0)
                .findFirst()
                .orElse(sentStamp);
    Segment.Part built =
        part.setIndex(sent.getIndex()).setTerm(sent.getTerm()).setStamp(sentStamp).build();
    Position through = sent;
    Mark covered = lastCut;
    return new Cut(built, () -> stored(built, through, covered));
  }

  private void stored(Segment.Part part, Position through, Mark covered) {
    if (part.getStretch() != stretch) {
      return;
    }
    if (part.getEntriesCount() > 0) {
      long cost = part.getSerializedSize() + stream.archive.segmentCostBytes();
      note.setThrough(through).setReplayBytes(note.getReplayBytes() + cost);
    }
    stored = covered;
    release();
    publish();
  }

  private void release() {
    if (hasRun() && succession.mayArchive()) {
      archived =
          new Archived(
              Math.max(archived.index(), stored.index()),
              Math.max(archived.settlements(), stored.settlements()));
      currentAt = Math.max(currentAt, stored.at());
      replica.wake();
    }
  }

  private void publish() {
    Draft ready = draft;
    if (ready == null
        || publishing
        || isStale(ready)
        || isUploading()
        || tenureIndex == 0
        || note.getThrough().getIndex() < Math.max(ready.through(), tenureIndex)
        || !stream.isOpen()
        || !succession.mayArchive()
        || (!hasRun() && succession.foundDamage())) {
      return;
    }
    publishing = true;
    SnapshotUpload upload = ready.upload();
    Run run =
        upload == null
            ? ready.run()
            : ready.run().toBuilder().setSnapshot(upload.describe()).build();
    String name = stream.names.run(run, stream.newNumber());
    ObjectStore store = stream.archive.store();
    Background.Job<LogStream.Look> look = stream.look();
    stream
        .archive
        .background()
        .run(
            () -> {
              store.create(name, run.toByteString());
              return look.run();
            },
            found -> {
              publishing = false;
              if (stream.accepts(found) && ready.equals(draft)) {
                published(name, ready);
              }
            },
            failure -> {
              publishing = false;
              draftFailure = LogStream.describe(failure);
              stream.failed(failure);
            });
  }

  private void published(String name, Draft done) {
    draft = null;
    draftFailure = "";
    stream.watch(name);
    note.setRun(name);
    if (done.upload() != null) {
      note.setSnapshotTime(done.run().getTime())
          .setSnapshotBytes(done.upload().bytes())
          .setSnapshotLacksPacks(done.upload().lacksPacks())
          .clearReplayBytes();
    }
    release();
  }

  /** It does not wait for the store, so that the log still knows where the last tenure ended. */
  private void logTenure() {
    if (tenureIndex != 0) {
      return;
    }
    ArchiveNote logged = replica.state().note();
    if (logged.getTenuresList().contains(tenures.own())) {
      tenureIndex = replica.state().noteEntry().getIndex();
    } else if (loop.millis() - notedAt >= NOTE_MILLIS) {
      log(logged.toBuilder().clearTenures().addAllTenures(tenures.all()));
    }
  }

  private void log(ArchiveNote.Builder next) {
    notedAt = loop.millis();
    next.setCurrentAt(time() - lagMillis());
    replica.drive(core -> core.note(next.build().toByteString()));
  }

  /** A note is no reason for another, or an idle shard would never be still. */
  private void logNote() {
    if (!hasRun() || !succession.mayArchive() || loop.millis() - notedAt < NOTE_MILLIS) {
      return;
    }
    ArchiveNote logged = replica.state().note();
    long through = note.getThrough().getIndex();
    long before = logged.getThrough().getIndex();
    boolean onlyTheNote =
        through == before + 1 && replica.state().noteEntry().getIndex() == through;
    if (!logged.getRun().equals(note.getRun()) || (through > before && !onlyTheNote)) {
      log(note);
    }
  }
}
