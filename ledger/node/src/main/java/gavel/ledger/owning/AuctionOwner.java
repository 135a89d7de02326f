package gavel.ledger.owning;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.Formats;
import gavel.auction.OwnerCommands;
import gavel.auction.settlement.SettlementCommands;
import gavel.auction.state.RetiredSale;
import gavel.auction.state.SaleTimes;
import gavel.auction.state.Wait;
import gavel.auction.state.Work;
import gavel.ledger.closing.Closer;
import gavel.ledger.closing.Finality;
import gavel.ledger.closing.HammerQueue;
import gavel.ledger.closing.OverdueClose;
import gavel.ledger.closing.SlowNews;
import gavel.ledger.closing.Undecided;
import gavel.ledger.proposing.CommandQueue;
import gavel.ledger.proposing.Completion;
import gavel.ledger.proposing.ConfirmedReads;
import gavel.ledger.proposing.Credits;
import gavel.ledger.proposing.EntryFilter;
import gavel.ledger.proposing.Proposer;
import gavel.ledger.publishing.Watches;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.ledger.settlement.Settler;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.disk.Batch;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Reply.Status;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The owner of a shard of sales. It takes clients' commands, holds back those that must wait for an
 * end to become final, and drives closes and settlements.
 */
public final class AuctionOwner implements Owner {
  private final Replica replica;
  private final Proposer proposer;
  private final AuctionMachine auction;
  private final Watches watches;
  private final Services services;
  private final Credits credits;
  private final BidReplies replies;
  private final ArchivedAnswers archivedAnswers;
  private final Finality finality;
  private final Undecided undecided;
  private final HousesOutOfRoom outOfRoom;
  private final RevivalBudget revivalBudget;
  private final Revivals revivals;
  private final SlowNews slowNews;
  private final HammerQueue hammers;
  private final Closer closer;
  private final OverdueClose overdueClose;
  private final Settler settler;
  private final FormatSteps formats;

  /** How far the last entry that it logged makes ends final. */
  private SaleTimes lastHeard = SaleTimes.all(0);

  /** Whether the entry that records this take-over has been applied. */
  private boolean established;

  private long doubtedFence;

  AuctionOwner(
      Replica replica,
      Proposer proposer,
      AuctionMachine auction,
      Watches watches,
      Services services,
      Runnable closedLate) {
    this.replica = replica;
    this.proposer = proposer;
    this.auction = auction;
    this.watches = watches;
    this.services = services;
    var loop = services.loop();
    long token = proposer.fencingToken();
    credits = new Credits(loop);
    replies = new BidReplies(token);
    archivedAnswers =
        new ArchivedAnswers(
            loop, replica.state()::index, () -> services.archived().apply(replica).index());
    finality = new Finality(proposer, auction, replica.clock(), loop, services.publisher());
    undecided = new Undecided(auction, finality, proposer.queue(), replica.clock(), loop);
    outOfRoom = new HousesOutOfRoom(proposer, auction);
    revivalBudget = new RevivalBudget(replica, auction, services);
    revivals = new Revivals(proposer, auction.past(), revivalBudget, loop);
    slowNews = new SlowNews(finality, proposer, replica.clock());
    hammers = new HammerQueue(finality, proposer.queue(), loop);
    closer = new Closer(proposer, auction, finality, replica.clock(), loop, closedLate);
    overdueClose = new OverdueClose(proposer.shard(), auction, finality, replica.clock(), loop);
    settler = new Settler(auction, replica, services);
    watches.serve(auction, token, settler::created);
    proposer.enqueue(
        OwnerCommands.takeOver(
            replica.wasHandedOver(), Math.max(auction.format(), auction.isNewVouch(token) ? 3 : 0)),
        (status, _) -> established = status == Status.OK);
    if (auction.isNewVouch(token) || auction.awaitsBooks()) {
      proposer.enqueue(OwnerCommands.overruleFully(), (_, _) -> {});
    }
    formats = new FormatSteps(auction.format(), proposer, replica.raft(), services);
    formats.upgrade();
    doubtedFence = auction.deliveryHolds().lastDoubt();
    doubtFence();
  }

  /** The replica's owner, if there is one and it is a shard of sales. */
  public static @Nullable AuctionOwner of(@Nullable Replica replica) {
    return replica != null && replica.owner() instanceof AuctionOwner owner ? owner : null;
  }

  @Override
  public Proposer proposer() {
    return proposer;
  }

  @Override
  public boolean isEstablished() {
    return established;
  }

  public AuctionMachine auction() {
    return auction;
  }

  public Watches watches() {
    return watches;
  }

  public Revivals revivals() {
    return revivals;
  }

  RevivalBudget revivalBudget() {
    return revivalBudget;
  }

  public Settler settler() {
    return settler;
  }

  public ArchivedAnswers archivedAnswers() {
    return archivedAnswers;
  }

  public Credits credits() {
    return credits;
  }

  /** Whatever is added in a turn, or before one, is sent at its end. */
  public BidReplies replies() {
    return replies;
  }

  /** The format in which a command that is queued now will be applied. */
  public int format() {
    return formats.format();
  }

  public boolean awaitsWatermarks() {
    return finality.isUrgent() || hammers.isHolding();
  }

  public GatewayHeartbeat.Lease leaseOf(long lane) {
    return finality.leaseOf(lane);
  }

  public boolean isBarred(long lane) {
    return finality.isBarred(lane);
  }

  void setOutOfRoom(Set<String> houses) {
    outOfRoom.houses = houses;
  }

