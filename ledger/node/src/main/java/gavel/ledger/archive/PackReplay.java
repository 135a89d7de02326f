package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.state.Cache;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.disk.Workspace;
import gavel.ports.ObjectStore.DamagedException;
import gavel.ports.PackIds;
import gavel.ports.Packs;
import gavel.protocol.archive.Run;
import gavel.protocol.disk.Batch;
import gavel.protocol.raft.Entry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes packs again, and puts them on a shelf. A sale that retired after a snapshot is in the
 * archive only as rows and the steps that packed them. An id has its pack's digest, so a history
 * that was given up can do no harm. Every call blocks.
 */
final class PackReplay {
  private record Candidate(ShardHistory history, String run) {}

  private final Shelf shelf;
  private final List<String> clusters;
  private final int shard;
  private final Set<ByteString> wanted;
  private final Map<ByteString, byte[]> made = new HashMap<>();
  private @Nullable Deque<Candidate> candidates;

  PackReplay(Shelf shelf, List<String> clusters, int shard, Collection<ByteString> wanted) {
    this.shelf = shelf;
    this.clusters = clusters;
    this.shard = shard;
    this.wanted = new HashSet<>(wanted);
  }

  /**
   * Replays the newest snapshot and log that it has not, in an empty keyspace. Returns whether an
   * earlier one may help. A step that fails can be repeated.
   */
  boolean step(Workspace workspace, long keyspace, long now) throws IOException {
    Deque<Candidate> left = candidates == null ? listRuns() : candidates;
    candidates = left;
    if (left.isEmpty()) {
      return false;
    }
    Candidate next = left.element();
    Set<String> done = new HashSet<>(Set.of(next.run()));
    try {
      List<Run> chain = next.history().chain(next.run(), Run::hasSnapshot);
      chain.stream().skip(1).map(Run::getPrevious).forEach(done::add);
      if (!chain.isEmpty() && replay(next.history(), chain, workspace, keyspace, now)) {
        return false;
      }
    } catch (DamagedException _) {
      // An earlier snapshot may lead to the same packs.
    }
    left.removeIf(it -> done.contains(it.run()));
    return !wanted.isEmpty();
  }

  private Deque<Candidate> listRuns() throws IOException {
    Deque<Candidate> runs = new ArrayDeque<>();
    for (String cluster : clusters) {
      var names = new ObjectNames(cluster);
      var history = new ShardHistory(shelf.store(), names, shard);
      for (String run : shelf.store().list(names.runs(shard)).reversed()) {
        runs.add(new Candidate(history, run));
      }
    }
    return runs;
  }

  /** Returns whether it has passed the making of every wanted pack. */
  private boolean replay(
      ShardHistory history, List<Run> chain, Workspace workspace, long id, long now)
      throws IOException {
    LongSummaryStatistics numbers = wanted.stream().mapToLong(PackIds::number).summaryStatistics();
    Keyspace keyspace = workspace.keyspaces().open(id);
    try {
      new ShardLoader(shelf.store(), workspace)
          .fill(keyspace, history, chain.getFirst().getSnapshot());
      var cache = new Cache(Cache.DEFAULT_BYTES / 2);
      var machine = new AuctionMachine(keyspace, new Made(), AuctionMachine.Listener.NONE, cache);
      boolean beginsBeforeAll = machine.lastPack() < numbers.getMin();
      long after = chain.getFirst().getAfter().getIndex();
      var entries = history.entries(chain, after, history.lastSegment(chain.getLast()), 0);
      while (machine.lastPack() < numbers.getMax()) {
        List<Entry> some = entries.next();
        if (some.isEmpty()) {
          return false;
        }
        for (Entry entry : some) {
          if (entry.hasCommand()) {
            machine.apply(entry.getTerm(), Batch.parseFrom(entry.getCommand()));
            shelveMade(now);
          }
          workspace.breathe();
        }
        workspace.keepUp();
      }
      return beginsBeforeAll;
    } finally {
      workspace.await(keyspace::whenWritten);
      workspace.keyspaces().discard(keyspace);
    }
  }

  private void shelveMade(long now) throws IOException {
    for (var pack : made.entrySet()) {
      shelf.announce();
      shelf.mend(shard, pack.getKey(), pack.getValue(), now);
      wanted.remove(pack.getKey());
    }
    made.clear();
  }

  private final class Made implements Packs {
    @Override
    public byte @Nullable [] get(ByteString id) {
      return null;
    }

    @Override
    public void put(ByteString id, byte[] pack) {
      if (wanted.contains(id)) {
        made.put(id, pack);
      }
    }

    @Override
    public void delete(ByteString id) {}
  }
}
