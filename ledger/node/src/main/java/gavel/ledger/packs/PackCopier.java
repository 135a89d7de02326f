package gavel.ledger.packs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.peers.Peers;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ReplicaServices;
import gavel.ledger.replication.Replicas;
import gavel.ledger.replication.ShardState;
import gavel.ports.Loop;
import gavel.ports.PackIds;
import gavel.protocol.raft.Membership;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.PacksGiven;
import gavel.protocol.wire.PacksWanted;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node's replicas the packs that their snapshots left out, one shard at a time and only
 * while no snapshot is arriving. It asks fellow members, and then the archive. A pack that a read
 * is waiting for is asked for at once.
 */
public final class PackCopier {
  private static final Logger LOG = LoggerFactory.getLogger(PackCopier.class);
  private static final long PAUSE_MILLIS = 50;
  private static final long STEP_MILLIS = 1;
  private static final long ANSWER_MILLIS = 3000;

  /** Between two searches for packs that nobody has given. */
  private static final long RETRY_MILLIS = 2000;

  /** A busy node rests this many times as long as it has copied. */
  private static final int BUSY_REST = 4;

  /** So many answers are taken before the database must have them. */
  private static final int ANSWERS_A_WRITE = 4;

  /** A member with the wrong store doubts again at every pass. */
  private static final int CHECKS_A_DOUBT = 16;

  /** Where packs are found that no member gives. */
  public interface Reserve {
    /** Has these fetched for the requests that wait for them. */
    void fetch(Replica replica, List<ByteString> ids);

    /** Settles what it can of these by their ids, and then says whether it was answered. */
    void supply(Replica replica, List<ByteString> ids, Consumer<Boolean> answered);

    /** Reads these cold packs, so that the replica finds out if it lacks them. */
    void check(Replica replica, List<ByteString> ids, Consumer<@Nullable IOException> done);

    /** Gives the replica some of those that it must search for. */
    void copySome(Replica replica, Set<ByteString> ids, Consumer<Search> done);
  }

  /** How a search of the reserve stands. */
  public enum Search {
    /** It has more to look at before the next audit. */
    GOES_ON,
    PAUSED,
    /** It has looked everywhere. */
    OVER
  }

  /** One pass over a replica's packs. */
  private static final class Pass {
    final Replica replica;
    final ShardState state;
    final PackAudit audit;
    final Set<ByteString> missing = new LinkedHashSet<>();
    final Deque<String> donors = new ArrayDeque<>();
    final long doubts;
    boolean supplied;

    /** The members are being asked again, for what the store has not given. */
    boolean doubting;

    /** Some member or the reserve has not answered, or a member counts on its store. */
    boolean unheard;

    final Set<ByteString> lacking = new LinkedHashSet<>();
    boolean copied;

    /** It has found every pack, and has since had them saved. */
    boolean saved;

    /** The request that awaits its answer, or 0. */
    long request;

    Pass(Replica replica) {
      this.replica = replica;
      state = replica.state();
      audit = new PackAudit(state);
      doubts = state.packs().doubts();
    }
  }

  private final String self;
  private final Loop loop;
  private final Peers peers;
  private final Replicas replicas;
  private final Database database;
  private final Reserve reserve;
  private final BooleanSupplier isBusy;
  private final int answerBytes;
  private final Map<Integer, Long> retryAt = new HashMap<>();

  /** By shard, the last pass, if everyone answered it and some packs were nowhere. */
  private final Map<Integer, Pass> inVain = new HashMap<>();

  private @Nullable Pass pass;
  private boolean checking;
  private long requests;
  private long workingSince;

  public PackCopier(
      ReplicaServices services,
      Replicas replicas,
      Database database,
      Reserve reserve,
      BooleanSupplier isBusy,
      int answerBytes) {
    self = services.name();
    loop = services.loop();
    peers = services.peers();
    this.replicas = replicas;
    this.database = database;
    this.reserve = reserve;
    this.isBusy = isBusy;
    this.answerBytes = answerBytes;
  }

  /** Whether the packs that a replica still lacks are known to be on no member and in no store. */
  public boolean hasSearchedInVain(Replica replica) {
    Pass last = inVain.get(replica.shard());
    return last != null
        && last.state.equals(replica.state())
        && last.doubts == replica.state().packs().doubts()
        && hearsAllMembers(replica);
  }

