package gavel.ledger.disk;

import gavel.ports.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands the changes of every {@link Keyspace} to the database in the background. Changes are taken
 * between tasks of the loop, so those of one log entry always travel together.
 */
public final class Keyspaces {
  /** The keyspace for what belongs to the node itself, not to a shard. */
  public static final long LOCAL = 0;

  private static final long IDS_A_MILLI = 10_000;
  private static final long REPLAY_BYTES = 4L << 20;

  /** A JVM that has just started applies about as many in a second, on a third of a core. */
  private static final long REPLAY_COMMANDS = 500;

  /**
   * Changes wait this long, so that a hot row is written once for many bids. It costs no
   * durability, which only {@link #makeDurable} gives.
   */
  private static final long GATHER_NANOS = 1_000_000_000;

  /** Or only this long, if someone waits for them or there are over {@link #BATCH_BYTES}. */
  private static final long HURRIED_NANOS = 20_000_000;

  private static final long BATCH_BYTES = 2L << 20;
  private static final int ROWS_A_STEP = 256;
  private static final long STEP_NANOS = 1_000_000;
  private static final int SETTLING_STEPS = 64;

  /** More than the largest catalogue, so that saving one gets nobody's bid refused. */
  private static final long BUSY_BYTES = 48L << 20;

  private final Loop loop;
  private final Database database;
  private final Map<Integer, ShardPacks> packs = new HashMap<>();
  private List<Keyspace> changed = new ArrayList<>();
  private List<Runnable> awaitingDisk = new ArrayList<>();
  private List<Runnable> awaitingWrite = new ArrayList<>();
  private long coldPlace;
  private long wroteAt;
  private long lastId;
  private long waitingBytes;
  private long undurableBytes;
  private long undurableCommands;
  private boolean localChanged;
  private boolean writeUnderWay;
  private boolean scheduled;
  private boolean hurried;
  private long writes;
  private boolean flushOverdue;

  /** Deletes the states that are not in use, which a crash has left. */
  public Keyspaces(Loop loop, Database database, List<Long> inUse) {
    this.loop = loop;
    this.database = database;
    wroteAt = loop.nanos();
    lastId = inUse.stream().reduce(LOCAL, Math::max);
    for (long id : database.keyspaces()) {
      lastId = Math.max(lastId, id);
      if (id > LOCAL && !inUse.contains(id)) {
        database.clear(id);
      }
    }
  }

  /**
   * Numbers new keyspaces from the time of this start. No number is then used twice, so an old copy
   * of the database cannot give a shard another's data.
   */
  public void numberFrom(long wallMillis) {
    lastId = Math.max(lastId, wallMillis * IDS_A_MILLI);
  }

  /** Numbers new keyspaces above any that a {@link Workspace} made within a second of this one. */
  public void numberAfter(long id) {
    lastId = Math.max(lastId, id + 1000 * IDS_A_MILLI);
  }

  /** The number of an empty keyspace. */
  public long newId() {
    return ++lastId;
  }

  /** Opens a keyspace. Each is opened at most once in a run. */
  public Keyspace open(long id) {
    return new Keyspace(id, database, this);
  }

  public ShardPacks packs(int shard) {
    return packs.computeIfAbsent(
        shard, _ -> new ShardPacks(open(ShardPacks.keyspaceOf(shard)), coldPlace));
  }

  /** Says where packs may be cold, before any is opened. */
  public void setColdPlace(long place) {
    coldPlace = place;
  }

  /** For a shard that was loaded only to be looked at. */
  public void discardPacks(int shard) {
    discard(packs(shard).keyspace());
    packs.remove(shard);
  }

  public Database.Space space() {
    return database.space();
  }

  /** Deletes a keyspace that nothing will use again. */
  public void discard(Keyspace keyspace) {
    keyspace.settle();
    changed.remove(keyspace);
    database.clear(keyspace.id());
  }

