package gavel.consensus;

import gavel.protocol.raft.Entry;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.raft.Save;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A host for one replica, with a disk that can lose unsynced saves, be wiped or be rolled back. */
final class Machine {
  static final int ELECTION_TICKS = 14;
  static final int HEARTBEAT_TICKS = 2;

  /** A host that has asked around, and has learned nothing. */
  static final RecoveryHints ASKED = RecoveryHints.newBuilder().setAsked(true).build();

  /** A checkpoint has id 0. */
  private record Unsynced(Save save, long id) {}

  /** A synced save, where start-up begins to fold, and the most that the state can have applied. */
  private record Synced(Save save, int foldFrom, long applied) {}

  final String name;
  private final Group group;
  private final RandomGenerator random;
  private final List<Synced> disk = new ArrayList<>();
  private final Deque<Unsynced> unsynced = new ArrayDeque<>();
  private @Nullable Raft raft;
  private boolean witnessed;
  private long appliedOnDisk;
  private long ticks;

  Machine(String name, Group group, RandomGenerator random) {
    this.name = name;
    this.group = group;
    this.random = random;
  }

  boolean isUp() {
    return raft != null;
  }

  Raft raft() {
    if (raft == null) {
      throw new AssertionError(name + " is down");
    }
    return raft;
  }

  void start() {
    SavedState saved = saved();
    if (!witnessed) {
      saved.distrust();
    }
    long most = Math.clamp(appliedOnDisk, saved.baseIndex(), saved.lastIndex());
    long applied = random.nextLong(saved.baseIndex(), most + 1);
    RaftSettings settings =
        new RaftSettings(name, random.nextLong() | 1, ELECTION_TICKS, HEARTBEAT_TICKS, 64, 4);
    raft = new Raft(settings, saved, applied, random);
    raft.orient(ASKED.toBuilder().setMinority(group.minority).build());
  }

  SavedState saved() {
    SavedState saved = SavedState.empty();
    disk.subList(foldFrom(), disk.size()).forEach(synced -> saved.fold(synced.save()));
    return saved;
  }

  private int foldFrom() {
    return disk.isEmpty() ? 0 : disk.getLast().foldFrom();
  }

  /** The process dies. The witness survives. */
  void crash() {
    raft = null;
    unsynced.clear();
  }

  /** The machine loses power, and the witness with it. */
  void powerOff() {
    crash();
    witnessed = false;
  }

  /** The disk goes back to what it was after this many saves. */
  void rollBack(int saves) {
    powerOff();
    disk.subList(saves, disk.size()).clear();
    appliedOnDisk = disk.isEmpty() ? 0 : disk.getLast().applied();
  }

  void wipe() {
    rollBack(0);
  }

  void restore(Save save) {
    wipe();
    disk.add(new Synced(save, 0, 0));
  }

  int savesOnDisk() {
    return disk.size();
  }

  int savesUnsynced() {
    return unsynced.size();
  }

  /** Whether the disk, as vouched for by the witness, has made up for whatever it lost. */
  boolean isProvenOnDisk() {
    return witnessed && saved().proven();
  }

  void tick() {
    raft().tick();
    if (group.coalescing && ++ticks % HEARTBEAT_TICKS == 0) {
      var heartbeat =
          RaftMessage.newBuilder().setTerm(raft().term()).setIncarnation(raft().incarnation());
      raft()
          .coalesceHeartbeats(
              to -> group.network.add(new Group.Packet(name, to, heartbeat.build())));
    }
  }

  /** Does the replica's work, and returns whether there was any. */
  boolean poll() {
    Ready ready = raft().poll();
    if (ready.save() != null) {
      unsynced.add(new Unsynced(ready.save(), ready.saveId()));
    }
    ready.messages().forEach(out -> group.post(name, out.to(), out.message()));
    for (Entry entry : ready.committed()) {
      group.history.applied(name, entry);
      appliedOnDisk = entry.getIndex();
    }
    ready.reads().forEach(id -> group.history.readAnswered(id, raft().appliedIndex()));
    ready.snapshotsWanted().forEach(peer -> group.post(name, peer, raft().snapshotMessage()));
    group.history.observe(name, raft());
    return !ready.isEmpty();
  }

  void checkpoint() {
    poll();
    unsynced.add(new Unsynced(raft().checkpoint(raft().appliedIndex()), 0));
  }

  void sync(int saves) {
    for (int i = 0; i < saves; i++) {
      Unsynced next = unsynced.removeFirst();
      Save save = next.save();
      if (save.hasReset()) {
        appliedOnDisk = save.getReset().getIndex();
      }
      boolean dropEarlier = save.hasCheckpoint() && random.nextBoolean();
      disk.add(new Synced(save, dropEarlier ? disk.size() : foldFrom(), appliedOnDisk));
      witnessed = true;
      if (next.id() != 0) {
        raft().saved(next.id());
      }
    }
  }
}
