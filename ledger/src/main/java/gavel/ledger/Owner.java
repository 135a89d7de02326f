package gavel.ledger;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.consensus.Raft;
import gavel.consensus.Role;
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
 * A shard's leader for one term, which is its fencing token. It stamps and batches commands, and
 * answers only from committed entries or after a quorum has confirmed it.
 */
final class Owner {
  /** Small enough that applying one entry keeps nothing else waiting for long. */
  private static final int BATCH_COMMANDS = 512;

  private static final int BATCH_BYTES = 128 << 10;

  /** With this many entries in flight, commands gather until one commits or a batch is full. */
  private static final int PIPELINE = 3;

  private static final int MAX_IN_FLIGHT = 32;
  private static final int MAX_WAITING = 50_000;
  private static final long MAX_WAITING_BYTES = 64L << 20;

  private record Submitted(ByteString command, Answer answer) {}

  private record Proposal(long index, List<Answer> answers) {}

  private final Replica replica;
  private final Raft raft;
  private final Services services;
  private final long token;
  private final Reads reads = new Reads();
  private final Deque<Submitted> waiting = new ArrayDeque<>();
  private final Deque<Proposal> inFlight = new ArrayDeque<>();
  private final @Nullable Closer closer;
  private final @Nullable Settler settler;
  private long waitingBytes;
  private long lastStamp;

  /** Whether the entry that records this take-over has been applied. */
  private boolean established;

  private boolean deposed;

  Owner(Replica replica, Raft raft, ShardState state, Services services) {
    this.replica = replica;
    this.raft = raft;
    this.services = services;
    token = raft.term();
    if (state.machine() instanceof AuctionMachine auction) {
      closer = new Closer(auction, replica, services.loop());
      settler = new Settler(auction, replica, services);
      replica.watches().serve(auction, token, settler::created);
      enqueue(
          AuctionMachine.takeOver(raft.ledByTransfer()),
          (status, _) -> established = status == Status.OK);
    } else {
      closer = null;
      settler = null;
      established = true;
    }
  }

  long token() {
    return token;
  }

  /** Logs a client's command, unless too many are waiting. */
  void submit(ByteString command, Answer answer) {
    if (waiting.size() >= MAX_WAITING
        || waitingBytes >= MAX_WAITING_BYTES
        || services.spaces().isBehind()) {
      answer.fail(Status.OVERLOADED);
    } else {
      enqueue(command, answer);
    }
  }

  /** Logs one of the owner's own commands, which are few, whatever else is waiting. */
  void enqueue(ByteString command, Answer answer) {
    if (deposed) {
      answer.fail(Status.NOT_OWNER);
      return;
    }
    waiting.add(new Submitted(command, answer));
    waitingBytes += command.size();
    replica.wake();
  }

  /** Looks at the state once a quorum has confirmed that nothing newer can exist. */
  void read(Supplier<ByteString> look, Answer answer) {
    if (deposed) {
      answer.fail(Status.NOT_OWNER);
    } else {
      reads.add(look, answer);
      replica.wake();
    }
  }

  /** Hands the core everything that has built up since the last turn. */
  void propose() {
    if (raft.term() != token || raft.role() != Role.LEADER) {
      return;
    }
    boolean tickWanted = false;
    if (established) {
      if (closer != null && settler != null) {
        tickWanted = closer.drive(this, lastStamp);
        settler.drive(this);
      }
      reads.ask(raft);
    }
    while (raft.canPropose() && (tickWanted || !waiting.isEmpty()) && hasRoom()) {
      proposeBatch();
      tickWanted = false;
    }
  }

  private boolean hasRoom() {
    boolean full = waiting.size() >= BATCH_COMMANDS || waitingBytes >= BATCH_BYTES;
    return inFlight.size() < (full ? MAX_IN_FLIGHT : PIPELINE);
  }

  private void proposeBatch() {
    lastStamp = replica.clock().now();
    Batch.Builder batch = Batch.newBuilder().setStamp(lastStamp);
    List<Answer> answers = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && answers.size() < BATCH_COMMANDS && bytes < BATCH_BYTES) {
      Submitted next = waiting.remove();
      batch.addCommands(next.command());
      answers.add(next.answer());
      bytes += next.command().size();
    }
    waitingBytes -= bytes;
    inFlight.add(new Proposal(raft.propose(batch.build().toByteString()), answers));
  }

  /** Answers an entry's commands, if this owner logged it. */
  void applied(Entry entry, List<ByteString> results) {
    Proposal oldest = inFlight.peek();
    if (oldest == null || oldest.index() != entry.getIndex() || entry.getTerm() != token) {
      return;
    }
    inFlight.remove();
    for (int i = 0; i < results.size(); i++) {
      oldest.answers().get(i).give(Status.OK, results.get(i));
    }
    replica.wake();
  }

  void confirmed(List<Long> rounds) {
    rounds.forEach(reads::confirmed);
  }

  /** Tells everyone still waiting whether their command may yet commit. */
  void depose() {
    deposed = true;
    inFlight.forEach(entry -> entry.answers().forEach(answer -> answer.fail(Status.UNKNOWN)));
    waiting.forEach(unlogged -> unlogged.answer().fail(Status.NOT_OWNER));
    reads.abandon();
  }
}
