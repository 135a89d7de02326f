package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ShardState;
import gavel.ports.OwnCluster;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads packs from the store's shelves: for a request, for a replica's audit, and for a backup. */
public final class ColdPacks {
  /** How many packs a backup should ask for at a time. */
  public static final int PIECE = Errands.AT_ONCE;

  /** A store that hangs holds no more threads than this for requests. */
  private static final int MOST_FETCHES = 64;

  /** What requests have fetched stays on the disk until there is more than this. */
  private static final long BORROWED_BYTES = 256 << 20;

  /** Or than this part of what the disk has left. */
  private static final int BORROWED_PART = 8;

  private record Wanted(int shard, ByteString id) {}

  private record Borrowed(Replica replica, ByteString id, int bytes) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Found(byte[] pack, boolean onOwnShelf) {}

  /** The packs that this node's shelf lists, and the other shelves. */
  private record Survey(Set<ByteString> listed, List<Shelf> others) {}

  private final Archive archive;
  private final OwnCluster cluster;
  private final Keyspaces keyspaces;
  private final Set<Wanted> fetching = new HashSet<>();
  private final Queue<Borrowed> borrowed = new ArrayDeque<>();
  private long borrowedBytes;

  public ColdPacks(Archive archive, OwnCluster cluster, Keyspaces keyspaces) {
    this.keyspaces = keyspaces;
    this.archive = archive;
    this.cluster = cluster;
  }

  private Shelf ownShelf() {
    return archive.shelfOf(cluster.get().getId());
  }

  private static List<Shelf> besides(Shelf own) throws IOException {
    return Shelf.all(own.store()).stream().filter(it -> !it.equals(own)).toList();
  }

  private static Optional<Found> find(Shelf own, int shard, ByteString id) throws IOException {
    Optional<byte[]> pack = own.read(shard, id);
    return pack.isPresent()
        ? pack.map(it -> new Found(it, true))
        : Shelf.find(besides(own), shard, id).map(it -> new Found(it, false));
  }

  /** For requests, which ask again if this fails. */
  void fetch(Replica replica, Collection<ByteString> ids) {
    Shelf own = ownShelf();
    for (ByteString id : ids) {
      var wanted = new Wanted(replica.shard(), id);
      if (fetching.size() < MOST_FETCHES && fetching.add(wanted)) {
        archive
            .background()
            .run(
                () -> find(own, wanted.shard(), id),
                found -> {
                  fetching.remove(wanted);
                  found.ifPresentOrElse(
                      it -> borrow(replica, id, it), () -> replica.state().packs().doubt(id));
                },
                _ -> fetching.remove(wanted));
      }
    }
  }

  private void borrow(Replica replica, ByteString id, Found found) {
    if (!replica.state().takePack(id, found.pack())) {
      return;
    }
    if (found.onOwnShelf() && archive.cold().isTrusted()) {
      replica.state().packs().setShelved(id, true);
      borrowed.add(new Borrowed(replica, id, found.pack().length));
      borrowedBytes += found.pack().length;
    }
    // A long read sees only what the database has.
    replica.state().packs().whenWritten(() -> {});
    if (borrowedBytes > Math.min(BORROWED_BYTES, keyspaces.space().free() / BORROWED_PART)) {
      giveBack();
    }
  }

  /** It drops half at a time, since each reclaim makes the database flush. */
  private void giveBack() {
    Set<ShardPacks> lightened = new LinkedHashSet<>();
    for (long kept = borrowedBytes / 2; borrowedBytes > kept && borrowed.size() > 1; ) {
      Borrowed oldest = borrowed.remove();
      borrowedBytes -= oldest.bytes();
      oldest.replica().state().packs().dropIfShelved(oldest.id());
      lightened.add(oldest.replica().state().packs());
    }
    lightened.forEach(ShardPacks::reclaim);
  }

  /**
   * Settles what it can of the packs that a replica lacks. A node that trusts the store needs only
   * to have them on its own shelf, and any other takes them onto its disk.
   */
  void supply(Replica replica, List<ByteString> ids, Consumer<Boolean> answered) {
    Shelf own = ownShelf();
    int shard = replica.shard();
    ShardState state = replica.state();
    archive
        .background()
        .run(
            () -> survey(own, shard, ids),
            survey -> {
              var errands = new Errands(archive.background());
              if (state.equals(replica.state())) {
                ids.forEach(id -> supply(replica, id, survey, errands));
              }
              errands.run(failure -> answered.accept(failure == null));
            },
            _ -> answered.accept(false));
  }

  private Survey survey(Shelf own, int shard, List<ByteString> ids) throws IOException {
    Set<ByteString> listed = own.listedAmong(shard, ids);
    List<Shelf> all = Shelf.all(own.store());
    if (archive.cold().isTrusted() && !all.contains(own)) {
      own.announce();
    }
    return new Survey(listed, all.stream().filter(it -> !it.equals(own)).toList());
  }

  private void supply(Replica replica, ByteString id, Survey survey, Errands errands) {
    Shelf own = ownShelf();
    int shard = replica.shard();
    ShardPacks packs = replica.state().packs();
    boolean trusted = archive.cold().isTrusted();
    boolean listed = survey.listed().contains(id);
    if (trusted && listed && !packs.isDoubted(id)) {
      replica.state().takeAsCold(id);
      return;
    }
    List<Shelf> shelves = new ArrayList<>(listed ? List.of(own) : List.of());
    shelves.addAll(survey.others());
    if (shelves.isEmpty()) {
      return;
    }
    errands.<Optional<Found>>add(
        () ->
            () -> {
              Optional<byte[]> pack = Shelf.find(shelves, shard, id);
              if (pack.isEmpty() || !trusted) {
                return pack.map(it -> new Found(it, false));
              }
              own.write(shard, id, pack.get());
              return Optional.of(new Found(pack.get(), own.read(shard, id).isPresent()));
            },
        found -> {
          if (found.filter(Found::onOwnShelf).isPresent()) {
            replica.state().takeAsCold(id);
          } else {
            found.ifPresent(it -> replica.state().takePack(id, it.pack()));
          }
        });
  }

  /** Reads those that the replica has only on its shelf, and doubts any that is not sound. */
  public void check(Replica replica, List<ByteString> ids, Consumer<@Nullable IOException> done) {
    var errands = new Errands(archive.background());
    ids.forEach(id -> addCheck(ownShelf(), replica, id, errands));
    errands.run(done);
  }

  static void addCheck(Shelf own, Replica replica, ByteString id, Errands errands) {
    int shard = replica.shard();
    errands.<Boolean>add(
        () -> () -> own.read(shard, id).isPresent(),
        sound -> {
          if (!sound) {
            replica.state().packs().doubt(id);
          }
        });
  }

  /** Gives all of them, or else nothing. */
  public void read(
      Replica replica, List<ByteString> ids, Consumer<Optional<Map<ByteString, byte[]>>> done) {
    Shelf own = ownShelf();
    int shard = replica.shard();
    Map<ByteString, byte[]> packs = new LinkedHashMap<>();
    var errands = new Errands(archive.background());
    for (ByteString id : ids) {
      errands.<Optional<Found>>add(
          () -> () -> find(own, shard, id),
          found ->
              found.ifPresentOrElse(
                  it -> packs.put(id, it.pack()), () -> replica.state().packs().doubt(id)));
    }
    errands.run(_ -> done.accept(Optional.of(packs).filter(_ -> packs.size() == ids.size())));
  }
}
