package gavel.auction;

import com.google.protobuf.ByteString;
import gavel.auction.state.Answer;
import gavel.auction.state.Wait;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** The encoded results of an entry's commands, in their order, and which of those must wait. */
public final class Results extends AbstractList<ByteString> implements RandomAccess {
  private final ByteString[] results;
  private int size;

  /** Made for the first wait, as most entries have none. */
  private @Nullable Wait @Nullable [] waits;

  Results(int commands) {
    results = new ByteString[commands];
  }

  void append(ByteString result) {
    results[size++] = result;
  }

  void append(Answer answer) {
    if (answer instanceof Wait wait) {
      if (waits == null) {
        waits = new Wait[results.length];
      }
      waits[size] = wait;
    }
    append(answer.bytes());
  }

  /** Why this command must wait, or null if it has been answered. */
  public @Nullable Wait waitOf(int index) {
    return waits == null ? null : waits[index];
  }

  @Override
  public ByteString get(int index) {
    return results[Objects.checkIndex(index, size)];
  }

  @Override
  public int size() {
    return size;
  }
}
