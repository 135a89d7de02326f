package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.state.Cache;
import gavel.directory.Shards;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.disk.Workspace;
import gavel.ledger.owning.Applications;
import gavel.ledger.packs.PackAudit;
import gavel.ledger.replication.ShardState;
import gavel.ports.ObjectStore;
import gavel.ports.ObjectStore.DamagedException;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.archive.Run;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.Pairs;
import gavel.protocol.directory.Pull;
import gavel.protocol.raft.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds shards from the archive: a snapshot, and the entries after it. Every call blocks. */
public final class ShardLoader {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLoader.class);

  /** The changes of this much log go to the database together. */
  private static final long WRITE_BYTES = 1 << 20;

  /**
   * What reading a shard's packs showed.
   *
   * @param otherFolders those, besides the cluster's own, that had the only sound copy of some pack
   * @param lostSales those of which a pack is sound nowhere
   */
  public record PackSources(Set<String> otherFolders, Set<String> lostSales) {
    public static final PackSources NONE = new PackSources(Set.of(), Set.of());
  }

  private final ObjectStore store;
  private final Workspace workspace;
  private final Cache cache = new Cache(Cache.DEFAULT_BYTES / 2);

  public ShardLoader(ObjectStore store, Workspace workspace) {
    this.store = store;
    this.workspace = workspace;
  }

  /** Its last changes are still in the workspace's memory. */
  public ShardState load(int shard, RestorePlan.Source source) throws IOException {
    var history = new ShardHistory(store, new ObjectNames(source.getCluster()), shard);
    Set<String> damaged = new HashSet<>();
    var damage = new DamagedException("shard " + shard + " has no snapshot");
    while (true) {
      List<Run> chain =
          history.chain(
              source.getRun(),
              run ->
                  isStart(run, source.getUntil())
                      && !damaged.contains(run.getSnapshot().getPrefix()));
      if (chain.isEmpty()) {
        throw damage;
      }
      Run.Snapshot snapshot = chain.getFirst().getSnapshot();
      Keyspace keyspace = workspace.keyspaces().open(workspace.keyspaces().newId());
      try {
        fill(keyspace, history, snapshot);
      } catch (DamagedException e) {
        LOG.atWarn().addKeyValue("cause", e.getMessage()).log("trying an earlier snapshot");
        workspace.keyspaces().discard(keyspace);
        damaged.add(snapshot.getPrefix());
        damage = e;
        continue;
      }
      var state = Applications.offline(shard, keyspace, cache);
      long until = source.getUntil();
      replay(state, history.entries(chain, state.index(), source.getLastSegment(), until), until);
      return state;
    }
  }

  /**
   * Reads every pack of a loaded shard. Those that are on a shelf stay there. A running node would
   * fetch them by itself.
   *
   * @param edition that of the secret which the source's cluster is taken to write with
   */
  public PackSources loadPacks(
      int shard, RestorePlan.Source source, ShardState state, String edition) throws IOException {
    var own = new Shelf(store, source.getCluster(), edition);
    List<Shelf> others = new ArrayList<>(readShelves(shard, source, state.packs()));
    others.remove(own);
    Set<ByteString> missing = new LinkedHashSet<>();
    for (var audit = new PackAudit(state); !audit.isOver(); workspace.breathe()) {
      List<ByteString> page = new ArrayList<>(audit.next());
      page.removeAll(own.soundAmong(shard, page));
      missing.addAll(page);
    }
    // Only the newest snapshot is renewed. What an earlier one alone has will expire with it.
    var archived = new ArchivedPacks(store, List.of(source.getCluster()), shard);
    if (!missing.isEmpty()
        && archived.nextSnapshot()
        && archived.cluster().equals(source.getCluster())) {
      take(archived, missing, state);
    }
    Set<String> folders = new TreeSet<>();
    for (Shelf shelf : others) {
      if (missing.removeAll(shelf.soundAmong(shard, List.copyOf(missing)))) {
        folders.add(shelf.folder());
      }
    }
    while (!missing.isEmpty() && (archived.hasPart() || archived.nextSnapshot())) {
      if (take(archived, missing, state) && !archived.cluster().equals(source.getCluster())) {
        folders.add(archived.cluster() + "/");
      }
    }
    return new PackSources(folders, salesWith(missing, state));
  }

  /** Reads the rest of a snapshot, and returns whether that had any of the missing packs. */
  private boolean take(ArchivedPacks archived, Set<ByteString> missing, ShardState state)
      throws IOException {
    int before = missing.size();
    while (!missing.isEmpty() && archived.hasPart()) {
      Map<ByteString, byte[]> part = archived.nextPart();
      part.keySet().removeIf(id -> !missing.remove(id));
      part.forEach(state::takePack);
      workspace.keepUp();
      workspace.breathe();
    }
    return missing.size() < before;
  }

  private static Set<String> salesWith(Set<ByteString> packs, ShardState state) {
    Set<String> sales = new TreeSet<>();
    if (!packs.isEmpty() && state.machine() instanceof AuctionMachine auction) {
      List<PastUnit> units = new ArrayList<>();
      ByteString after = ByteString.EMPTY;
      do {
        after = auction.past().findUnits(after, packs::contains, units);
      } while (!after.isEmpty());
      units.forEach(unit -> sales.addAll(auction.past().salesIn(unit)));
    }
    return sales;
  }

  /** Lets a shard read the packs that it lacks from the store's shelves, which it returns. */
  public List<Shelf> readShelves(int shard, RestorePlan.Source source, ShardPacks packs)
      throws IOException {
    List<Shelf> shelves = new ArrayList<>(Shelf.all(store));
    shelves.sort(Comparator.comparing(it -> !it.cluster().equals(source.getCluster())));
    packs.readThrough(
        id -> {
          try {
            return Shelf.find(shelves, shard, id).orElse(null);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return shelves;
  }

  static boolean isStart(Run run, long until) {
    return run.hasSnapshot() && (until == 0 || run.getSnapshot().getStamp() <= until);
  }

  /** The database stores some parts while the next are fetched. */
  void fill(Keyspace keyspace, ShardHistory history, Run.Snapshot snapshot) throws IOException {
    var stored = new Countdown();
    for (int next = 0; next < snapshot.getParts(); ) {
      List<Pairs> parts = history.parts(snapshot, next);
      workspace.await(stored::whenNoneLeft);
      for (Pairs part : parts) {
        workspace
            .keyspaces()
            .load(keyspace, ShardHistory.pairsOf(part), part.getLast(), stored.oneMore());
      }
      next += parts.size();
    }
    workspace.await(stored::whenNoneLeft);
  }

  private void replay(ShardState state, ShardHistory.Entries entries, long until)
      throws IOException {
    long bytes = 0;
    for (List<Entry> some = entries.next(); !some.isEmpty(); some = entries.next()) {
      for (Entry entry : some) {
        if (until != 0 && ShardState.stampOf(entry) > until) {
          return;
        }
        state.apply(entry);
        bytes += entry.getSerializedSize();
        if (bytes >= WRITE_BYTES) {
          bytes = 0;
          workspace.keepUp();
        }
        workspace.breathe();
      }
    }
  }

  /** All that the directory knew. */
  public List<Fact> facts(RestorePlan.Source source) throws IOException {
    ShardState directory = load(Shards.DIRECTORY, source);
    List<Fact> facts = new ArrayList<>();
    Facts page = Facts.getDefaultInstance();
    do {
      Pull pull = Pull.newBuilder().setSince(page.getThrough()).build();
      page = Facts.parseFrom(directory.machine().query(pull.toByteString()));
      facts.addAll(page.getFactsList());
    } while (page.getMore());
    workspace.keyspaces().discard(directory.keyspace());
    return facts;
  }

  private static final class Countdown {
    private int left;
    private Runnable then = () -> {};

    Runnable oneMore() {
      left++;
      return () -> {
        if (--left == 0) {
          then.run();
        }
      };
    }

    void whenNoneLeft(Runnable done) {
      then = done;
      if (left == 0) {
        done.run();
      }
    }
  }
}
