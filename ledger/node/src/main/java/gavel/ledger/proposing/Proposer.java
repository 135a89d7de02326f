package gavel.ledger.proposing;

import com.google.protobuf.ByteString;
import gavel.consensus.Raft;
import gavel.consensus.RaftRole;
import gavel.ledger.clocks.ShardClock;
import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Loop;
import gavel.ports.Results;
import gavel.protocol.disk.Batch;
import gavel.protocol.raft.Entry;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a shard's log for one term, which is its fencing token. It stamps and batches commands
 * without knowing what they mean. Results come only from committed entries, and reads only after a
 * quorum has confirmed the term.
 */
public final class Proposer {
  /** With this many batches in flight, commands gather until one commits or a batch is full. */
  private static final int PIPELINE = 3;

  private static final int MAX_IN_FLIGHT = 32;

  /** It leaves room for jitter. */
  private static final int BATCHES_A_ROUND_TRIP = MAX_IN_FLIGHT * 5 / 8;

  /** The most by which a command's stamp follows its arrival, gaps apart. */
  private static final long STAMP_SLACK_MILLIS = 20;

  /**
   * An entry's commands, yet to be answered, with a result for each.
   *
   * @param proposedAt on the loop's clock
   */
  public record Committed(List<CommandQueue.Waiting> commands, Results results, long proposedAt) {}

  /**
   * An entry, and the commands that its commit answers.
   *
   * @param known for each command, its answer if it is a retry that the entry leaves out
   */
  private record Proposal(
      long index,
      List<CommandQueue.Waiting> commands,
      List<@Nullable ByteString> known,
      boolean endsBatch,
      long at) {}

  private final int shard;
  private final Raft raft;
  private final ShardClock clock;
  private final Runnable wake;
  private final Proposers node;
  private final Loop loop;
  private final long fencingToken;
  private final ConfirmedReads reads;
  private final CommandQueue waiting;
  private final Deque<Proposal> inFlight = new ArrayDeque<>();
  private long lastStamp;
  private int batchesInFlight;
  private boolean deposed;
  private Distance quorum = Distance.NONE;
  private boolean alarmSet;

  /** Begins the term that {@code raft} leads. {@code wake} asks for a turn. */
  public Proposer(int shard, Raft raft, ShardClock clock, Runnable wake, Proposers node) {
    this.shard = shard;
    this.raft = raft;
    this.clock = clock;
    this.wake = wake;
    this.node = node;
    loop = node.loop();
    fencingToken = raft.term();
    reads = new ConfirmedReads(node.readTurns());
    waiting = new CommandQueue(loop, node.queueRoom());
  }

  public int shard() {
    return shard;
  }

  public long fencingToken() {
    return fencingToken;
  }

  /** Whether its term still lasts. It is deposed only at the end of the turn in which that ends. */
  public boolean leads() {
    return raft.term() == fencingToken && raft.role() == RaftRole.LEADER;
  }

  /** That of the last entry that it has logged. */
  public long lastStamp() {
    return lastStamp;
  }

  /** For commands that an owner has held back, and lets go within a turn. */
  public CommandQueue queue() {
    return waiting;
  }

  public void setDistanceToQuorum(Distance distance) {
    quorum = distance;
  }

  public Distance distanceToQuorum() {
    return quorum;
  }

  /** Asks for a turn. */
  public void wake() {
    wake.run();
  }

  /** Whether it has more commands than it can log. */
  public boolean isFull() {
    return waiting.isFull() || node.keyspaces().isBehind();
  }

  /** Whether an entry has been waiting for its commit for this long. */
  public boolean hasAwaitedCommitFor(long millis) {
    Proposal oldest = inFlight.peek();
    return oldest != null && loop.millis() - oldest.at() >= millis;
  }

  /** Fails a client's command if none can be taken now, and returns whether it did. */
  public boolean refuses(Completion answer) {
    boolean refuses = deposed || node.keyspaces().isBehind();
    if (refuses) {
      answer.fail(deposed ? Status.NOT_OWNER : Status.OVERLOADED);
    }
    return refuses;
  }

  /** Logs a client's command that has no date, unless too many are waiting. */
  public void submit(ByteString command, Completion answer) {
    if (!refuses(answer)) {
      offer(command, Long.MAX_VALUE, CommandQueue.Sender.UNKNOWN, answer);
    }
  }

  /**
   * Logs a client's command that it has not {@linkplain #refuses refused}, unless too many are
   * waiting.
   *
   * @param readAt when a gateway read it, on the loop's clock
   */
  public void offer(
      ByteString command, long readAt, CommandQueue.Sender sender, Completion answer) {
    waiting.offer(command, readAt, sender, answer);
    if (!waiting.mayGather() || !node.groupCommit().willWake(wake)) {
      wake();
    }
  }

  /** Logs one of the owner's own commands, which are few, whatever else is waiting. */
  public void enqueue(ByteString command, Completion answer) {
    if (deposed) {
      answer.fail(Status.NOT_OWNER);
      return;
    }
    waiting.addOwn(command, answer);
    wake();
  }

