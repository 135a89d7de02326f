package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.Formats;
import gavel.auction.OwnerCommands;
import gavel.auction.settlement.SettlementCommands;
import gavel.auction.state.SaleTimes;
import gavel.auction.state.Strikes;
import gavel.auction.state.Work;
import gavel.consensus.Raft;
import gavel.consensus.RaftRole;
import gavel.ledger.Services;
import gavel.ledger.closing.Closer;
import gavel.ledger.closing.Finality;
import gavel.ledger.closing.HammerQueue;
import gavel.ledger.closing.SlowNews;
import gavel.ledger.health.DiskShares;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ShardState;
import gavel.ledger.settlement.Settler;
import gavel.ports.Release;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.directory.SickGateway;
import gavel.protocol.disk.Batch;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Membership;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's leader for one term, which is its fencing token. It stamps and batches commands, and
 * answers only from committed entries or after a quorum has confirmed it.
 */
public final class Owner {
  /** With this many batches in flight, commands gather until one commits or a batch is full. */
  private static final int PIPELINE = 3;

  private static final int MAX_IN_FLIGHT = 32;

  /** The most by which a command's stamp follows its arrival, gaps apart. */
  private static final long STAMP_SLACK_MILLIS = 20;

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

  private final Replica replica;
  private final Raft raft;
  private final Services services;
  private final long fencingToken;
  private final ConfirmedReads reads;
  private final CommandQueue waiting;
  private final Credits credits;
  private final BidReplies replies;
  private final ArchivedAnswers archivedAnswers;
  private final Runnable wake;
  private final Deque<Proposal> inFlight = new ArrayDeque<>();
  private final @Nullable AuctionMachine auction;
  private final @Nullable Closer closer;
  private final @Nullable Settler settler;
  private final @Nullable Finality finality;
  private final @Nullable Undecided undecided;
  private final @Nullable HousesOutOfRoom outOfRoom;
  private final @Nullable SlowNews slowNews;
  private final @Nullable HammerQueue hammers;
  private long lastStamp;
  private SaleTimes lastHeard = SaleTimes.all(0);
  private int batchesInFlight;

  /** Whether the entry that records this take-over has been applied. */
  private boolean established;

  /** The format in which a command that is queued now will be applied. */
  private int format = AuctionMachine.FORMAT;

  private long doubtedFence = Long.MAX_VALUE;
  private boolean deposed;

  public Owner(Replica replica, Raft raft, ShardState state, Services services) {
    this.replica = replica;
    this.raft = raft;
    this.services = services;
    fencingToken = raft.term();
    reads = new ConfirmedReads(services.readTurns());
    waiting = new CommandQueue(services.loop(), services.queueRoom());
    credits = new Credits(services.loop());
    wake = replica::wake;
    replies = new BidReplies(fencingToken);
    archivedAnswers =
        new ArchivedAnswers(
            services.loop(), state::index, () -> services.archived().apply(replica).index());
    auction = state.machine() instanceof AuctionMachine machine ? machine : null;
    if (auction != null) {
      finality = new Finality(this, auction, replica, services);
      undecided = new Undecided(auction, finality, waiting, replica.clock(), services.loop());
      outOfRoom = new HousesOutOfRoom(this, auction);
      slowNews = new SlowNews(finality, replica.clock());
      hammers = new HammerQueue(finality, waiting, services.loop());
      closer = new Closer(auction, finality, replica, services.loop());
      settler = new Settler(auction, replica, services);
      replica.watches().serve(auction, fencingToken, settler::created);
      enqueue(
          OwnerCommands.takeOver(
              replica.wasHandedOver(),
              Math.max(auction.format(), auction.isNewVouch(fencingToken) ? 3 : 0)),
          (status, _) -> established = status == Status.OK);
      if (auction.isNewVouch(fencingToken) || auction.awaitsBooks()) {
        enqueue(OwnerCommands.overruleFully(), (_, _) -> {});
      }
      format = auction.format();
      // No node that can link is older, so no client's command meets the rules before these.
      stepTo(Release.OLDEST_SERVED_FORMAT);
      upgrade();
      doubtedFence = auction.deliveryHolds().lastDoubt();
      doubtFence();
    } else {
      finality = null;
      undecided = null;
      outOfRoom = null;
      slowNews = null;
      hammers = null;
      closer = null;
      settler = null;
      established = true;
    }
  }

