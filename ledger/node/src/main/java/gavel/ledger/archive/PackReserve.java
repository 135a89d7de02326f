package gavel.ledger.archive;

import static gavel.ledger.packs.PackCopier.Search.GOES_ON;
import static gavel.ledger.packs.PackCopier.Search.OVER;
import static gavel.ledger.packs.PackCopier.Search.PAUSED;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.packs.PackCopier;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ShardState;
import gavel.ledger.services.Services;
import gavel.ports.Loop;
import gavel.protocol.directory.Policy;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The archive as the last place in which a running node looks for packs, as after a restore. */
public final class PackReserve implements PackCopier.Reserve {
  /** An object that was missing may have been put back, so a search that failed is repeated. */
  private static final long AFRESH_MILLIS = 60_000;

  private static final Logger LOG = LoggerFactory.getLogger(PackReserve.class);

  /** A replay takes as long as a restore. */
  private static final long REPLAY_AFRESH_MILLIS = 3_600_000;

  private static final class Replay {
    final ShardState state;
    final Set<ByteString> ids;
    final PackReplay packs;
    long afreshAt = Long.MAX_VALUE;

    Replay(ShardState state, Set<ByteString> ids, PackReplay packs) {
      this.state = state;
      this.ids = ids;
      this.packs = packs;
    }

    boolean isOver() {
      return afreshAt != Long.MAX_VALUE;
    }
  }

  private record Search(ShardState state, ArchivedPacks packs) {}

  private final @Nullable Archive archive;
  private final @Nullable ColdPacks cold;
  private final Loop loop;
  private final Keyspaces keyspaces;
  private final Map<Integer, Replay> replays = new HashMap<>();
  private final Supplier<@Nullable Policy> policy;
  private final Map<Integer, Search> searches = new HashMap<>();
  private final Map<Integer, Long> afreshAt = new HashMap<>();

  public PackReserve(
      @Nullable Archive archive,
      @Nullable ColdPacks cold,
      Services services,
      Supplier<@Nullable Policy> policy) {
    this.cold = cold;
    this.archive = archive;
    loop = services.loop();
    keyspaces = services.keyspaces();
    this.policy = policy;
  }

  @Override
  public void fetch(Replica replica, List<ByteString> ids) {
    if (cold != null) {
      cold.fetch(replica, ids);
    }
  }

  @Override
  public void supply(Replica replica, List<ByteString> ids, Consumer<Boolean> done) {
    if (cold == null) {
      done.accept(true);
    } else {
      cold.supply(replica, ids, done);
    }
  }

  @Override
  public void check(Replica replica, List<ByteString> ids, Consumer<@Nullable IOException> done) {
    if (cold == null) {
      done.accept(null);
    } else {
      cold.check(replica, ids, done);
    }
  }

  @Override
  public void copySome(Replica replica, Set<ByteString> ids, Consumer<PackCopier.Search> done) {
    Policy known = policy.get();
    if (archive == null || known == null) {
      done.accept(known != null && known.getArchive().getId().isEmpty() ? OVER : PAUSED);
      return;
    }
    int shard = replica.shard();
    Search search = searches.get(shard);
    if (search == null
        || !search.state().equals(replica.state())
        || loop.millis() >= afreshAt.getOrDefault(shard, Long.MAX_VALUE)) {
      var clusters = List.of(known.getClusterId(), known.getParentId());
      search = new Search(replica.state(), new ArchivedPacks(archive.store(), clusters, shard));
      searches.put(shard, search);
      afreshAt.remove(shard);
    }
    ArchivedPacks packs = search.packs();
    archive
        .background()
        .run(
            () ->
                packs.hasPart() || packs.nextSnapshot()
                    ? Optional.of(packs.nextPart())
                    : Optional.<Map<ByteString, byte[]>>empty(),
            part -> {
              part.ifPresent(found -> found.forEach(replica.state()::takePack));
              if (part.isEmpty() && !afreshAt.containsKey(shard)) {
                afreshAt.put(shard, loop.millis() + AFRESH_MILLIS);
                LOG.atWarn()
                    .addKeyValue("shard", shard)
                    .log("neither a member nor the archive has given some past sales");
              }
              if (part.isEmpty() && replica.owner() != null) {
                replay(archive, known, replica, ids, done);
              } else {
                done.accept(packs.hasPart() ? GOES_ON : PAUSED);
              }
            },
            _ -> done.accept(PAUSED));
  }

  /** Only the owner does, since the others then find the packs on the shelf. */
  private void replay(
      Archive own,
      Policy known,
      Replica replica,
      Set<ByteString> ids,
      Consumer<PackCopier.Search> done) {
    Shelf shelf = own.shelfOf(known.getClusterId());
    Replay replay = replayFor(shelf, known, replica, ids);
    boolean isOver = replay.isOver();
    long keyspace = isOver ? 0 : keyspaces.newId();
    long now = loop.wallMillis();
    own.background()
        .run(
            () -> {
              shelf.requireArchiveOf(known.getArchive());
              return !isOver && replay.packs.step(own.workspaces().get(), keyspace, now);
            },
            goesOn -> {
              if (!isOver && !goesOn) {
                replay.afreshAt = loop.millis() + REPLAY_AFRESH_MILLIS;
              }
              done.accept(isOver ? OVER : PAUSED);
            },
            _ -> done.accept(PAUSED));
  }

  private Replay replayFor(Shelf shelf, Policy known, Replica replica, Set<ByteString> ids) {
    Replay replay = replays.get(replica.shard());
    if (replay == null
        || !replay.state.equals(replica.state())
        || loop.millis() >= replay.afreshAt
        || (replay.isOver() && !replay.ids.containsAll(ids))) {
      var clusters =
          Stream.of(known.getClusterId(), known.getParentId()).filter(it -> !it.isEmpty()).toList();
      replay =
          new Replay(
              replica.state(),
              Set.copyOf(ids),
              new PackReplay(shelf, clusters, replica.shard(), ids));
      replays.put(replica.shard(), replay);
    }
    return replay;
  }
}