  /** See {@link Reserve#check}. */
  public void check(Replica replica, List<ByteString> ids, Consumer<@Nullable IOException> done) {
    reserve.check(replica, ids, done);
  }

  private boolean hearsAllMembers(Replica replica) {
    Membership members = replica.raft().membership();
    return donors(replica).size() == members.getVotersCount() + members.getLearnersCount() - 1;
  }

  public void tick() {
    for (Replica replica : replicas.all()) {
      ShardState state = replica.state();
      List<ByteString> missed = state.packs().takeMissed();
      if (!missed.isEmpty()) {
        donors(replica).forEach(donor -> ask(donor, wanted(replica, missed)));
        reserve.fetch(replica, missed);
      }
      if (!state.packs().isAuditedFor(state.keyspace())) {
        begin(replica);
      } else if (state.machine().lastPack() > 0) {
        state.packs().saveAudit();
      }
    }
  }

  private void begin(Replica replica) {
    if (!replica.isStateSaved()) {
      return;
    }
    ShardState state = replica.state();
    if (state.machine().lastPack() == 0 && state.packs().after(ByteString.EMPTY, 1).isEmpty()) {
      state.packs().setAudited(state.keyspace());
    } else if (pass == null
        && loop.millis() >= retryAt.getOrDefault(replica.shard(), Long.MIN_VALUE)) {
      pass = new Pass(replica);
      advance(pass);
    }
  }

  /** Each call leads to one more, until the pass ends. */
  private void advance(Pass current) {
    if (!current.state.equals(current.replica.state())) {
      pass = null;
    } else if (replicas.all().stream().anyMatch(it -> it.receiver().isReceiving())) {
      later(current, PAUSE_MILLIS);
    } else if (!current.missing.isEmpty() && !current.donors.isEmpty()) {
      askDonor(current);
    } else if (!current.missing.isEmpty() && !current.supplied) {
      current.supplied = true;
      workingSince = loop.millis();
      reserve.supply(
          current.replica,
          List.copyOf(current.missing),
          answered -> {
            current.unheard |= !answered;
            rest(current, () -> advance(current));
          });
    } else if (mustAskAgain(current)) {
      current.doubting = true;
      current.missing.removeIf(id -> !current.state.needsPack(id));
      current.donors.addAll(donors(current.replica));
      advance(current);
    } else {
      current.missing.stream().filter(current.state::needsPack).forEach(current.lacking::add);
      current.missing.clear();
      if (current.audit.isOver()) {
        finish(current);
      } else {
        current.missing.addAll(current.audit.next());
        current.supplied = false;
        current.doubting = false;
        current.unheard |= current.replica.owner() == null || !hearsAllMembers(current.replica);
        current.donors.clear();
        current.donors.addAll(donors(current.replica));
        later(current, STEP_MILLIS);
      }
    }
  }

  /** This node's store or secret may be the wrong one, which only another member can show. */
  private static boolean mustAskAgain(Pass current) {
    return !current.doubting
        && !current.unheard
        && current.missing.stream().anyMatch(current.state::needsPack);
  }

  private void later(Pass current, long millis) {
    loop.schedule(millis * 1_000_000, () -> advance(current));
  }

  private void askDonor(Pass current) {
    long request = ++requests;
    current.request = request;
    workingSince = request % ANSWERS_A_WRITE == 1 ? loop.millis() : workingSince;
    var wanted = wanted(current.replica, current.missing).setRequest(request);
    ask(current.donors.element(), wanted.setDoubted(current.doubting));
    loop.schedule(
        ANSWER_MILLIS * 1_000_000,
        () -> {
          current.unheard |= current.request == request;
          answered(current, request, false);
        });
  }

  private void answered(Pass current, long request, boolean helped) {
    if (current.request != request) {
      return;
    }
    current.request = 0;
    current.copied |= helped;
    if (!helped) {
      current.donors.remove();
    }
    if (request % ANSWERS_A_WRITE == 0) {
      rest(current, () -> advance(current));
    } else {
      advance(current);
    }
  }

