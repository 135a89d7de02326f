package gavel.ports;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One replica's packs: bytes that never change, which hold the rows of past sales outside its
 * {@link Store}. A replica may lack any of them, so applying an entry never reads one. An entry's
 * changes here become durable with its changes to the store. See journal/past-sales.md.
 */
public interface Packs {
  /** For a machine that is given no entry which makes a pack. */
  Packs NONE = readOnly(_ -> null, _ -> {});

  byte @Nullable [] get(ByteString id);

  /** A read is likely to need this one soon. */
  default void expect(ByteString id) {}

  void put(ByteString id, byte[] pack);

  void delete(ByteString id);

  static Packs readOnly(Function<ByteString, byte @Nullable []> read, Consumer<ByteString> expect) {
    return new Packs() {
      @Override
      public void expect(ByteString id) {
        expect.accept(id);
      }

      @Override
      public byte @Nullable [] get(ByteString id) {
        return read.apply(id);
      }

      @Override
      public void put(ByteString id, byte[] pack) {
        throw new IllegalStateException("these packs can only be read");
      }

      @Override
      public void delete(ByteString id) {
        throw new IllegalStateException("these packs can only be read");
      }
    };
  }
}