  public long fencingToken() {
    return fencingToken;
  }

  /** That of the last entry that it has logged. */
  long lastStamp() {
    return lastStamp;
  }

  ArchivedAnswers archivedAnswers() {
    return archivedAnswers;
  }

  Credits credits() {
    return credits;
  }

  /** Whatever is added in a turn, or before one, is sent at its end. */
  public BidReplies replies() {
    return replies;
  }

  public int format() {
    return format;
  }

  public boolean isEstablished() {
    return established;
  }

  public int shard() {
    return replica.shard();
  }

  /** Bookings have been applied, so a settlement may no longer have another to wait for. */
  void reconciled() {
    if (settler != null) {
      settler.reconciled();
    }
  }

  /** It comes before any sale is made, also in a shard that is new. See {@code FenceProbe}. */
  private void doubtFence() {
    long epoch = services.restoredByMark().getAsLong();
    if (epoch > doubtedFence && format >= SettlementCommands.FORMAT) {
      doubtedFence = epoch;
      enqueue(SettlementCommands.fenceDoubted(epoch), (_, _) -> {});
    }
  }

  /** Why settlements are not being booked, or "". */
  public String settlementTrouble() {
    return settler == null ? "" : settler.trouble();
  }

  /** Why a house's own receiver is not booking, or "". */
  public String accountsFailure(String house) {
    return settler == null ? "" : settler.trouble(house);
  }

  boolean knowsOfHandOvers(Reconcile given) {
    return settler != null && settler.knowsOfHandOvers(given);
  }

  Set<String> unshownHouses(BooksGiven recovery, Reconcile marks) {
    return Objects.requireNonNull(settler).unshownHouses(recovery, marks);
  }

  boolean awaitsWatermarks() {
    return (finality != null && finality.isUrgent()) || (hammers != null && hammers.isHolding());
  }

  public GatewayHeartbeat.Lease leaseOf(long lane) {
    return finality == null ? GatewayHeartbeat.Lease.UNSTATED : finality.leaseOf(lane);
  }

  boolean isBarred(long lane) {
    return finality != null && finality.isBarred(lane);
  }

  public boolean isNearAClose() {
    return finality != null && finality.isNearAClose();
  }

  public int guestLeases() {
    return finality == null ? 0 : finality.guestLeases();
  }

  public Collection<SickGateway> sickGateways() {
    return finality == null ? List.of() : finality.sickGateways();
  }

  public void setOutOfRoom(Set<String> houses) {
    if (outOfRoom != null) {
      outOfRoom.houses = houses;
    }
  }

  /** Whether it has more commands than it can log. */
  public boolean isFull() {
    return waiting.isFull() || services.keyspaces().isBehind();
  }

  public void submit(ByteString command, Completion answer) {
    submit(command, Long.MAX_VALUE, CommandQueue.Sender.UNKNOWN, answer);
  }

  /**
   * Logs a client's command, unless too many are waiting.
   *
   * @param readAt when a gateway read it, on the loop's clock
   */
  void submit(ByteString command, long readAt, CommandQueue.Sender sender, Completion answer) {
    if (deposed || services.keyspaces().isBehind()) {
      answer.fail(deposed ? Status.NOT_OWNER : Status.OVERLOADED);
    } else if (format < AuctionMachine.FORMAT && Formats.neededBy(command) > format) {
      answer.give(Status.OK, Formats.TOO_NEW);
    } else if (outOfRoom != null && established && outOfRoom.refuse(command)) {
      answer.give(Status.OK, DiskShares.REFUSAL);
      replica.wake();
    } else if (hammers != null && readAt == Long.MAX_VALUE && hammers.offer(command, answer)) {
      replica.wake();
    } else if (!isLogSlow() || !answerAsARead(command, answer)) {
      long now = services.loop().millis();
      if (undecided != null && readAt > now && readAt != Long.MAX_VALUE) {
        undecided.datedAhead(new CommandQueue.Waiting(command, answer, now, readAt, sender));
      }
      waiting.offer(command, readAt, sender, answer);
      if (!waiting.mayGather() || !services.groupCommit().willWake(wake)) {
        replica.wake();
      }
    }
  }

