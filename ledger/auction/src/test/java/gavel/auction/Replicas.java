package gavel.auction;

import static gavel.auction.Saleroom.parse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import gavel.auction.state.Cache;
import gavel.ports.MemoryStore;
import gavel.ports.Store;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.disk.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Three machines that apply the same log. One keeps everything in memory and is read from at will.
 * One keeps nothing, is never read from, and is rebuilt from its store at random. The third keeps a
 * little, and puts off every write that it may.
 */
public final class Replicas {
  public final Saleroom room;
  private final MemoryStore coldStore = new MemoryStore();
  private final Random random;
  private AuctionMachine cold = rebuild();
  private final LateStore lateStore = new LateStore();
  private final AuctionMachine late =
      new AuctionMachine(lateStore, AuctionMachine.Listener.NONE, new Cache(30_000));

  public Replicas(Random random) {
    this(random, AuctionMachine.FORMAT);
  }

  public Replicas(Random random, int format) {
    this.random = random;
    room = Saleroom.inFormat(format);
    cold.apply(1, 0, List.of(OwnerCommands.upgrade(format)));
    late.apply(1, 0, List.of(OwnerCommands.upgrade(format)));
  }

  public List<ByteString> apply(List<ByteString> entry) {
    return apply(entry, 0);
  }

  /** The same for commands that were read this long ago, and have held the final time back. */
  public List<ByteString> apply(List<ByteString> commands, int waitedMs) {
    var batch = Batch.newBuilder().setStamp(room.now).setWatermarkLagMs(waitedMs);
    commands.forEach(command -> batch.addCommands(command).addWaitedMs(waitedMs));
    Batch entry = batch.build();
    if (random.nextInt(10) == 0) {
      cold = rebuild();
    }
    List<ByteString> results = room.machine.apply(1, entry);
    assertThat(cold.apply(1, entry)).isEqualTo(results);
    assertThat(late.apply(1, entry)).isEqualTo(results);
    assertThat(cold.nextDeadline()).isEqualTo(room.machine.nextDeadline());
    return results;
  }

  Result send(Command.Builder command) {
    return parse(apply(List.of(command.build().toByteString())).getFirst());
  }

  public void assertSameBytes() {
    assertSameRows(coldStore);
    assertSameRows(lateStore.save());
  }

  /** Row by row, so that a failure shows the one that differs. */
  private void assertSameRows(Store store) {
    List<ByteString> expected = contents(room.store);
    List<ByteString> actual = contents(store);
    for (int i = 0; i < Math.min(expected.size(), actual.size()); i++) {
      assertThat(TextFormat.escapeBytes(actual.get(i)))
          .as("under %s", expected.get(i - i % 2))
          .isEqualTo(TextFormat.escapeBytes(expected.get(i)));
    }
    assertThat(actual).hasSameSizeAs(expected);
  }

  static List<ByteString> contents(Store store) {
    List<ByteString> contents = new ArrayList<>();
    store.scan(
        new byte[] {0},
        new byte[] {(byte) 0xff},
        (key, value) ->
            contents.addAll(List.of(ByteString.copyFrom(key), ByteString.copyFrom(value))));
    return contents;
  }

  private AuctionMachine rebuild() {
    return new AuctionMachine(coldStore, AuctionMachine.Listener.NONE, new Cache(0));
  }
}
