package gavel.ledger.disk;

import gavel.ports.Store;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One keyspace of a {@link Database}, for {@link Database#read}. */
public record ReadOnlyStore(
    Function<byte[], byte @Nullable []> values, BiFunction<byte[], byte[], Database.Cursor> cursors)
    implements Store {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return values.apply(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    try (Database.Cursor cursor = cursors.apply(from, to)) {
      boolean wanted = true;
      while (wanted && cursor.next()) {
        wanted = visitor.visit(cursor.key(), cursor.value());
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    throw new IllegalStateException("a read tried to write");
  }

  @Override
  public void delete(byte[] key) {
    put(key, Database.DELETED);
  }
}