  /**
   * Takes a retry whose answer is known, and returns whether it did. Its gateway might give up
   * before another entry commits, but a read waits for no disk.
   */
  private boolean answerAsARead(ByteString command, Completion answer) {
    ByteString known = knownAnswer(command);
    if (known != null) {
      Completion answerAndSend =
          (status, result) -> {
            answer.give(status, result);
            replica.wake();
          };
      read(ConfirmedReads.Reader.RETRIES, known.size(), () -> known, answerAndSend);
    }
    return known != null;
  }

  private boolean isLogSlow() {
    Proposal oldest = inFlight.peek();
    return oldest != null && services.loop().millis() - oldest.at() >= SlowNews.SLOW_COMMIT_MILLIS;
  }

  /** Logs one of the owner's own commands, which are few, whatever else is waiting. */
  public void enqueue(ByteString command, Completion answer) {
    if (deposed) {
      answer.fail(Status.NOT_OWNER);
      return;
    }
    waiting.addOwn(command, answer);
    replica.wake();
  }

  /** Looks at the state once a quorum has confirmed that nothing newer can exist. */
  public void read(Supplier<ByteString> look, Completion answer) {
    read(ConfirmedReads.Reader.NODE, 0, look, answer);
  }

  void read(
      ConfirmedReads.Reader reader,
      int requestBytes,
      Supplier<ByteString> look,
      Completion answer) {
    if (deposed) {
      answer.fail(Status.NOT_OWNER);
    } else {
      reads.add(reader, requestBytes, look, answer);
      replica.wake();
    }
  }

  /** Hands the core everything that has built up since the last turn. */
  public void propose() {
    if (raft.term() != fencingToken || raft.role() != RaftRole.LEADER) {
      return;
    }
    archivedAnswers.release();
    boolean tickWanted = false;
    upgrade();
    doubtFence();
    if (undecided != null && hammers != null && finality != null) {
      undecided.expire();
      if (established) {
        finality.drive(hammers.wanted(), hammers.isHolding());
      }
      hammers.drive();
    }
    if (established) {
      if (closer != null && settler != null) {
        tickWanted = closer.drive(this, lastStamp, lastHeard);
        if (!closer.takesPrecedence()) {
          settler.drive(this);
        }
      }
      tickWanted |= undecided != null && undecided.wantsEntry(lastHeard);
      reads.ask(raft);
    }
    if (!raft.canPropose()) {
      waiting.hold();
    }
    while (raft.canPropose() && hasRoom() && (tickWanted || isDue())) {
      proposeBatch();
      tickWanted = false;
    }
    waiting.turnEnded();
    credits.review();
  }

  /**
   * Moves the shard to the newest rules, once the cluster has agreed on them. A member that is away
   * does not hold that up, since {@code FormatGate} shuts it out if it returns on an old release.
   */
  private void upgrade() {
    int agreed = Math.min(services.agreedFormat().getAsInt(), services.settings().format());
    if (agreed <= format) {
      return;
    }
    Membership members = raft.membership();
    if (Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
        .map(services.peers()::lastPeerHeartbeat)
        .allMatch(heartbeat -> heartbeat == null || heartbeat.getFormat() >= agreed)) {
      stepTo(agreed);
    }
  }

  private void stepTo(int next) {
    if (next > format) {
      format = next;
      enqueue(OwnerCommands.upgrade(next), (_, _) -> {});
    }
  }

  private boolean isDue() {
    return !waiting.isEmpty() && (!waiting.mayGather() || services.groupCommit().admits(wake));
  }

  private boolean hasRoom() {
    if (services.inFlightLimit().isSpent()) {
      return inFlight.isEmpty();
    }
    return batchesInFlight < (waiting.hasFullBatch() ? MAX_IN_FLIGHT : PIPELINE);
  }

