package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.store.HouseBytes;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** About how much each house's terms, lots, bidders and stored answers take in this shard. */
public final class StoredBytes {
  /** About what a record's keys and its line of history take. */
  private static final int OVERHEAD_BYTES = 256;

  private final Records records;
  private final Shard shard;
  private final Set<String> unsaved = new TreeSet<>();

  /** Null until they are asked for. */
  private @Nullable Map<String, Long> byHouse;

  StoredBytes(Records records, Shard shard) {
    this.records = records;
    this.shard = shard;
  }

  /** A record that replaces another counts in full, since the history keeps what changed. */
  public void add(String house, int bytes) {
    if (shard.features().countsHousesBytes()) {
      read().merge(house, (long) OVERHEAD_BYTES + bytes, Long::sum);
      unsaved.add(house);
    }
  }

  /** Call at the end of an entry. */
  void save() {
    for (String house : unsaved) {
      var record = HouseBytes.newBuilder().setHouse(house).setBytes(read().getOrDefault(house, 0L));
      records.put(Keys.houseBytes().text(house), record.build());
    }
    unsaved.clear();
  }

  public Map<String, Long> byHouse() {
    return Collections.unmodifiableMap(read());
  }

  private Map<String, Long> read() {
    if (byHouse == null) {
      Map<String, Long> read = new HashMap<>();
      records.scan(
          Keys.houseBytes(),
          ByteString.copyFrom(Keys.houseBytes().bytes()),
          (_, value) -> {
            HouseBytes each = Records.parse(value, HouseBytes.parser());
            read.put(each.getHouse(), each.getBytes());
            return true;
          });
      byHouse = read;
    }
    return byHouse;
  }
}