  /** Fills a keyspace that nothing uses yet, as {@link Database#load} describes. */
  public void load(
      Keyspace keyspace, Iterable<Map.Entry<byte[], byte[]>> sorted, boolean last, Runnable done) {
    database.load(new Database.Changes(keyspace.id(), sorted), last, done);
  }

  /** Runs {@code done} once every change made so far is on disk. */
  public void makeDurable(Runnable done) {
    undurableBytes = 0;
    undurableCommands = 0;
    localChanged = false;
    awaitingDisk.add(done);
    writeSoon();
  }

  void afterNextWrite(Runnable done) {
    awaitingWrite.add(done);
    writeSoon();
  }

  /** Saves the local keyspace, which no log covers, and keeps a restart's replay short. */
  public void makeDurableIfWorthwhile() {
    if (localChanged || undurableBytes > REPLAY_BYTES || undurableCommands > REPLAY_COMMANDS) {
      makeDurable(() -> {});
    }
  }

  /** Counts an entry that a restart would apply again. Its size says little of that work. */
  public void applied(int commands) {
    undurableCommands += Math.max(1, commands);
  }

  /** Whether the database is so far behind that new work should wait. */
  public boolean isBehind() {
    return waitingBytes > BUSY_BYTES || flushOverdue;
  }

  /** Says whether the log has grown long while it waits for {@link #makeDurable}. */
  void setFlushOverdue(boolean overdue) {
    flushOverdue = overdue;
  }

  void changed(Keyspace keyspace, boolean first, int bytes, int moreHeld) {
    waitingBytes += moreHeld;
    undurableBytes += bytes;
    localChanged |= keyspace.id() == LOCAL;
    if (first) {
      changed.add(keyspace);
    }
    writeSoon();
  }

  private void writeSoon() {
    boolean hurry = waitingBytes > BATCH_BYTES || isAwaited();
    if (writeUnderWay || hurried || (scheduled && !hurry)) {
      return;
    }
    scheduled = true;
    hurried = hurry;
    long next = writes;
    loop.schedule(
        hurry ? hurriedNanos() : GATHER_NANOS,
        () -> {
          if (writes == next) {
            writes++;
            writeUnderWay = true;
            scheduled = false;
            hurried = false;
            settleAndWrite(SETTLING_STEPS);
          }
        });
  }

  private boolean isAwaited() {
    return !awaitingDisk.isEmpty() || !awaitingWrite.isEmpty();
  }

  /** A read waits only for what is left of that time since the last write. */
  private long hurriedNanos() {
    return awaitingWrite.isEmpty()
        ? HURRIED_NANOS
        : Math.max(0, wroteAt + HURRIED_NANOS - loop.nanos());
  }

  /** Rows that were put off are made a few at a time, so that no bid waits for them all. */
  private void settleAndWrite(int steps) {
    if (steps == 0 || changed.stream().allMatch(keyspace -> keyspace.settle(ROWS_A_STEP))) {
      write();
    } else {
      loop.schedule(STEP_NANOS, () -> settleAndWrite(steps - 1));
    }
  }

  private void write() {
    changed.forEach(Keyspace::settle);
    List<Keyspace> written = changed;
    List<Runnable> waiters = awaitingDisk;
    List<Runnable> readers = awaitingWrite;
    awaitingWrite = new ArrayList<>();
    wroteAt = loop.nanos();
    changed = new ArrayList<>();
    awaitingDisk = new ArrayList<>();
    waitingBytes = 0;
    database.write(
        written.stream().map(Keyspace::startWrite).toList(),
        false,
        () -> {
          written.forEach(Keyspace::finishWrite);
          writeUnderWay = false;
          if (!changed.isEmpty() || isAwaited()) {
            writeSoon();
          }
          readers.forEach(Runnable::run);
        });
    if (!waiters.isEmpty()) {
      database.write(List.of(), true, () -> waiters.forEach(Runnable::run));
    }
  }
}
