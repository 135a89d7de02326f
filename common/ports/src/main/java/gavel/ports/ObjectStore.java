package gavel.ports;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Where an archive lies: named objects that never change. Every call blocks, and any thread may
 * make it. A call that fails may still have taken effect. Once a call has returned, every later one
 * by anyone sees its effect.
 */
public interface ObjectStore {
  /** How many names to list at a time where their number grows with the archive. */
  int PAGE = 50_000;

  /** An object is missing, or is not what was written. Asking again will not help. */
  final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedException(String message) {
      super(message);
    }
  }

  /** Opens stores of a kind whose client is loaded only on demand. */
  interface Provider {
    /** With {@code repeats}, a call repeats what its store asks clients to repeat. */
    ObjectStore open(String url, boolean repeats);
  }

  /** Makes the place for a new archive, where that takes anything. */
  default void prepare() throws IOException {}

  /** Stores an object durably, unless one has that name. Returns whether it did. */
  boolean create(String name, ByteString content) throws IOException;

  ByteString get(String name) throws IOException;

  /** Several objects, which a store may fetch side by side. */
  default List<ByteString> get(List<String> names) throws IOException {
    List<ByteString> contents = new ArrayList<>();
    for (String name : names) {
      contents.add(get(name));
    }
    return contents;
  }

  /**
   * The first names, in order, that begin with a prefix, which ends in a slash, and sort after
   * {@code after}. There are fewer than {@code most} only if no more follow.
   */
  List<String> list(String prefix, String after, int most) throws IOException;

  /** All that begin with the prefix, in order. */
  default List<String> list(String prefix) throws IOException {
    return list(prefix, "", Integer.MAX_VALUE);
  }

  /** Whether there is such an object, which it does not fetch. */
  default boolean has(String name) throws IOException {
    String folder = name.substring(0, name.lastIndexOf('/') + 1);
    // Names in a folder are of one length, and their last character is a hexadecimal digit.
    return list(folder, name.substring(0, name.length() - 1), 16).contains(name);
  }

  /** The bytes that are left once it is over half full. Until then there is no end to them. */
  default long scarceRoom() throws IOException {
    return Long.MAX_VALUE;
  }

  /** Removes what writes that were killed before a time have left in the prefix's folders. */
  default void deleteUnfinished(String prefix, long beforeMillis) throws IOException {}

  /** Does nothing if there is no such object. */
  void delete(String name) throws IOException;
}
