package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ShardState;
import gavel.ledger.services.Services;
import gavel.ports.Loop;
import gavel.ports.PackIds;
import gavel.protocol.Epoch;
import gavel.protocol.directory.ArchivePolicy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares each replica's packs with the store's shelves now and then, a bay at a time.
 *
 * <p>A node that trusts the store writes a pack in one round. In a later one it reads it back and
 * drops its own copy, since a store that fails over may forget its newest objects. An owner also
 * deletes the packs that no restore can need. None deletes a pack that its shard refers to.
 */
public final class Shelver {
  private static final Logger LOG = LoggerFactory.getLogger(Shelver.class);

  /** A node that is often restarted must have rounds too. */
  private static final int FIRST_ROUND_SOONER = 16;

  private static final long BUSY_REST_MILLIS = 1000;

  /** One pass over a replica's bays. */
  private static final class Round {
    final Replica replica;
    final ShardState state;
    final Shelf own;
    final List<Shelf> shelves = new ArrayList<>();
    long bay;
    int written;
    int dropped;
    int deleted;
    @Nullable IOException failure;

    Round(Replica replica, Shelf own) {
      this.replica = replica;
      this.own = own;
      state = replica.state();
    }
  }

  private final Archive archive;
  private final Archiver archiver;
  private final Services services;
  private final Loop loop;
  private final long restMillis;
  private final Map<Integer, Long> dueAt = new HashMap<>();
  private final ColdListing listing;
  private boolean working;

  /** A replica's rounds are {@code restMillis} apart. */
  public Shelver(Archive archive, Archiver archiver, Services services, long restMillis) {
    this.archive = archive;
    this.archiver = archiver;
    this.services = services;
    this.restMillis = restMillis;
    loop = services.loop();
    listing = new ColdListing(archive);
  }

  public void tick() {
    for (Replica replica : services.replicas().get()) {
      listing.begin(replica, archiver.clusterId());
      long due =
          dueAt.computeIfAbsent(
              replica.shard(), _ -> loop.millis() + restMillis / FIRST_ROUND_SOONER);
      if (!working
          && loop.millis() >= due
          && replica.state().machine().lastPack() > 0
          && (mayShelve(replica) || archiver.isLevel(replica))) {
        begin(new Round(replica, archive.shelfOf(archiver.clusterId())));
      }
    }
  }

  private boolean mayShelve(Replica replica) {
    return archive.cold().isTrusted()
        && replica.raft().proven()
        && replica.raft().leader() != null
        && !archiver.policyOf(replica).getId().isEmpty();
  }

  private void begin(Round round) {
    working = true;
    ArchivePolicy policy = archiver.policyOf(round.replica);
    archive
        .background()
        .run(
            () -> shelvesOf(round.own, policy),
            shelves -> {
              round.shelves.addAll(shelves);
              advance(round);
            },
            failure -> fail(round, failure));
  }

  private List<Shelf> shelvesOf(Shelf own, ArchivePolicy policy) throws IOException {
    own.requireArchiveOf(policy);
    List<Shelf> shelves = new ArrayList<>(Shelf.all(own.store()));
    shelves.removeIf(it -> !it.cluster().equals(own.cluster()));
    if (archive.cold().isTrusted() && !shelves.contains(own)) {
      own.announce();
      shelves.add(own);
    }
    return shelves;
  }

  /** Each call leads to one more, until the round ends. */
  private void advance(Round round) {
    long bay = round.bay++;
    if (round.shelves.isEmpty()
        || !round.state.equals(round.replica.state())
        || bay > round.state.machine().lastPack() / Shelf.BAY_PACKS) {
      end(round);
      return;
    }
    int shard = round.replica.shard();
    // A pack that turns cold while the store is being listed may be newer than the listing.
    Map<ByteString, ShardPacks.Copy> copies = copiesIn(round, bay);
    List<Shelf> shelves = List.copyOf(round.shelves);
    archive
        .background()
        .run(
            () -> {
              Map<Shelf, Shelf.Bay> listed = new LinkedHashMap<>();
              for (Shelf shelf : shelves) {
                listed.put(shelf, shelf.list(shard, bay));
              }
              return listed;
            },
            listed -> tend(round, copies, listed),
            failure -> fail(round, failure));
  }

  private static Map<ByteString, ShardPacks.Copy> copiesIn(Round round, long bay) {
    var copies = round.state.packs().after(PackIds.before(bay * Shelf.BAY_PACKS), Shelf.BAY_PACKS);
    copies.keySet().removeIf(id -> Shelf.bayOf(id) != bay);
    return copies;
  }

