package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.ports.PackIds;
import gavel.ports.Packs;
import gavel.ports.Store;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.auction.store.PackRows;
import gavel.protocol.auction.store.Packed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard's store, in which packed rows can still be read under their own keys, but only inside
 * {@link #readPast}.
 */
final class PackedStore implements Store {
  private static final int UNITS_KEPT = 1024;
  private static final int PACKS_KEPT = 8;
  private static final int NEIGHBOURS = 12;
  private static final String STRAY_READ = "a packed row was read outside PastSales.read";

  /** Ends a {@link #readPast}, and is seen nowhere else. */
  private static final class MissingPack extends RuntimeException {
    private static final long serialVersionUID = 1;

    MissingPack() {
      super(null, null, false, false);
    }
  }

  /** Without the packed rows. */
  final Store running;

  private final Packs packs;
  private final Map<PastUnit, Packed> units = new HashMap<>();
  private final SequencedMap<ByteString, PackRows> decoded = new LinkedHashMap<>(16, 1, true);

  /** Until then a read that finds nothing need look no further. */
  boolean hasPacks;

  private int readsOfThePast;

  PackedStore(Store running, Packs packs) {
    this.running = running;
    this.packs = packs;
  }

  /** Empty if the read needs a pack that this replica lacks, which is then asked for. */
  <T> Optional<T> readPast(Supplier<T> read) {
    readsOfThePast++;
    try {
      return Optional.of(read.get());
    } catch (MissingPack _) {
      return Optional.empty();
    } finally {
      readsOfThePast--;
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = running.get(key);
    if (value != null || !hasPacks) {
      return value;
    }
    Packed packed = packedAt(key);
    int index = firstPackReaching(packed, key);
    if (index == packed.getPacksCount()) {
      return null;
    }
    PackRows rows = rows(packed, index);
    int found = search(rows.getKeysList(), key);
    return found < 0 ? null : rows.getValues(found).toByteArray();
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    Packed packed = hasPacks ? packedAt(from) : Packed.getDefaultInstance();
    for (int index = firstPackReaching(packed, from); index < packed.getPacksCount(); index++) {
      PackRows rows = rows(packed, index);
      for (int i = ceiling(search(rows.getKeysList(), from)); i < rows.getKeysCount(); i++) {
        byte[] key = rows.getKeys(i).toByteArray();
        if (Arrays.compareUnsigned(key, to) >= 0
            || !visitor.visit(key, rows.getValues(i).toByteArray())) {
          return;
        }
      }
    }
    scanUnpacked(packed, from, to, visitor);
  }

  /** It starts past the packed rows, whose deletions would cost time. */
  void scanUnpacked(Packed packed, byte[] from, byte[] to, Visitor visitor) {
    if (packed.getPacksCount() == 0) {
      running.scan(from, to, visitor);
      return;
    }
    byte[] last = packed.getPacksList().getLast().getLastKey().toByteArray();
    byte[] start =
        Arrays.compareUnsigned(from, last) > 0 ? from : Arrays.copyOf(last, last.length + 1);
    if (!packed.getComplete() && Arrays.compareUnsigned(start, to) < 0) {
      running.scan(start, to, visitor);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    running.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    running.delete(key);
  }

  @Override
  public void beforeSaving(LateWrites writes) {
    running.beforeSaving(writes);
  }

  /** An empty one if none of the unit's rows is packed. */
  Packed packed(PastUnit unit) {
    Packed packed = hasPacks ? units.get(unit) : Packed.getDefaultInstance();
    if (packed == null) {
      byte[] saved = running.get(PastUnits.key(unit).bytes());
      packed = saved == null ? Packed.getDefaultInstance() : Records.parse(saved, Packed.parser());
      if (units.size() == UNITS_KEPT) {
        units.clear();
      }
      units.put(unit, packed);
    }
    return packed;
  }

  void save(PastUnit unit, Packed packed) {
    units.remove(unit);
    if (packed.getPacksCount() == 0 && !packed.getGone()) {
      running.delete(PastUnits.key(unit).bytes());
    } else {
      running.put(PastUnits.key(unit).bytes(), packed.toByteArray());
    }
  }

  /** A unit's packs are missing together, and each would cost a round trip of its own. */
  byte[] pack(Packed packed, int index) {
    byte[] pack = packs.get(packed.getPacks(index).getId());
    if (pack == null) {
      packed
          .getPacksList()
          .subList(
              Math.max(0, index - NEIGHBOURS), Math.min(packed.getPacksCount(), index + NEIGHBOURS))
          .forEach(it -> packs.expect(it.getId()));
      throw readsOfThePast > 0 ? new MissingPack() : new IllegalStateException(STRAY_READ);
    }
    return pack;
  }

  void addPack(ByteString id, byte[] pack) {
    hasPacks = true;
    packs.put(id, pack);
    running.put(indexKey(id), new byte[] {1});
  }

  void dropPack(ByteString id) {
    decoded.remove(id);
    packs.delete(id);
    running.delete(indexKey(id));
  }

  void dropPacks(PastUnit unit, Packed left) {
    packed(unit).getPacksList().forEach(pack -> dropPack(pack.getId()));
    save(unit, left);
  }

  boolean refersTo(ByteString id) {
    return running.get(indexKey(id)) != null;
  }

  List<ByteString> packsAfter(ByteString id, int most) {
    List<ByteString> ids = new ArrayList<>();
    byte[] last = indexKey(id);
    running.scan(
        Arrays.copyOf(last, last.length + 1),
        Keys.packs().end(),
        (key, _) -> ids.add(ByteString.copyFrom(key, 1, key.length - 1)) && ids.size() < most);
    return ids;
  }

  private static byte[] indexKey(ByteString id) {
    return ByteString.copyFrom(Keys.packs().bytes()).concat(id).toByteArray();
  }

  private Packed packedAt(byte[] key) {
    PastUnit unit = PastUnits.of(key);
    return unit == null ? Packed.getDefaultInstance() : packed(unit);
  }

  private PackRows rows(Packed packed, int index) {
    // Tests and the simulator so catch a stray read even while the pack is at hand.
    assert readsOfThePast > 0 : STRAY_READ;
    ByteString id = packed.getPacks(index).getId();
    PackRows rows = decoded.get(id);
    if (rows == null) {
      rows = Records.parse(pack(packed, index), PackRows.parser());
      decoded.put(id, rows);
      if (decoded.size() > PACKS_KEPT) {
        decoded.pollFirstEntry();
      }
    }
    return rows;
  }

  private static int firstPackReaching(Packed packed, byte[] key) {
    if (packed.getPacksCount() == 0) {
      return 0;
    }
    var sought = Packed.Pack.newBuilder().setLastKey(ByteString.copyFrom(key)).build();
    return ceiling(
        Collections.binarySearch(
            packed.getPacksList(),
            sought,
            Comparator.comparing(Packed.Pack::getLastKey, PackIds.ORDER)));
  }

  private static int search(List<ByteString> keys, byte[] key) {
    return Collections.binarySearch(keys, ByteString.copyFrom(key), PackIds.ORDER);
  }

  private static int ceiling(int searched) {
    return searched < 0 ? -searched - 1 : searched;
  }
}
