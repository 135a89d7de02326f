package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.store.HouseBytes;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** About how much each house's terms, lots, bidders and stored answers take in this shard. */
public final class StoredBytes {
  /** About what a record's keys and its line of history take. */
  private static final int OVERHEAD_BYTES = 256;

  /** About what a bid takes, with its key. Its house's log counts them already. */
  public static final long EVENT_BYTES = 128;

  private final Records records;
  private final Shard shard;
  private final Set<String> unsaved = new TreeSet<>();

  private final Map<String, Long> addedToSales = new TreeMap<>();

  /** Null until they are asked for. */
  private @Nullable Map<String, Long> byHouse;

  StoredBytes(Records records, Shard shard) {
    this.records = records;
    this.shard = shard;
  }

  /** A record that replaces another counts in full, since the history keeps what changed. */
  public void add(String house, int bytes) {
    if (shard.features().countsHousesBytes()) {
      change(house, (long) OVERHEAD_BYTES + bytes);
    }
  }

  /** Likewise, for a record that goes when its sale is deleted. */
  public void add(String house, String sale, int bytes) {
    add(house, bytes);
    if (shard.features().completesDeletions()) {
      addedToSales.merge(sale, (long) bytes, Long::sum);
    }
  }

  /** Call before a sale of the entry is saved. What was added to any other is never given back. */
  void noteIn(Sale sale) {
    Long added = addedToSales.isEmpty() ? null : addedToSales.remove(sale.id);
    if (added != null && !sale.state.getDeleted()) {
      sale.state.setStoredBytes(sale.state.getStoredBytes() + added);
    }
  }

  /** For a sale that is being deleted. Its lines of history stay, and so does their count. */
  void giveBack(Sale sale) {
    if (sale.state.getStoredBytes() > 0) {
      change(sale.record().getHouse(), -sale.state.getStoredBytes());
    }
  }

  void giveBackEvents(String house, int events) {
    if (shard.features().completesDeletions()) {
      change(house, -EVENT_BYTES * events);
    }
  }

  private void change(String house, long bytes) {
    read().merge(house, bytes, Long::sum);
    unsaved.add(house);
  }

  /** Call at the end of an entry. */
  void save() {
    for (String house : unsaved) {
      var record = HouseBytes.newBuilder().setHouse(house).setBytes(read().getOrDefault(house, 0L));
      records.put(Keys.houseBytes().text(house), record.build());
    }
    unsaved.clear();
    addedToSales.clear();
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
