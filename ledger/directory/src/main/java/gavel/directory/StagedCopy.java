package gavel.directory;

import com.google.protobuf.ByteString;
import gavel.ports.Store;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Facts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a later epoch, kept beside the original records until all of it has been logged. So
 * whenever an owner falls, its successor has one of the two whole.
 */
final class StagedCopy {
  /** While anything is staged: the last page, less its facts. */
  private static final byte[] LAST = {1, 4};

  // The pages' keys lie between these.
  private static final byte[] PAGES = {1, 5};
  private static final byte[] END = {1, 6};

  private final Store store;

  StagedCopy(Store store) {
    this.store = store;
  }

  void add(Change.Stage stage) {
    if (isWhole()) {
      return;
    }
    Facts last = last();
    if (stage.getAfter() == 0) {
      discard();
    } else if (last == null || last.getThrough() != stage.getAfter()) {
      return;
    }
    byte[] key = ByteBuffer.allocate(10).put(PAGES).putLong(stage.getAfter()).array();
    store.put(key, stage.getPage().toByteArray());
    store.put(LAST, stage.getPage().toBuilder().clearFacts().build().toByteArray());
  }

  /** Whether the last page has come, and has yet to be taken. */
  boolean isWhole() {
    Facts last = last();
    return last != null && !last.getMore();
  }

  /** Removes and returns the first page, if the copy is whole. */
  @Nullable Facts take() {
    if (!isWhole()) {
      return null;
    }
    byte[] key = keys(1).getFirst();
    Facts page = read(key);
    store.delete(key);
    if (keys(1).isEmpty()) {
      store.delete(LAST);
    }
    return page;
  }

  void discard() {
    if (last() != null) {
      keys(Integer.MAX_VALUE).forEach(store::delete);
      store.delete(LAST);
    }
  }

  private @Nullable Facts last() {
    return read(LAST);
  }

  private @Nullable Facts read(byte[] key) {
    byte[] row = store.get(key);
    return row == null ? null : DirectoryRecords.parse(Facts.parser(), ByteString.copyFrom(row));
  }

  private List<byte[]> keys(int most) {
    List<byte[]> keys = new ArrayList<>();
    store.scan(PAGES, END, (key, _) -> keys.add(key) && keys.size() < most);
    return keys;
  }
}