  private void rest(Pass current, Runnable then) {
    current
        .state
        .packs()
        .whenWritten(
            () -> {
              long worked = Math.clamp(loop.millis() - workingSince, 0, ANSWER_MILLIS);
              loop.schedule(isBusy.getAsBoolean() ? BUSY_REST * worked * 1_000_000 : 0, then);
            });
  }

  private void finish(Pass current) {
    if (current.doubts != current.state.packs().doubts()) {
      pass = null;
      return;
    }
    current.lacking.removeIf(id -> !current.state.needsPack(id));
    if (current.lacking.isEmpty() && !current.saved) {
      // No log covers a pack that was copied, and its source may go once this node is ready.
      current.saved = true;
      current.state.packs().whenDurable(() -> advance(current));
      return;
    }
    if (current.lacking.isEmpty()) {
      current.state.packs().setAudited(current.state.keyspace());
      pass = null;
      if (current.copied) {
        LOG.atInfo().addKeyValue("shard", current.replica.shard()).log("copied the past sales");
      }
      return;
    }
    workingSince = loop.millis();
    reserve.copySome(
        current.replica,
        current.lacking,
        search -> {
          boolean vain = search == Search.OVER && !current.unheard;
          inVain.compute(current.replica.shard(), (_, _) -> vain ? current : null);
          if (search == Search.GOES_ON) {
            rest(current, () -> advance(current));
          } else {
            retryAt.put(current.replica.shard(), loop.millis() + RETRY_MILLIS);
            pass = null;
          }
        });
  }

  /** The linked members. Those that have the most come first, and the leader last among equals. */
  private List<String> donors(Replica replica) {
    Membership members = replica.raft().membership();
    return Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
        .filter(name -> !name.equals(self) && peers.lastPeerHeartbeat(name) != null)
        .sorted(
            Comparator.<String, Boolean>comparing(
                    it -> PackHolders.through(replica, it, peers) == 0)
                .thenComparing(it -> it.equals(replica.raft().leader())))
        .toList();
  }

  private static PacksWanted.Builder wanted(Replica replica, Collection<ByteString> ids) {
    return PacksWanted.newBuilder().setShard(replica.shard()).addAllIds(ids);
  }

  private void ask(String donor, PacksWanted.Builder wanted) {
    peers.send(donor, Message.newBuilder().setPacksWanted(wanted).build());
  }

  /** Answers off the loop, and even with no packs. */
  public void received(String peer, PacksWanted wanted) {
    var given = PacksGiven.newBuilder().setShard(wanted.getShard()).setRequest(wanted.getRequest());
    Replica replica = replicas.get(wanted.getShard());
    ShardPacks packs = replica == null ? null : replica.state().packs();
    if (replica != null && wanted.getDoubted()) {
      List<ByteString> cold = replica.state().packs().coldAmong(wanted.getIdsList());
      given.setHasCold(!cold.isEmpty());
      if (!checking) {
        checking = true;
        check(replica, cold.stream().limit(CHECKS_A_DOUBT).toList(), _ -> checking = false);
      }
    }
    database.inBackground(
        () -> {
          long bytes = 0;
          for (ByteString id : wanted.getIdsList()) {
            byte[] pack = packs == null || bytes >= answerBytes ? null : packs.getWritten(id);
            if (pack != null) {
              given.addIds(id).addPacks(UnsafeByteOperations.unsafeWrap(pack));
              bytes += pack.length;
            }
          }
        },
        () -> peers.send(peer, Message.newBuilder().setPacksGiven(given).build()));
  }

  public void received(PacksGiven given) {
    Replica replica = replicas.get(given.getShard());
    Pass current = pass;
    boolean helped = false;
    for (int i = 0; replica != null && i < given.getIdsCount(); i++) {
      byte[] pack = given.getPacks(i).toByteArray();
      if (PackIds.matches(given.getIds(i), pack)) {
        replica.state().takePack(given.getIds(i), pack);
        helped |=
            current != null
                && current.replica.equals(replica)
                && current.missing.remove(given.getIds(i));
      }
    }
    if (given.getRequest() == 0 && replica != null) {
      // A long read sees only what the database has.
      replica.state().packs().whenWritten(() -> {});
    } else if (current != null && given.getRequest() != 0) {
      current.unheard |= given.getHasCold();
      answered(current, given.getRequest(), helped);
    }
  }
}
