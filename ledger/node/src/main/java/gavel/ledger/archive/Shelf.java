package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.ports.ObjectStore;
import gavel.ports.PackIds;
import gavel.protocol.directory.ArchivePolicy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The packs that one cluster has put in a store under one secret, each as an object. No cluster
 * writes or deletes on another's shelf, and any shelf's copy of a pack will do. Every call blocks.
 *
 * <pre>
 * shelves/CLUSTER-EDITION                          there is such a shelf
 * CLUSTER/past/EDITION/SHARD/BAY/ID                a pack
 * CLUSTER/past/EDITION/SHARD/BAY/ID-EPOCH-TIME     the shard had no use for it by then
 * </pre>
 */
public record Shelf(ObjectStore store, String cluster, String edition) {
  /** A bay has the packs of so many numbers, so that no listing grows with the past. */
  static final int BAY_PACKS = 256;

  private static final String SHELVES = "shelves/";
  private static final Pattern OBJECT =
      Pattern.compile(".*/\\p{XDigit}{48}(-\\p{XDigit}{16}-\\p{XDigit}{16})?");

  /** A note that a pack was unused at a time. */
  record Unused(String name, ByteString id, long epoch, long time) {}

  /** What one listing found. */
  record Bay(List<ByteString> packs, List<Unused> unused) {}

  static List<Shelf> all(ObjectStore store) throws IOException {
    return store.list(SHELVES).stream()
        .map(ObjectNames::fields)
        .filter(fields -> fields.length == 2)
        .map(fields -> new Shelf(store, fields[0], fields[1]))
        .toList();
  }

  /** The first sound copy on these. */
  static Optional<byte[]> find(List<Shelf> shelves, int shard, ByteString id) throws IOException {
    for (Shelf shelf : shelves) {
      Optional<byte[]> pack = shelf.read(shard, id);
      if (pack.isPresent()) {
        return pack;
      }
    }
    return Optional.empty();
  }

  static long bayOf(ByteString id) {
    return PackIds.number(id) / BAY_PACKS;
  }

  /** Lets other nodes and clusters find it. */
  public void announce() throws IOException {
    store.create(SHELVES + cluster + "-" + edition, ByteString.EMPTY);
  }

  public void write(int shard, ByteString id, byte[] pack) throws IOException {
    store.create(name(shard, id), ByteString.copyFrom(pack));
  }

  /** If the pack's object is damaged, it goes on a spare shelf, since none is ever overwritten. */
  public void mend(int shard, ByteString id, byte[] pack, long now) throws IOException {
    write(shard, id, pack);
    if (read(shard, id).isEmpty()) {
      var spare = new Shelf(store, cluster, edition + "_" + now);
      spare.announce();
      spare.write(shard, id, pack);
    }
  }

  /**
   * Fails for an empty mount point, a folder that other machines do not share, or another store.
   */
  void requireArchiveOf(ArchivePolicy policy) throws IOException {
    Controls controls = Controls.read(store, new ObjectNames(cluster));
    if (controls.isSealed() || !controls.isNamedBy(policy)) {
      throw new IOException("the store is not where the cluster archives");
    }
  }

  /** Empty if the object is missing or damaged. */
  public Optional<byte[]> read(int shard, ByteString id) throws IOException {
    try {
      return Optional.of(store.get(name(shard, id)).toByteArray())
          .filter(pack -> PackIds.matches(id, pack));
    } catch (ObjectStore.DamagedException _) {
      return Optional.empty();
    }
  }

  /** Reads those that it lists, side by side if the store can. */
  Set<ByteString> soundAmong(int shard, List<ByteString> ids) throws IOException {
    Set<ByteString> sound = new HashSet<>();
    var listed = listedAmong(shard, ids).stream().gather(Gatherers.windowFixed(Errands.AT_ONCE));
    for (List<ByteString> some : listed.toList()) {
      try {
        List<ByteString> packs = store.get(some.stream().map(id -> name(shard, id)).toList());
        IntStream.range(0, some.size())
            .filter(i -> PackIds.matches(some.get(i), packs.get(i).toByteArray()))
            .forEach(i -> sound.add(some.get(i)));
      } catch (ObjectStore.DamagedException _) {
        for (ByteString id : some) {
          read(shard, id).ifPresent(_ -> sound.add(id));
        }
      }
    }
    return sound;
  }

  Set<ByteString> listedAmong(int shard, List<ByteString> ids) throws IOException {
    Set<ByteString> listed = new LinkedHashSet<>();
    for (long bay : ids.stream().map(Shelf::bayOf).distinct().toList()) {
      listed.addAll(list(shard, bay).packs());
    }
    listed.retainAll(Set.copyOf(ids));
    return listed;
  }

  Bay list(int shard, long bay) throws IOException {
    var found = new Bay(new ArrayList<>(), new ArrayList<>());
    for (String name : store.list(folder(shard, bay))) {
      if (OBJECT.matcher(name).matches()) {
        String[] fields = ObjectNames.fields(name);
        ByteString id = ByteString.fromHex(fields[0]);
        if (fields.length == 1) {
          found.packs().add(id);
        } else {
          long epoch = ObjectNames.parse(fields[1]);
          found.unused().add(new Unused(name, id, epoch, ObjectNames.parse(fields[2])));
        }
      }
    }
    return found;
  }

  void noteUnused(int shard, ByteString id, long epoch, long time) throws IOException {
    store.create(
        String.join("-", name(shard, id), ObjectNames.hex(epoch), ObjectNames.hex(time)),
        ByteString.EMPTY);
  }

  String name(int shard, ByteString id) {
    return folder(shard, bayOf(id)) + HexFormat.of().formatHex(id.toByteArray());
  }

  String folder() {
    return "%s/past/%s/".formatted(cluster, edition);
  }

  private String folder(int shard, long bay) {
    return folder() + ObjectNames.hex(shard) + "/" + ObjectNames.hex(bay) + "/";
  }
}
