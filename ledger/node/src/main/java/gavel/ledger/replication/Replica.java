package gavel.ledger.replication;

import gavel.consensus.Raft;
import gavel.consensus.RaftRole;
import gavel.consensus.RaftSettings;
import gavel.consensus.Ready;
import gavel.ledger.clocks.ShardClock;
import gavel.ledger.clocks.Ticker;
import gavel.ledger.disk.DamagedDiskException;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.disk.Recovered;
import gavel.ledger.health.DiskHealth;
import gavel.ledger.proposing.Proposer;
import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Results;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Save;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Replication;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard on one node: does the saving, sending and applying that its Raft core asks for. */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  static final int HEARTBEAT_TICKS = 2;
  private static final int MAX_APPEND_BYTES = 256 << 10;
  private static final int MAX_INFLIGHT = 64;

  /** A backlog is applied this much at a time, with heartbeats answered in between. */
  private static final int APPLY_BYTES = 48 << 10;

  /** A follower applies once a tick, or as soon as this much is waiting. */
  private static final int GATHER_BYTES = 8 << 10;

  /** An owner serves every client's link between turns, so its turn must grow with them. */
  private static final int APPLY_BYTES_A_LINK = 512;

  /** Not a time, which on a starved node would pass before its first turn. */
  private static final long SURVEY_TICKS = 2 * Deadlines.ELECTING / Ticker.TICK_MILLIS;

  /** The owner's reads up to this round may be answered once this index has been applied. */
  private record Confirmed(long round, long index) {}

  private final int shard;
  private final ReplicaServices services;
  private final Consumer<Replica> scheduler;
  private final Raft raft;
  private final ShardClock clock;
  private final Application application;
  private final SnapshotReceiver receiver;
  private final Progress progress;
  private final StartDoubt startDoubt;
  private final Candidacy candidacy;
  private final OtherHistories otherHistories;

  /** Keyspaces that stay until a save that names their successor is synced. */
  private final List<Keyspace> replaced = new ArrayList<>();

  private final Queue<Confirmed> confirmed = new ArrayDeque<>();

  private ShardState state;
  private @Nullable Owner owner;
  private int unsavedStates;
  private long appliedTerm;
  private long commandTerm;
  private long commands;
  private long ticks;
  private long fence;

  private boolean wasProven;
  private boolean hasBeenProven;
  private boolean crammed;
  private boolean caughtUpInTick;
  private boolean abandoned;
  private boolean withholdsAnswers;

  Replica(
      int shard,
      Recovered.Shard saved,
      Application application,
      ReplicaServices services,
      Consumer<Replica> scheduler) {
    this.shard = shard;
    this.services = services;
    this.scheduler = scheduler;
    clock = new ShardClock(services.loop());
    this.application = application;
    state = open(services.keyspaces().open(saved.keyspace()));
    if (state.index() < saved.state().baseIndex() || state.index() > saved.state().lastIndex()) {
      throw new DamagedDiskException(
          "shard %d has applied entry %d, but its log runs from %d to %d"
              .formatted(
                  shard, state.index(), saved.state().baseIndex(), saved.state().lastIndex()));
    }
    var settings =
        new RaftSettings(
            services.name(),
            services.random().nextLong() | 1,
            services.electionMillis() / Ticker.TICK_MILLIS,
            HEARTBEAT_TICKS,
            MAX_APPEND_BYTES,
            MAX_INFLIGHT);
    raft = new Raft(settings, saved.state(), state.index(), services.random());
    wasProven = raft.proven();
    hasBeenProven = wasProven;
    receiver = new SnapshotReceiver(shard, services);
    progress = new Progress(this, raft, services.loop().millis(), services.peers()::format);
    startDoubt = new StartDoubt(shard, services.name(), raft, services.peers());
    candidacy = new Candidacy(raft, services);
    otherHistories = new OtherHistories(shard, raft);
  }

  private ShardState open(Keyspace keyspace) {
    return new ShardState(shard, keyspace, application.open(keyspace));
  }

  /** At any time since this process started. Its disk is then no old copy. */
  public boolean hasBeenProven() {
    return hasBeenProven;
  }

  /** Asks for a turn. */
  public void wake() {
    scheduler.accept(this);
  }

  /** Calls the core, and asks for the turn that must follow. */
  public void drive(Consumer<Raft> call) {
    call.accept(raft);
    forgetIfRemoved();
    wake();
  }

  /** A replica that applies more slowly than the log grows lets appends go, to be sent again. */
  public void receive(String from, RaftMessage message) {
    if (Math.max(raft.term(), message.getTerm()) < fence || otherHistories.include(from, message)) {
      return;
    }
    if (!(crammed && raft.hasUnapplied() && message.hasAppend())) {
      long before = raft.lastIndex();
      drive(core -> core.step(from, message));
      if (message.hasAppend() && raft.lastIndex() > before) {
        // The leader's log reaches this one after all.
        receiver.abandon();
        services.proposers().groupCommit().peerProposed(from);
      }
    }
    receiver.heard(from, message.getIncarnation(), !raft.isSurveying(), this::install);
  }

  /**
   * Has the present owner answer no more commands. They stay in flight, so its end tells their
   * senders that the outcome is unknown.
   */
  public void withholdAnswers() {
    withholdsAnswers = owner != null;
  }

  /**
   * Makes the replica unproven, and deaf until it hears of this token. Otherwise its fellows, which
   * a vouch gave up too, would readmit it and take turns to serve.
   */
  public void shutOutBelow(long token) {
    fence = token;
    drive(Raft::distrust);
  }

  /** Says whether the node holds as many entries as it can that have yet to be applied. */
  void setCrammed(boolean crammed) {
    this.crammed = crammed;
  }

  /** Says whether the directory has given the shard up, so that it needs no leader. */
  public void setAbandoned(boolean abandoned) {
    this.abandoned = abandoned;
  }

  void tick(DiskHealth disk, int electionTicks) {
    ticks++;
    caughtUpInTick = false;
    startDoubt.review();
    if (abandoned && raft.leader() == null) {
      wake();
      return;
    }
    Distance quorum = services.distances().toQuorum(raft.membership().getVotersList());
    if (owner != null) {
      owner.proposer().setDistanceToQuorum(quorum);
    }
    candidacy.tick(disk, electionTicks, quorum);
    receiver.tick(!raft.isSurveying());
    raft.tick();
    progress.tick(services.loop().millis(), disk.isStalled());
    if (!raft.isQuiet()) {
      drive(_ -> {});
    }
  }

  public void adjustClock(OptionalLong majority) {
    List<String> voters = new ArrayList<>(raft.membership().getVotersList());
    // Any quorum that can elect an owner must be able to tell it the time.
    voters.remove(raft.membership().getJoining());
    clock.adjust(services.wallClocks().offsets(voters), voters.size(), majority);
  }

  /** Whether the last owner handed straight over. A leader that never served may lie between. */
  public boolean wasHandedOver() {
    return raft.ledByTransfer() && commandTerm == raft.term() - 1;
  }

  /**
   * The first half of a turn. A leader that will serve applies its share even with no room left.
   */
  Ready saveAndSend(long roomBytes, boolean electing) {
    if (owner != null && owner.proposer().leads()) {
      owner.propose();
    }
    boolean serves = owner != null || (raft.canPropose() && raft.hasCommittedInTerm());
    // While the database is behind, or an election needs short turns, applying waits for a tick.
    boolean mayApply =
        !services.keyspaces().isBehind()
            && (serves || !(electing || isFirstSurveying()))
            && !isGathering();
    int links = owner == null ? 0 : services.clientLinks().getAsInt();
    int share =
        serves ? APPLY_BYTES + links * APPLY_BYTES_A_LINK : Math.clamp(roomBytes, 0, APPLY_BYTES);
    Ready ready = raft.poll(mayApply ? share : 0);
    if (mayApply && raft.hasUnapplied()) {
      wake();
    } else if (!ready.committed().isEmpty()) {
      caughtUpInTick = true;
    }
    if (ready.save() != null) {
      List<Keyspace> unused = List.copyOf(replaced);
      replaced.clear();
      services
          .walWriter()
          .add(
              describe(ready.save()),
              () -> {
                unused.forEach(services.keyspaces()::discard);
                unsavedStates -= unused.size();
                drive(core -> core.saved(ready.saveId()));
              });
    }
    for (Ready.Outgoing outgoing : ready.messages()) {
      if (FormatGate.canRead(services.peers().format(outgoing.to()), state, outgoing.message())) {
        var replication = Replication.newBuilder().setShard(shard).setRaft(outgoing.message());
        services
            .peers()
            .send(outgoing.to(), Message.newBuilder().setReplication(replication).build());
      }
    }
    return ready;
  }

  /**
   * Links and a survey take a dozen turns, which applying would lengthen. If they are not over
   * soon, a fellow is late, and the wait is better spent.
   */
  private boolean isFirstSurveying() {
    return !hasBeenProven && raft.leader() == null && ticks < SURVEY_TICKS;
  }

  /** Nobody waits for a follower to apply, and many small entries cost less in one go. */
  private boolean isGathering() {
    return caughtUpInTick
        && raft.role() == RaftRole.FOLLOWER
        && raft.unappliedBytes(raft.commitIndex(), GATHER_BYTES) < GATHER_BYTES;
  }

  /**
   * The second half of a turn. An entry's size says little of its work, so it stops early if the
   * turn is over or the database has fallen behind. An owner applies one entry even in a late turn.
   */
  void applyAndAnswer(Ready ready, BooleanSupplier turnIsOver) {
    if (!ready.reads().isEmpty() && owner != null) {
      confirmed.add(new Confirmed(ready.reads().getLast(), raft.appliedIndex()));
    }
    boolean owed = owner != null;
    for (Entry entry : ready.committed()) {
      if (services.keyspaces().isBehind() || (!owed && turnIsOver.getAsBoolean())) {
        raft.giveBack(state.index());
        caughtUpInTick = false;
        wake();
        break;
      }
      owed = false;
      services.expectEntry().accept(entry.getCommand().size());
      long start = services.loop().nanos();
      Results results = state.apply(entry);
      services
          .proposers()
          .inFlightLimit()
          .measured(results.size(), services.loop().nanos() - start);
      appliedTerm = entry.getTerm();
      if (entry.hasCommand()) {
        commandTerm = appliedTerm;
      }
      commands += results.size();
      services.keyspaces().applied(results.size());
      if (owner != null && !withholdsAnswers) {
        answer(owner, entry, results);
      }
    }
    followRole();
    if (owner != null) {
      owner.flushAnswers();
      while (!confirmed.isEmpty() && confirmed.element().index() <= state.index()) {
        owner.proposer().confirmed(confirmed.remove().round());
      }
    }
    for (String peer : ready.snapshotsWanted()) {
      RaftMessage install = raft.snapshotMessage();
      if (FormatGate.canRead(services.peers().format(peer), state, install)) {
        services.snapshots().start(shard, peer, state, install, isRepair(peer));
      }
    }
  }

  private void answer(Owner owner, Entry entry, Results results) {
    Proposer.Committed own = owner.proposer().applied(entry, results);
    if (own != null) {
      owner.answer(own);
      wake();
    }
  }

  /** Whether a peer's snapshot makes up for a voter that does not count, which may be itself. */
  private boolean isRepair(String peer) {
    return raft.role() != RaftRole.LEADER
        || raft.peers().stream()
            .anyMatch(p -> p.voter() && (p.name().equals(peer) || !p.proven() || !p.active()));
  }

  /**
   * A leader becomes the owner once it has applied all earlier terms, knows the time, and has no
   * doubt of its start.
   */
  private void followRole() {
    boolean leads = raft.role() == RaftRole.LEADER;
    if (owner != null && !owner.proposer().leads()) {
      resign();
    }
    if (owner == null && leads && appliedTerm == raft.term()) {
      adjustClock(services.wallClocks().majority());
      startDoubt.review();
      if (clock.isSet() && !startDoubt.isOpen()) {
        clock.continueFrom(state.stamp());
        owner =
            application.own(
                this, new Proposer(shard, raft, clock, this::wake, services.proposers()));
        LOG.atInfo().addKeyValue("shard", shard).addKeyValue("token", raft.term()).log("owning");
        services.announceOwners().run();
        wake();
      }
    }
    if (raft.proven() != wasProven) {
      wasProven = raft.proven();
      hasBeenProven |= wasProven;
      // A survey has asked every member, but a leader that readmits it may be in doubt too.
      if (wasProven && (raft.leader() == null || leads)) {
        startDoubt.end();
      }
      LOG.atInfo().addKeyValue("shard", shard).log(wasProven ? "proven" : "unproven");
    }
  }

  private void resign() {
    Owner deposed = owner;
    if (deposed != null) {
      owner = null;
      withholdsAnswers = false;
      confirmed.clear();
      LOG.atInfo()
          .addKeyValue("shard", shard)
          .addKeyValue("token", deposed.fencingToken())
          .log("no longer owning");
      deposed.depose();
    }
  }

  private void install(String from, RaftMessage snapshot, Keyspace data) {
    if (!otherHistories.include(from, snapshot) && raft.install(from, snapshot)) {
      switchTo(data);
      LOG.atInfo()
          .addKeyValue("shard", shard)
          .addKeyValue("index", state.index())
          .addKeyValue("from", from)
          .log("installed a snapshot");
    } else {
      services.keyspaces().discard(data);
    }
    drive(_ -> {});
  }

  /** Takes over a durable keyspace that holds the state at a committed position. */
  public void installArchived(Position position, Keyspace data) {
    var snapshot = RaftMessage.newBuilder().setTerm(position.getTerm()).setSnapshot(position);
    install("the archive", snapshot.build(), data);
  }

  private void forgetIfRemoved() {
    if (raft.removed() && state.index() > 0) {
      switchTo(services.keyspaces().open(services.keyspaces().newId()));
      LOG.atInfo().addKeyValue("shard", shard).log("removed");
    }
  }

  private void switchTo(Keyspace keyspace) {
    resign();
    replaced.add(state.keyspace());
    unsavedStates++;
    state = open(keyspace);
    if (state.index() != raft.appliedIndex()) {
      throw new IllegalStateException(
          "state at " + state.index() + " stands in for entry " + raft.appliedIndex());
    }
  }

  /** Otherwise a crash would bring back an earlier state, which may refer to other packs. */
  public boolean isStateSaved() {
    return unsavedStates == 0;
  }

  ShardSave checkpoint() {
    return describe(raft.checkpoint(state.index()));
  }

  private ShardSave describe(Save save) {
    return ShardSave.newBuilder()
        .setShard(shard)
        .setKeyspace(state.keyspace().id())
        .setSave(save)
        .build();
  }

  public int shard() {
    return shard;
  }

  /** For questions and coalesced heartbeats only; anything else goes through {@link #drive}. */
  public Raft raft() {
    return raft;
  }

  long logBytes() {
    return raft.logBytes();
  }

  public ShardState state() {
    return state;
  }

  /**
   * The time to tell other systems. The shard's own may stay ahead of every clock for hours, so it
   * only breaks a tie.
   */
  public long wallTime() {
    return services.wallClocks().median(raft().membership().getVotersList(), clock().now());
  }

  public ShardClock clock() {
    return clock;
  }

  public Application application() {
    return application;
  }

  Candidacy candidacy() {
    return candidacy;
  }

  public StartDoubt startDoubt() {
    return startDoubt;
  }

  public Progress progress() {
    return progress;
  }

  public SnapshotReceiver receiver() {
    return receiver;
  }

  public @Nullable Owner owner() {
    return owner;
  }

  /** The commands applied since the node started. */
  public long commands() {
    return commands;
  }
}