  private void tend(
      Round round, Map<ByteString, ShardPacks.Copy> copies, Map<Shelf, Shelf.Bay> listed) {
    var errands = new Errands(archive.background());
    if (round.state.equals(round.replica.state())) {
      Shelf.Bay own = listed.get(round.own);
      if (own != null && mayShelve(round.replica)) {
        Set<ByteString> there = Set.copyOf(own.packs());
        copies.forEach((id, copy) -> shelve(round, id, copy, there.contains(id), errands));
        sample(round, copies, errands);
      }
      if (archiver.isLevel(round.replica)) {
        listed.forEach((shelf, bay) -> clear(round, shelf, bay, errands));
      }
    }
    errands.run(
        failure -> {
          round.failure = failure == null ? round.failure : failure;
          long rest = services.publisher().isBusy() ? BUSY_REST_MILLIS : 1;
          loop.schedule(rest * 1_000_000, () -> advance(round));
        });
  }

  /** A listing shows no damage, so each round also reads one of each bay's cold packs. */
  private void sample(Round round, Map<ByteString, ShardPacks.Copy> copies, Errands errands) {
    List<ByteString> cold =
        copies.keySet().stream().filter(id -> copies.get(id) == ShardPacks.Copy.COLD).toList();
    if (!cold.isEmpty()) {
      ByteString id = cold.get(services.random().nextInt(cold.size()));
      ColdPacks.addCheck(round.own, round.replica, id, errands);
    }
  }

  private void shelve(
      Round round, ByteString id, ShardPacks.Copy copy, boolean listed, Errands errands) {
    ShardPacks packs = round.state.packs();
    int shard = round.replica.shard();
    if (!copy.isOnDisk()) {
      if (copy == ShardPacks.Copy.COLD && !listed) {
        packs.doubt(id);
      }
    } else if (!listed) {
      packs.setShelved(id, false);
      errands.<Boolean>add(
          () -> {
            byte[] pack = packs.holds(id) ? packs.get(id) : null;
            return () -> {
              if (pack != null) {
                round.own.write(shard, id, pack);
              }
              return pack != null;
            };
          },
          written -> {
            packs.setShelved(id, written);
            round.written++;
          });
    } else if (copy == ShardPacks.Copy.HELD) {
      packs.setShelved(id, true);
    } else {
      errands.<Optional<byte[]>>add(
          () -> () -> round.own.read(shard, id),
          pack -> {
            if (pack.isPresent()) {
              packs.dropIfShelved(id);
              round.dropped++;
            } else {
              round.failure = new IOException(round.own.name(shard, id) + " is damaged");
            }
          });
    }
  }

  /**
   * A number is never used twice in an epoch, so a pack that is unused stays so. It is noted as
   * such, and deleted once no restore can go back to before that. Its notes go last.
   */
  private void clear(Round round, Shelf shelf, Shelf.Bay bay, Errands errands) {
    int shard = round.replica.shard();
    long epoch = Epoch.of(round.replica.raft().term());
    long now = round.replica.clock().now();
    if (!services.clockJumps().allowsDeleting(now)) {
      return;
    }
    Map<ByteString, Long> unusedAt =
        bay.unused().stream()
            .filter(note -> note.epoch() == epoch)
            .collect(Collectors.toMap(Shelf.Unused::id, Shelf.Unused::time, Math::max));
    for (ByteString id : bay.packs()) {
      if (PackIds.number(id) > round.state.machine().lastPack()
          || round.state.machine().refersToPack(id)) {
        continue;
      }
      Long since = unusedAt.get(id);
      if (since == null) {
        errands.add(
            () ->
                () -> {
                  shelf.noteUnused(shard, id, epoch, now);
                  return id;
                },
            _ -> {});
      } else if (now - since > archive.keepUnusedMillis()) {
        delete(round, shelf.name(shard, id), errands);
      }
    }
    Set<ByteString> there = Set.copyOf(bay.packs());
    bay.unused().stream()
        .filter(note -> !there.contains(note.id()))
        .forEach(note -> delete(round, note.name(), errands));
  }

  private void delete(Round round, String name, Errands errands) {
    errands.add(
        () ->
            () -> {
              archive.store().delete(name);
              return name;
            },
        _ -> round.deleted++);
  }

  private void fail(Round round, IOException failure) {
    round.failure = failure;
    end(round);
  }

  private void end(Round round) {
    working = false;
    round.state.packs().reclaim();
    dueAt.put(round.replica.shard(), loop.millis() + restMillis);
    if (round.failure != null) {
      LOG.atWarn()
          .addKeyValue("shard", round.replica.shard())
          .addKeyValue("cause", round.failure.getMessage())
          .log("some work on the cold store is left for the next round");
    }
    if (round.written + round.dropped + round.deleted > 0) {
      LOG.atInfo()
          .addKeyValue("shard", round.replica.shard())
          .addKeyValue("written", round.written)
          .addKeyValue("dropped", round.dropped)
          .addKeyValue("deleted", round.deleted)
          .log("tended the cold store");
    }
  }
}
