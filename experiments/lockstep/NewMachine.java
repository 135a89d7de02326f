package lockstep;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.directory.DirectoryMachine;
import gavel.ports.MemoryStore;
import gavel.ports.Store;
import gavel.protocol.disk.Batch;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** The new build's state machine, from a token and an entry to its answers. */
public final class NewMachine implements BiFunction<Long, byte[], List<byte[]>>, Store {
  private final MemoryStore store = new MemoryStore();
  private final Map<byte[], byte[]> writes;
  private final BiFunction<Long, Batch, List<ByteString>> machine;

  /** The map brings the first rows, and then collects the writes. */
  public NewMachine(String kind, Map<byte[], byte[]> rows) {
    rows.forEach(store::put);
    rows.clear();
    writes = rows;
    if (kind.equals("auction")) {
      machine = new AuctionMachine(this, AuctionMachine.Listener.NONE)::apply;
    } else {
      var directory = new DirectoryMachine(this);
      machine = (token, batch) -> directory.apply(token, batch.getStamp(), batch.getCommandsList());
    }
  }

  @Override
  public List<byte[]> apply(Long token, byte[] entry) {
    try {
      return machine.apply(token, Batch.parseFrom(entry)).stream()
          .map(ByteString::toByteArray)
          .toList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  @Override
  public byte[] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    writes.put(key, value);
    store.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    writes.put(key, null);
    store.delete(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    store.scan(from, to, visitor);
  }
}