  void describe(ReplicaStatus.Builder status) {
    status
        .setOpenLots(auction.openLots())
        .setUnsettledLots(auction.unsettledLots())
        .setSettlementTrouble(settler.trouble())
        .setClosing(finality.isNearAClose())
        .setCloseOverdueMs(Math.max(0, replica.clock().now() - auction.nextDeadline()))
        .setOverdueClose(overdueClose.diagnosis(established))
        .setClockTrouble(replica.clock().trouble())
        .setGuestLeases(finality.guestLeases())
        .addAllSickGateways(finality.sickGateways())
        .addAllDisputes(auction.deliveryHolds().disputes())
        .setStarting(auction.isNewVouch(replica.raft().term()));
  }

  /**
   * Logs a client's command, unless too many are waiting.
   *
   * @param readAt when a gateway read it, on the loop's clock
   */
  public void submit(
      ByteString command, long readAt, CommandQueue.Sender sender, Completion answer) {
    if (proposer.refuses(answer)) {
      return;
    }
    if (format() < AuctionMachine.FORMAT && Formats.neededBy(command) > format()) {
      answer.give(Status.OK, Formats.TOO_NEW);
    } else if (established && outOfRoom.refuse(command)) {
      answer.give(Status.OK, DiskShares.REFUSAL);
      proposer.wake();
    } else if (readAt == Long.MAX_VALUE && hammers.offer(command, answer)) {
      proposer.wake();
    } else if (!proposer.hasAwaitedCommitFor(SlowNews.SLOW_COMMIT_MILLIS)
        || !answerAsARead(command, answer)) {
      long now = services.loop().millis();
      if (readAt > now && readAt != Long.MAX_VALUE) {
        undecided.datedAhead(new CommandQueue.Waiting(command, answer, now, readAt, sender));
      }
      proposer.offer(command, readAt, sender, finality.queued(command, answer));
    }
  }

  /**
   * Takes a retry whose answer is known, and returns whether it did. Its gateway might give up
   * before another entry commits, but a read waits for no disk.
   */
  private boolean answerAsARead(ByteString command, Completion answer) {
    ByteString known = established ? auction.knownAnswer(command) : null;
    if (known != null) {
      Completion answerAndSend =
          (status, result) -> {
            answer.give(status, result);
            proposer.wake();
          };
      proposer.read(ConfirmedReads.Reader.RETRIES, known.size(), () -> known, answerAndSend);
    }
    return known != null;
  }

  @Override
  public void propose() {
    archivedAnswers.release();
    formats.upgrade();
    doubtFence();
    undecided.expire();
    if (established) {
      finality.drive(hammers.wanted(), hammers.sales());
    }
    hammers.drive();
    boolean tickWanted = false;
    if (established) {
      tickWanted = closer.drive(lastHeard);
      if (!closer.takesPrecedence()) {
        settler.drive(this);
      }
      tickWanted |= undecided.wantsEntry(lastHeard);
      proposer.askToConfirmReads();
    }
    SaleTimes heardBefore = lastHeard;
    proposer.propose(tickWanted, this::beginEntry);
    if (tickWanted && !lastHeard.equals(heardBefore)) {
      // A close may now follow.
      proposer.wake();
    }
    credits.review();
    overdueClose.review(established);
  }

  /** It comes before any sale is made, also in a shard that is new. See {@code FenceProbe}. */
  private void doubtFence() {
    long epoch = services.restoredByMark().getAsLong();
    if (epoch > doubtedFence && format() >= SettlementCommands.FORMAT) {
      doubtedFence = epoch;
      proposer.enqueue(SettlementCommands.fenceDoubted(epoch), (_, _) -> {});
    }
  }

  private EntryFilter beginEntry(Batch.Builder entry, boolean followsOthers) {
    long stamp = entry.getStamp();
    lastHeard = finality.through(stamp);
    entry.setWatermarkLagMs(stamp - lastHeard.shared());
    lastHeard.behind().forEach((sale, heard) -> entry.putSaleLagsMs(sale, stamp - heard));
    if (followsOthers) {
      entry.setUncommittedMs(auction.uncommittedMillis(stamp));
    }
    return new BoundedEntry();
  }

  /**
   * Bounds an entry's {@link Work}, and leaves out bids whose keys have been applied. Their answers
   * still wait for a quorum to confirm the owner, by the commit or as for a read, since an owner
   * that a recovery has replaced may hold answers that were given up.
   */
  private final class BoundedEntry implements EntryFilter {
    private final Work work = auction.newWork();

    @Override
    public boolean isFull() {
      return work.isFull();
    }

    @Override
    public @Nullable ByteString knownAnswer(CommandQueue.Waiting waiting) {
      // The owner's own commands bound their work themselves, and some must share an entry.
      if (waiting.sender().equals(CommandQueue.Sender.OWNER)) {
        return null;
      }
      ByteString known = auction.knownAnswer(waiting.command(), work);
      return established ? known : null;
    }
  }

  @Override
  public void answer(Proposer.Committed entry) {
    slowNews.applied(
        entry.commands(), entry.results(), entry.proposedAt(), services.loop().millis());
    undecided.release();
    for (int i = 0; i < entry.results().size(); i++) {
      CommandQueue.Waiting command = entry.commands().get(i);
      if (entry.results().deferralOf(i) instanceof Wait wait) {
        undecided.add(command, wait);
      } else if (entry.results().deferralOf(i) instanceof RetiredSale retired) {
        revivals.hold(command, retired);
      } else {
        command.answer().give(Status.OK, entry.results().get(i));
      }
    }
  }

  @Override
  public void flushAnswers() {
    replies.send();
  }

  @Override
  public void depose() {
    watches.clear();
    proposer.depose();
    undecided.abandon();
    revivals.abandon();
    hammers.abandon();
    archivedAnswers.abandon();
    replies.send();
  }
}