  /**
   * Logs a batch. One that had to wait becomes several entries, each stamped with when its commands
   * arrived, so that the wait makes no bid late. So does one that could be too much {@link Work}.
   */
  private void proposeBatch() {
    long now = replica.clock().now();
    long toShardTime = now - services.loop().millis();
    // A wait as long as a gap must show in the stamps, so that its time is given back.
    boolean gap = now - lastStamp >= AuctionMachine.GAP_MILLIS;
    List<CommandQueue.Waiting> batch = waiting.takeBatch();
    services.inFlightLimit().take(batch.size());
    batchesInFlight++;
    int next = 0;
    do {
      long arrived = gap || batch.isEmpty() ? now : batch.get(next).since() + toShardTime;
      lastStamp = Math.clamp(arrived + STAMP_SLACK_MILLIS, lastStamp, now);
      lastHeard = finality == null ? SaleTimes.all(lastStamp) : finality.through(lastStamp);
      Batch.Builder entry =
          Batch.newBuilder().setStamp(lastStamp).setWatermarkLagMs(lastStamp - lastHeard.shared());
      lastHeard.behind().forEach((sale, heard) -> entry.putSaleLagsMs(sale, lastStamp - heard));
      int first = next;
      List<@Nullable ByteString> known = new ArrayList<>(batch.size() - first);
      Work work = auction == null ? null : auction.newWork();
      while (next < batch.size()
          && (work == null || !work.isFull())
          && Math.min(batch.get(next).since() + toShardTime, now) <= lastStamp) {
        CommandQueue.Waiting command = batch.get(next++);
        known.add(work == null ? null : knownAnswer(command, work));
        if (known.getLast() == null) {
          entry.addCommands(command.command());
          entry.addWaitedMs(
              Math.clamp(lastStamp - toShardTime - command.readAt(), 0, Integer.MAX_VALUE));
        }
      }
      if (auction != null && !inFlight.isEmpty()) {
        entry.setUncommittedMs(auction.uncommittedMillis(lastStamp));
      }
      long index = raft.propose(entry.build().toByteString());
      boolean last = next == batch.size();
      inFlight.add(new Proposal(index, batch.subList(first, next), known, last, now - toShardTime));
    } while (next < batch.size());
  }

  /**
   * The answer to a bid whose key has been applied, or null. It is given only once a quorum has
   * confirmed the owner, by a commit or as for a read, since an owner that a recovery has replaced
   * may hold answers that were given up.
   */
  private @Nullable ByteString knownAnswer(ByteString command) {
    return established && auction != null ? auction.knownAnswer(command) : null;
  }

  /** The owner's own commands bound their work themselves, and some must share an entry. */
  private @Nullable ByteString knownAnswer(CommandQueue.Waiting waiting, Work work) {
    if (auction == null || waiting.sender().equals(CommandQueue.Sender.OWNER)) {
      return null;
    }
    ByteString known = auction.knownAnswer(waiting.command(), work);
    return established ? known : null;
  }

  /** Answers an entry's commands, if this owner logged it. */
  public void applied(Entry entry, List<ByteString> logged) {
    Proposal oldest = inFlight.peek();
    if (oldest == null || oldest.index() != entry.getIndex() || entry.getTerm() != fencingToken) {
      return;
    }
    inFlight.remove();
    Iterator<ByteString> fresh = logged.iterator();
    List<ByteString> results = new ArrayList<>(oldest.known().size());
    oldest.known().forEach(known -> results.add(known == null ? fresh.next() : known));
    if (oldest.endsBatch()) {
      batchesInFlight--;
    }
    services.inFlightLimit().giveBack(oldest.commands().size());
    if (undecided != null && slowNews != null) {
      slowNews.applied(oldest.commands(), results, oldest.at(), services.loop().millis());
      undecided.release();
    }
    for (int i = 0; i < results.size(); i++) {
      CommandQueue.Waiting command = oldest.commands().get(i);
      if (undecided != null && AuctionMachine.isUndecided(results.get(i))) {
        undecided.add(command, results.get(i));
      } else if (undecided != null && Strikes.WAIT.equals(results.get(i))) {
        undecided.addBehindStrike(command);
      } else {
        if (undecided != null) {
          undecided.sentBack(command, results.get(i));
        }
        command.answer().give(Status.OK, results.get(i));
      }
    }
    replica.wake();
  }

  public void confirmed(long round) {
    reads.confirmed(round);
  }

  /** Tells everyone still waiting whether their command may yet commit. */
  public void depose() {
    deposed = true;
    inFlight.forEach(entry -> entry.commands().forEach(each -> each.answer().fail(Status.UNKNOWN)));
    if (undecided != null && hammers != null) {
      undecided.abandon();
      hammers.abandon();
    }
    waiting.abandon();
    archivedAnswers.abandon();
    replies.send();
    reads.abandon();
    inFlight.forEach(entry -> services.inFlightLimit().giveBack(entry.commands().size()));
  }
}
