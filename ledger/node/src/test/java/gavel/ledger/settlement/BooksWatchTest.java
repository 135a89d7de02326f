package gavel.ledger.settlement;

import static gavel.auction.settlement.SettlementCommands.CLUSTERS_RECEIVER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.house.HouseDesk;
import gavel.auction.settlement.SettlementCommands;
import gavel.directory.DirectoryMachine;
import gavel.ports.HouseCalls;
import gavel.ports.Loop;
import gavel.ports.MemoryStore;
import gavel.ports.SettlementSink;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.BooksPosition;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.OwnerCommand.HouseReceiver;
import gavel.protocol.house.HouseCommand;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BooksWatchTest {
  private final AuctionMachine auction =
      new AuctionMachine(new MemoryStore(), AuctionMachine.Listener.NONE);
  private final HouseBooks houseBooks = new HouseBooks(auction, new AtOnce(), () -> 0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatWasSettledWithNoPositionIsWatchedInTheBundledReceiver(boolean bundled) {
    apply(OwnerCommands.upgrade());
    apply(SettlementCommands.resending(true, List.of(new HandOver("north", 1, 1).mark())));
    apply(OwnerCommands.settled(List.of(1L)));
    var watch = new BooksWatch(auction.deliveryHolds(), new AtOnce(), CLUSTERS_RECEIVER, () -> 0);

    watch.drive(1, 1, () -> new Books(bundled));
    apply(watch.settled(List.of()));

    assertThat(auction.deliveryHolds().booksPositions(CLUSTERS_RECEIVER))
        .map(BooksPosition::getBookings)
        .isEqualTo(bundled ? List.of(3L) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHousesNewUrlIsWatchedAtOnceIfItTakesOverCharges(boolean replaces) {
    apply(OwnerCommands.upgrade());
    move(1, "first", "");
    var made = HouseCommand.newBuilder();
    made.getHandedOverBuilder().setHouse("north").setRevision(1);
    apply(HouseDesk.command(made));
    move(2, "second", replaces ? "first" : "");

    houseBooks.at("north", "second").drive(1, 1, () -> new Books(true));

    assertThat(positionsAt("second")).hasSize(replaces ? 1 : 0);
  }

  @Test
  void whatARecoveryReadInAHousesBooksIsWatchedFromItsMark() {
    apply(OwnerCommands.upgrade());
    move(1, "first", "");
    var directory = new DirectoryMachine(new MemoryStore());

    new HouseMarks(auction, new AtOnce(), directory::houses, new Bundled(), () -> 0, houseBooks)
        .drive(1, 1, BooksGiven.newBuilder().setId(1).setEpoch(1).setRestored(true).build());

    assertThat(positionsAt("first")).map(BooksPosition::getBookings).containsExactly(3L);
  }

  private void move(long revision, String url, String replaces) {
    var command = HouseCommand.newBuilder();
    var change =
        command.getCopyBuilder().addChangesBuilder().setHouse("north").setRevision(revision);
    change.getAccountsBuilder().setUrl(url).setRevision(revision);
    change.setAt(revision).getReplacedBuilder().setUrl(replaces);
    apply(HouseDesk.command(command));
  }

  private List<BooksPosition> positionsAt(String url) {
    apply(houseBooks.at("north", url).settled(List.of()));
    return auction
        .deliveryHolds()
        .booksPositions(HouseReceiver.newBuilder().setHouse("north").setUrl(url).build());
  }

  private void apply(ByteString command) {
    auction.apply(1, 0, List.of(command));
  }

  private static final class Bundled implements HouseCalls {
    @Override
    public SettlementSink accounts(String house, Target target) {
      return new Books(true);
    }

    @Override
    public String namedCluster() {
      return "";
    }

    @Override
    public String idOf(FeedEvent event) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String refusal(String url) {
      throw new UnsupportedOperationException();
    }

    @Override
    public EventSink webhook(String house, String id, Target target) {
      throw new UnsupportedOperationException();
    }
  }

  private static final class Books implements SettlementSink {
    private final boolean bundled;
    private boolean asked;

    Books(boolean bundled) {
      this.bundled = bundled;
    }

    @Override
    public void announce(long time) {
      asked = true;
    }

    @Override
    public boolean isBundled() {
      return asked && bundled;
    }

    @Override
    public void deliver(int shard, long token, long time, ByteString body, Consumer<Outcome> done) {
      done.accept(Outcome.BOOKED);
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
    public void schedule(long delayNanos, Runnable task) {}
  }
}
