package gavel.ledger.settlement;

import static gavel.auction.settlement.SettlementCommands.CLUSTERS_RECEIVER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.settlement.SettlementCommands;
import gavel.ports.Loop;
import gavel.ports.MemoryStore;
import gavel.ports.SettlementSink;
import gavel.protocol.auction.BooksPosition;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BooksWatchTest {
  private final AuctionMachine auction =
      new AuctionMachine(new MemoryStore(), AuctionMachine.Listener.NONE);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatWasSettledWithNoPositionIsWatchedInTheBundledReceiver(boolean bundled) {
    apply(OwnerCommands.upgrade());
    apply(SettlementCommands.resending(true, List.of(new HandOver("north", 1, 1).mark())));
    apply(OwnerCommands.settled(List.of(1L)));
    var watch =
        new BooksWatch(
            auction.clearance(),
            new AtOnce(),
            CLUSTERS_RECEIVER,
            () -> new Books(bundled),
            () -> 0);

    watch.drive(1, 1);
    apply(watch.settled(List.of()));

    assertThat(auction.clearance().booksPositions(CLUSTERS_RECEIVER))
        .map(BooksPosition::getBookings)
        .isEqualTo(bundled ? List.of(3L) : List.of());
  }

  private void apply(ByteString command) {
    auction.apply(1, 0, List.of(command));
  }

  private record Books(boolean isBundled) implements SettlementSink {
    @Override
    public void deliver(int shard, long token, long time, ByteString body, Consumer<Outcome> done) {
      throw new AssertionError("nothing is pending");
    }

    @Override
    public void check(
        int shard, long token, long time, List<Position> asked, Consumer<Outcome> done) {
      done.accept(Outcome.BOOKED);
    }

    @Override
    public Position position() {
      return new Position(7, 3);
    }
  }

  private static final class AtOnce implements Loop {
    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new AssertionError("the watch has no timer");
    }
  }
}
