package gavel.auction.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import gavel.ports.Store;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The store, read and written as messages. A record that is lost or damaged stops the node. */
public record Records(Store store) {
  /** Only ever copied, which is cheaper than looking one up. */
  private static final MessageDigest SHA_256 = newSha256();

  public <T> @Nullable T find(Keys key, Parser<T> parser) {
    byte[] value = store.get(key.bytes());
    return value == null ? null : parse(value, parser);
  }

  public <T> T get(Keys key, Parser<T> parser) {
    T record = find(key, parser);
    if (record == null) {
      throw new IllegalStateException("the store lacks " + Arrays.toString(key.bytes()));
    }
    return record;
  }

  public void put(Keys key, MessageLite record) {
    store.put(key.bytes(), record.toByteArray());
  }

  /** Writes an index entry, whose value is the id of a sale, lot or bidder. */
  public void putId(Keys key, String id) {
    store.put(key.bytes(), id.getBytes(UTF_8));
  }

  /** An index entry's id, or "". */
  public String findId(Keys key) {
    byte[] value = store.get(key.bytes());
    return value == null ? "" : id(value);
  }

  public void delete(Keys key) {
    store.delete(key.bytes());
  }

  /** The first pair that has the prefix, at or after {@code floor}. An empty floor finds none. */
  public Map.@Nullable Entry<byte[], byte[]> first(Keys prefix, ByteString floor) {
    var found =
        new Store.Visitor() {
          Map.@Nullable Entry<byte[], byte[]> pair;

          @Override
          public boolean visit(byte[] key, byte[] value) {
            pair = Map.entry(key, value);
            return false;
          }
        };
    scan(prefix, floor, found);
    return found.pair;
  }

  /** Visits the keys that have the prefix, from {@code floor} on. An empty floor visits none. */
  public void scan(Keys prefix, ByteString floor, Store.Visitor visitor) {
    if (!floor.isEmpty()) {
      store.scan(floor.toByteArray(), prefix.end(), visitor);
    }
  }

  /** Visits the keys that have the prefix and come after all those that start with {@code last}. */
  public void scanAfter(Keys prefix, Keys last, Store.Visitor visitor) {
    store.scan(last.end(), prefix.end(), visitor);
  }

  /**
   * Visits the next rows of some tables, which are in order, from after a key or from their start.
   * Returns the last key if it has visited {@code most}, and otherwise none.
   */
  public ByteString scanSome(
      List<Keys> tables, ByteString after, int most, BiConsumer<byte[], byte[]> visitor) {
    byte[] floor = Arrays.copyOf(after.toByteArray(), after.size() + 1);
    byte[][] last = {floor};
    int[] left = {most};
    for (Keys table : tables) {
      if (left[0] > 0 && Arrays.compareUnsigned(floor, table.end()) < 0) {
        store.scan(
            Arrays.compareUnsigned(floor, table.bytes()) > 0 ? floor : table.bytes(),
            table.end(),
            (key, value) -> {
              visitor.accept(key, value);
              last[0] = key;
              return --left[0] > 0;
            });
      }
    }
    return left[0] > 0 ? ByteString.EMPTY : ByteString.copyFrom(last[0]);
  }

  public static String id(byte[] value) {
    return new String(value, UTF_8);
  }

  public static <T> T parse(byte[] value, Parser<T> parser) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a stored record is damaged", e);
    }
  }

  public static byte[] sha256(byte[] bytes) {
    try {
      return ((MessageDigest) SHA_256.clone()).digest(bytes);
    } catch (CloneNotSupportedException e) {
      throw new AssertionError("the JDK's SHA-256 can be copied", e);
    }
  }

  private static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
