package gavel.directory;

import com.google.protobuf.ByteString;
import gavel.ports.Store;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A store whose rows are facts, and which forgets all those of earlier epochs in one step. They are
 * hidden at once, and deleted by sweeps.
 */
final class EpochStore implements Store {
  /** While rows are hidden: the key at which the next sweep starts. */
  private static final byte[] SWEEP_FROM = {1, 1};

  // The keys of facts lie between these.
  private static final byte[] FIRST = {2};
  private static final byte[] END = {Byte.MAX_VALUE};

  private final Store store;
  private final LongSupplier revision;
  private byte @Nullable [] sweepFrom;

  /**
   * @param revision one in the present epoch
   */
  EpochStore(Store store, LongSupplier revision) {
    this.store = store;
    this.revision = revision;
    sweepFrom = store.get(SWEEP_FROM);
  }

  /** Call when the epoch has risen. */
  void hideEarlierEpochs() {
    sweepFrom = FIRST;
    store.put(SWEEP_FROM, FIRST);
  }

  /** Deletes the hidden ones among the next rows, if any are left. */
  void sweep(int rows) {
    if (sweepFrom == null) {
      return;
    }
    List<byte[]> seen = new ArrayList<>();
    List<byte[]> hidden = new ArrayList<>();
    store.scan(
        sweepFrom,
        END,
        (key, value) -> {
          if (isHidden(value)) {
            hidden.add(key);
          }
          return seen.add(key) && seen.size() < rows;
        });
    hidden.forEach(store::delete);
    if (seen.size() < rows) {
      sweepFrom = null;
      store.delete(SWEEP_FROM);
    } else {
      sweepFrom = seen.getLast();
      store.put(SWEEP_FROM, sweepFrom);
    }
  }

  private boolean isHidden(byte[] row) {
    return sweepFrom != null
        && Epoch.of(DirectoryRecords.parse(Fact.parser(), ByteString.copyFrom(row)).getRevision())
            < Epoch.of(revision.getAsLong());
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] row = store.get(key);
    return row == null || isHidden(row) ? null : row;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    store.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    store.delete(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
    store.scan(from, to, (key, value) -> isHidden(value) || visitor.visit(key, value));
  }
}
