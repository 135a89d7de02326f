package gavel.accounts;

import static gavel.accounts.Samples.deliver;
import static gavel.accounts.Samples.sold;
import static gavel.ports.SettlementSink.Outcome.BOOKED;
import static gavel.ports.SettlementSink.Outcome.CONFLICT;
import static gavel.ports.SettlementSink.Outcome.FENCED;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.SettlementSink.BooksRead;
import gavel.ports.SettlementSink.Outcome;
import gavel.ports.SettlementSink.Position;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fences, and books that have been put back or emptied. */
class ReceiverRecoveryTest extends ReceiverFixture {
  @Test
  void aFenceRisesOnlyOnceAllThatTheShardBookedHasBeenRead() throws Exception {
    send(5, sold(1));
    assertThat(fence(1, 9, 0)).isEqualTo(CONFLICT);
    assertThat(send(5, sold(2))).as("the owner is alive, and not shut out").isEqualTo(BOOKED);
    assertThat(deliver(sink, 2, 1, sold(3)).get()).isEqualTo(BOOKED);

    assertThat(fence(1, 9, 2)).as("another shard's booking is no obstacle").isEqualTo(BOOKED);

    assertThat(send(5, sold(4))).isEqualTo(FENCED);
    assertThat(fence(1, 8, 3)).isEqualTo(FENCED);
  }

  @Test
  void aCopyOfOtherBooksIsNotConfirmedHoweverLongItIs(@TempDir Path rebuilt) throws Exception {
    send(5, sold(1));
    send(5, sold(2));
    var oldCopy = new BooksRead(1, 9, 2, Bookings.digest(data, 2));
    stop();
    data = rebuilt;
    start();

    for (int lot = 3; lot <= 4; lot++) {
      send(5, sold(lot));
      assertThat(fence(1, 9, oldCopy)).isEqualTo(CONFLICT);
    }
    assertThat(fence(2, 9, oldCopy)).as("a shard that has booked nothing here").isEqualTo(BOOKED);
    assertThat(fence(1, 9, 2)).isEqualTo(BOOKED);
  }

  @Test
  void aRestoresFenceShutsOutShardsThatItDoesNotKnow() throws Exception {
    deliver(sink, 7, 1, sold(1)).get();
    assertThat(fence(Fence.EVERY_SHARD, 100, 0)).isEqualTo(CONFLICT);
    assertThat(fence(Fence.EVERY_SHARD, 100, 1)).isEqualTo(BOOKED);

    assertThat(deliver(sink, 8, 99, sold(2)).get()).isEqualTo(FENCED);
    assertThat(send(101, sold(3))).isEqualTo(BOOKED);
    assertThat(fence(Fence.EVERY_SHARD, 100, 1)).as("a later shard's call").isEqualTo(BOOKED);
  }

  @Test
  void aSecondRestoreInOneEpochIsNotConfirmed() throws Exception {
    assertThat(fence(Fence.EVERY_SHARD, 100, new BooksRead(1, 100, 0, 0))).isEqualTo(BOOKED);
    assertThat(send(101, sold(1))).isEqualTo(BOOKED);

    assertThat(fence(Fence.EVERY_SHARD, 100, new BooksRead(2, 100, 0, 0))).isEqualTo(FENCED);
    assertThat(fence(Fence.EVERY_SHARD, 100, new BooksRead(2, 100, 1, 0))).isEqualTo(FENCED);
    assertThat(fence(Fence.EVERY_SHARD, 200, new BooksRead(3, 200, 1, 0))).isEqualTo(BOOKED);
  }

  @Test
  void noRecoveryIsConfirmedInAnEpochThatHasSoldSomething() throws Exception {
    assertThat(send(150, sold(1))).isEqualTo(BOOKED);

    assertThat(fence(Fence.EVERY_SHARD, 100, new BooksRead(1, 100, 0, 0))).isEqualTo(FENCED);
    assertThat(fence(1, 160, new BooksRead(2, 100, 1, 0))).isEqualTo(FENCED);
    assertThat(fence(2, 160, new BooksRead(2, 100, 1, 0))).as("another shard").isEqualTo(BOOKED);
  }

  @Test
  void booksThatWerePutBackAreKnownEvenOnceTheyHaveGrownAgain(@TempDir Path copy) throws Exception {
    Position first = book(1);
    try (SqliteDatabase live = SqliteDatabase.open(data)) {
      live.update("VACUUM INTO ?", copy.resolve(SqliteDatabase.FILE).toString());
    }
    Position second = book(2);
    restartOn(data);
    assertThat(check(first, second, book(3))).isEqualTo(BOOKED);

    restartOn(copy);
    book(4);

    assertThat(check(first, book(5))).isEqualTo(BOOKED);
    assertThat(check(second)).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void emptiedBooksAreKnown(@TempDir Path empty) throws Exception {
    Position first = book(1);

    restartOn(empty);

    assertThat(check(first, book(1))).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void aChargeIsNotBookedWithoutWhatItMustFollow(@TempDir Path empty) throws Exception {
    Position first = book(1);
    assertThat(sendAfter(first, 2)).isEqualTo(BOOKED);

    restartOn(empty);

    assertThat(sendAfter(first, 3)).isEqualTo(Outcome.FAILED);
    assertThat(balances()).isEmpty();
  }

  @Test
  void aLowerTokenMayRepeatButNotAddEvenAfterARestart() throws Exception {
    assertThat(send(5, sold(1))).isEqualTo(BOOKED);
    assertThat(send(6, sold(1))).isEqualTo(BOOKED);
    stop();
    start();
    assertThat(send(5, sold(1))).isEqualTo(BOOKED);
    assertThat(send(5, sold(2))).isEqualTo(FENCED);
    assertThat(deliver(sink, 2, 1, sold(3)).get()).as("another shard").isEqualTo(BOOKED);
    assertThat(ids("settlements")).containsExactly("st_1", "st_3");
  }

  private Outcome sendAfter(Position after, int lot) throws Exception {
    var outcome = new CompletableFuture<Outcome>();
    var body = sold(lot).build().toByteString();
    sink.deliver(1, 1, System.currentTimeMillis(), body, List.of(after), outcome::complete);
    return outcome.get();
  }

  private void restartOn(Path folder) throws Exception {
    stop();
    data = folder;
    start();
  }

  private Position book(int lot) throws Exception {
    assertThat(send(1, sold(lot))).isEqualTo(BOOKED);
    return Objects.requireNonNull(sink.position());
  }

  private Outcome check(Position... positions) throws Exception {
    var outcome = new CompletableFuture<Outcome>();
    sink.check(1, 1, System.currentTimeMillis(), List.of(positions), outcome::complete);
    return outcome.get();
  }

  private Outcome fence(int shard, long token, long bookings) throws Exception {
    return fence(shard, token, new BooksRead(1, token, bookings, Bookings.digest(data, bookings)));
  }

  private Outcome fence(int shard, long token, BooksRead read) throws Exception {
    var outcome = new CompletableFuture<Outcome>();
    sink.fence(shard, token, System.currentTimeMillis(), read, outcome::complete);
    return outcome.get();
  }
}
