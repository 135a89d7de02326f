package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.ShardPacks;
import gavel.ports.ObjectStore;
import gavel.ports.PackIds;
import gavel.protocol.archive.Run;
import gavel.protocol.directory.Pairs;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads one shard's packs from the archive's snapshots, a part at a time. Any snapshot's copy will
 * do, so it takes the newest first, and those of earlier clusters too. Every call blocks.
 */
final class ArchivedPacks {
  private final ObjectStore store;
  private final List<String> preferredClusters;
  private final int shard;
  private final Set<String> seenRuns = new HashSet<>();
  private final Deque<String> parts = new ArrayDeque<>();
  private String current = "";

  ArchivedPacks(ObjectStore store, List<String> preferredClusters, int shard) {
    this.store = store;
    this.preferredClusters = preferredClusters;
    this.shard = shard;
  }

  /** Takes up a snapshot that it has not read, and returns whether there was one. */
  boolean nextSnapshot() throws IOException {
    Set<String> clusters = new LinkedHashSet<>(preferredClusters);
    store.list(ObjectNames.CLUSTERS).forEach(name -> clusters.add(ObjectNames.fields(name)[0]));
    clusters.remove("");
    for (String cluster : clusters) {
      for (String name : store.list(new ObjectNames(cluster).runs(shard)).reversed()) {
        if (!seenRuns.contains(name)) {
          Run.Snapshot snapshot = Run.parseFrom(getIfSound(name)).getSnapshot();
          seenRuns.add(name);
          for (int i = 0; i < snapshot.getPackParts(); i++) {
            parts.add(ObjectNames.part(snapshot.getPrefix(), snapshot.getParts() + i));
          }
          if (hasPart()) {
            current = cluster;
            return true;
          }
        }
      }
    }
    return false;
  }

  /** That of the snapshot which it has taken up. */
  String cluster() {
    return current;
  }

  boolean hasPart() {
    return !parts.isEmpty();
  }

  /** By id, the sound packs in the snapshot's next part. */
  Map<ByteString, byte[]> nextPart() throws IOException {
    Map<ByteString, byte[]> packs = new LinkedHashMap<>();
    for (var pair : ShardHistory.pairsOf(Pairs.parseFrom(getIfSound(parts.element())))) {
      ByteString id = ShardPacks.idIn(pair.getKey());
      if (PackIds.matches(id, pair.getValue())) {
        packs.put(id, pair.getValue());
      }
    }
    parts.remove();
    return packs;
  }

  /** Another snapshot may have what a damaged object had. */
  private ByteString getIfSound(String name) throws IOException {
    try {
      return store.get(name);
    } catch (ObjectStore.DamagedException _) {
      return ByteString.EMPTY;
    }
  }
}
