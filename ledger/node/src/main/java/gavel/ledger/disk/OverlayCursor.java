package gavel.ledger.disk;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cursor with newer changes laid over it. */
final class OverlayCursor implements Database.Cursor {
  private final Database.Cursor under;
  private final Iterator<Map.Entry<byte[], byte[]>> changes;
  private Map.@Nullable Entry<byte[], byte[]> nextChange;
  private boolean underUsed = true;
  private boolean underHasPair;
  private byte[] key = {};
  private byte[] value = {};

  OverlayCursor(Database.Cursor under, Iterator<Map.Entry<byte[], byte[]>> changes) {
    this.under = under;
    this.changes = changes;
  }

  @Override
  public boolean next() {
    while (true) {
      if (underUsed) {
        underHasPair = under.next();
        underUsed = false;
      }
      if (nextChange == null && changes.hasNext()) {
        nextChange = changes.next();
      }
      if (nextChange == null && !underHasPair) {
        return false;
      }
      int order =
          nextChange == null
              ? 1
              : underHasPair ? Arrays.compareUnsigned(nextChange.getKey(), under.key()) : -1;
      underUsed = order >= 0;
      if (order > 0) {
        key = under.key();
        value = under.value();
        return true;
      }
      key = requireNonNull(nextChange).getKey();
      value = nextChange.getValue();
      nextChange = null;
      if (!Database.isDeleted(value)) {
        return true;
      }
    }
  }

  @Override
  public byte[] key() {
    return key;
  }

  @Override
  public byte[] value() {
    return value;
  }

  @Override
  public void close() {
    under.close();
  }
}