  /** Looks at the state once a quorum has confirmed that nothing newer can exist. */
  public void read(
      ConfirmedReads.Reader reader,
      int requestBytes,
      Supplier<ByteString> look,
      Completion answer) {
    if (deposed) {
      answer.fail(Status.NOT_OWNER);
    } else {
      reads.add(reader, requestBytes, look, answer);
      wake();
    }
  }

  /** Asks a quorum to confirm the reads that have come since the last call. */
  public void askToConfirmReads() {
    reads.ask(raft);
  }

  public void confirmed(long round) {
    reads.confirmed(round);
  }

  /**
   * Hands the core the commands that have built up since the last turn.
   *
   * @param tickWanted whether to log an entry even if there are none
   */
  public void propose(boolean tickWanted, EntryFilter.Source filters) {
    if (!raft.canPropose()) {
      waiting.hold();
    }
    while (raft.canPropose() && hasRoom() && (tickWanted || isDue())) {
      proposeBatch(filters);
      tickWanted = false;
    }
    waiting.turnEnded();
  }

  private boolean isDue() {
    return !waiting.isEmpty() && (!waiting.mayGather() || node.groupCommit().admits(wake));
  }

  private boolean hasRoom() {
    if (node.inFlightLimit().isSpent()) {
      return inFlight.isEmpty();
    }
    return batchesInFlight < (waiting.hasFullBatch() || isPaced() ? MAX_IN_FLIGHT : PIPELINE);
  }

  /**
   * Whether a far quorum's pipeline may take another batch. They are spread over the round trip,
   * and stop once a commit is overdue.
   */
  private boolean isPaced() {
    Proposal last = inFlight.peekLast();
    if (last == null || !quorum.isFar() || hasAwaitedCommitFor(quorum.lag())) {
      return false;
    }
    long wait = last.at() + quorum.millis() / BATCHES_A_ROUND_TRIP - loop.millis();
    if (wait > 0 && !alarmSet) {
      alarmSet = true;
      loop.schedule(
          wait * 1_000_000,
          () -> {
            alarmSet = false;
            wake();
          });
    }
    return wait <= 0;
  }

  /**
   * Logs a batch. One that had to wait becomes several entries, each stamped with when its commands
   * arrived, so that the wait makes none late. So does one that fills an entry's filter.
   */
  private void proposeBatch(EntryFilter.Source filters) {
    long now = clock.now();
    long toShardTime = now - loop.millis();
    // A wait as long as a gap must show in the stamps, so that its time is given back.
    boolean gap = now - lastStamp >= Deadlines.GAP;
    List<CommandQueue.Waiting> batch = waiting.takeBatch();
    node.inFlightLimit().take(batch.size());
    batchesInFlight++;
    int next = 0;
    do {
      long arrived = gap || batch.isEmpty() ? now : batch.get(next).since() + toShardTime;
      lastStamp = Math.clamp(arrived + STAMP_SLACK_MILLIS, lastStamp, now);
      Batch.Builder entry = Batch.newBuilder().setStamp(lastStamp);
      EntryFilter filter = filters.begin(entry, !inFlight.isEmpty());
      int first = next;
      List<@Nullable ByteString> known = new ArrayList<>(batch.size() - first);
      while (next < batch.size()
          && !filter.isFull()
          && Math.min(batch.get(next).since() + toShardTime, now) <= lastStamp) {
        CommandQueue.Waiting command = batch.get(next++);
        known.add(filter.knownAnswer(command));
        if (known.getLast() == null) {
          entry.addCommands(command.command());
          entry.addWaitedMs(
              Math.clamp(lastStamp - toShardTime - command.readAt(), 0, Integer.MAX_VALUE));
        }
      }
      long index = raft.propose(entry.build().toByteString());
      boolean last = next == batch.size();
      inFlight.add(new Proposal(index, batch.subList(first, next), known, last, now - toShardTime));
    } while (next < batch.size());
  }

  /** Pairs an applied entry's results with their commands. It is null if another logged it. */
  public @Nullable Committed applied(Entry entry, Results logged) {
    Proposal oldest = inFlight.peek();
    if (oldest == null || oldest.index() != entry.getIndex() || entry.getTerm() != fencingToken) {
      return null;
    }
    inFlight.remove();
    var results = new Results(oldest.known().size());
    int fresh = 0;
    for (ByteString known : oldest.known()) {
      if (known == null) {
        results.copy(logged, fresh++);
      } else {
        results.append(known);
      }
    }
    if (oldest.endsBatch()) {
      batchesInFlight--;
    }
    node.inFlightLimit().giveBack(oldest.commands().size());
    return new Committed(oldest.commands(), results, oldest.at());
  }

  /** Tells everyone still waiting whether their command may yet commit. */
  public void depose() {
    deposed = true;
    inFlight.forEach(entry -> entry.commands().forEach(each -> each.answer().fail(Status.UNKNOWN)));
    waiting.abandon();
    reads.abandon();
    inFlight.forEach(entry -> node.inFlightLimit().giveBack(entry.commands().size()));
  }
}
