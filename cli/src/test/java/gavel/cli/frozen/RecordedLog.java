package gavel.cli.frozen;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import gavel.auction.AuctionMachine;
import gavel.auction.state.Cache;
import gavel.directory.DirectoryMachine;
import gavel.ports.MemoryStore;
import gavel.ports.Packs;
import gavel.protocol.auction.Command;
import gavel.protocol.directory.Change;
import gavel.protocol.disk.Batch;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one state machine applied to an empty store, and what came of them.
 *
 * @param origin the test that made them
 * @param rows a checksum of the store at the end
 */
record RecordedLog(String origin, boolean ofDirectory, List<Entry> entries, long rows) {
  record Entry(long token, Batch batch, List<ByteString> answers) {}

  /** No entry reads a pack, and the rows have each one's digest. */
  private static final class NoPacks implements Packs {
    @Override
    public byte @Nullable [] get(ByteString id) {
      return null;
    }

    @Override
    public void put(ByteString id, byte[] pack) {}

    @Override
    public void delete(ByteString id) {}
  }

  /** The same entries, with what this build makes of them. */
  RecordedLog replayed() {
    var store = new MemoryStore();
    Function<Entry, List<ByteString>> machine = machine(store);
    List<Entry> again =
        entries.stream().map(it -> new Entry(it.token, it.batch, machine.apply(it))).toList();
    var checksum = new CRC32C();
    store.scan(
        new byte[] {0},
        new byte[] {-1, -1},
        (key, value) -> {
          checksum.update(key);
          checksum.update(value);
          return true;
        });
    return new RecordedLog(origin, ofDirectory, again, checksum.getValue());
  }

  private Function<Entry, List<ByteString>> machine(MemoryStore store) {
    if (ofDirectory) {
      var directory = new DirectoryMachine(store);
      return it -> directory.apply(it.token, it.batch.getStamp(), it.batch.getCommandsList());
    }
    var cache = new Cache(Cache.DEFAULT_BYTES);
    var auction = new AuctionMachine(store, new NoPacks(), AuctionMachine.Listener.NONE, cache);
    return it -> auction.apply(it.token, it.batch);
  }

  /** Flat bids and garbage are left out. */
  Stream<Message> commands(Entry entry) {
    return decoded(ofDirectory ? Change.parser() : Command.parser(), entry.batch.getCommandsList());
  }

  static Stream<Message> decoded(Parser<? extends Message> parser, List<ByteString> messages) {
    return messages.stream()
        .flatMap(
            bytes -> {
              try {
                return Stream.<Message>of(parser.parseFrom(bytes));
              } catch (InvalidProtocolBufferException _) {
                return Stream.empty();
              }
            });
  }

  void write(DataOutputStream out) throws IOException {
    out.writeUTF(origin);
    out.writeBoolean(ofDirectory);
    out.writeInt(entries.size());
    for (Entry entry : entries) {
      out.writeLong(entry.token);
      entry.batch.writeDelimitedTo(out);
      Batch.newBuilder().addAllCommands(entry.answers).build().writeDelimitedTo(out);
    }
    out.writeLong(rows);
  }

  static List<RecordedLog> readAll(byte[] bytes) throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(bytes));
    List<RecordedLog> logs = new ArrayList<>();
    while (in.available() > 0) {
      String origin = in.readUTF();
      boolean ofDirectory = in.readBoolean();
      List<Entry> entries = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        long token = in.readLong();
        Batch batch = Batch.parseDelimitedFrom(in);
        entries.add(new Entry(token, batch, Batch.parseDelimitedFrom(in).getCommandsList()));
      }
      logs.add(new RecordedLog(origin, ofDirectory, entries, in.readLong()));
    }
    return logs;
  }
}
