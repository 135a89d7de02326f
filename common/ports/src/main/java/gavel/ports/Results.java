package gavel.ports;

import com.google.protobuf.ByteString;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** The encoded results of an entry's commands, in their order, and which of those must wait. */
public final class Results extends AbstractList<ByteString> implements RandomAccess {
  public static final Results NONE = new Results(0);

  /** A machine's reason for not deciding a command yet. Only its own owner knows what to do. */
  public interface Deferral {
    /** The result for a sender who is to try again. */
    ByteString bytes();
  }

  private final ByteString[] results;
  private int size;

  /** Made for the first, as most entries have none. */
  private @Nullable Deferral @Nullable [] deferrals;

  public Results(int commands) {
    results = new ByteString[commands];
  }

  public void append(ByteString result) {
    results[size++] = result;
  }

  public void defer(Deferral why) {
    if (deferrals == null) {
      deferrals = new Deferral[results.length];
    }
    deferrals[size] = why;
    append(why.bytes());
  }

  public void copy(Results from, int index) {
    Deferral why = from.deferralOf(index);
    if (why == null) {
      append(from.get(index));
    } else {
      defer(why);
    }
  }

  /** Why this command must wait, or null if it has been decided. */
  public @Nullable Deferral deferralOf(int index) {
    return deferrals == null ? null : deferrals[index];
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
