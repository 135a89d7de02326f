package gavel.ledger.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.directory.Shards;
import gavel.ledger.replication.Owner;
import gavel.ledger.services.Services;
import gavel.ports.SettlementSink.BooksRead;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.Epoch;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.directory.Reconcile;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a recovered shard's hold, once the receiver has fenced the lost owners out and has booked
 * nothing of theirs since its books were read. Only the bundled receiver can say so. Any other is
 * sent {@link Marks}, and the hold ends when the operator brings books that have them. A house that
 * has its own receiver stays held until that one's books show marks too.
 */
final class BooksCheck {
  private static final long REST_MILLIS = 500;

  /** No answer to a mark is final: the receiver may yet lose it, or be mended and take it. */
  private static final long MARK_REST_MILLIS = 3000;

  static final String EPOCH_TAKEN =
      "another recovery has reached this one's epoch; take a backup, and restore it with fresh bookings";

  static final String MARK_REFUSED =
      "the receiver answers 422 to a mark. If it cannot take marks, mend it. If it can, "
          + EPOCH_TAKEN;

  private final AuctionMachine auction;
  private final Services services;
  private final LongSupplier wallTime;
  private final BooksWatch books;
  final HouseMarks houses;
  private boolean asking;
  private long restsUntil = Long.MIN_VALUE;
  private @Nullable BooksGiven answered;
  private Outcome answer = Outcome.FAILED;

  BooksCheck(
      AuctionMachine auction,
      Services services,
      LongSupplier wallTime,
      BooksWatch books,
      HouseBooks houseBooks) {
    this.books = books;
    this.auction = auction;
    this.services = services;
    this.wallTime = wallTime;
    houses =
        new HouseMarks(
            auction,
            services.loop(),
            services.houseRecords(),
            services.houseCalls(),
            wallTime,
            houseBooks);
  }

  void drive(Owner owner) {
    BooksGiven held = auction.heldHouses();
    if (held.getHousesCount() > 0 && services.loop().millis() >= restsUntil) {
      restsUntil = services.loop().millis() + REST_MILLIS;
      houses.drive(owner.shard(), owner.fencingToken(), held);
    }
    BooksGiven given = auction.unconfirmedBooks();
    if (given == null || asking || services.loop().millis() < restsUntil) {
      return;
    }
    asking = true;
    if (!given.getHousesShown()) {
      houses.drive(owner.shard(), owner.fencingToken(), auction.deliveryHolds().forHouses(given));
    }
    Consumer<Outcome> done = outcome -> answered(owner, given, outcome);
    if (!given.getRestored() && !given.hasRestore()) {
      shutOut(given, given, owner.shard(), owner.fencingToken(), done);
      return;
    }
    // The lost cluster may have had shards that this one lacks.
    BooksGiven restore = given.getRestored() ? given : given.getRestore();
    shutOut(
        given,
        restore,
        Shards.DIRECTORY,
        Epoch.start(restore.getEpoch()),
        outcome -> {
          // Another receiver may not know that one number stands for every shard.
          if (outcome == Outcome.BOOKED && (given.getByMark() || given.hasRestore())) {
            shutOut(given, given, owner.shard(), owner.fencingToken(), done);
          } else {
            done.accept(outcome);
          }
        });
  }

  /** Why the books that were given are not known to be whole, or "". */
  String trouble() {
    if (answered == null || !answered.equals(auction.unconfirmedBooks())) {
      return "";
    }
    return switch (answer) {
      case BOOKED -> {
        if (houses.areAwaited(answered)) {
          yield houses.trouble();
        }
        yield answered.getByMark() ? Marks.AWAITS_EXPORT : "";
      }
      case CONFLICT ->
          answered.getByMark()
              ? MARK_REFUSED
              : "the receiver has booked more since the bookings were read, or they are not a copy of its books";
      case FENCED -> EPOCH_TAKEN;
      case FAILED -> Troubles.failed(services.accounts().lastFailure());
    };
  }

  private void shutOut(
      BooksGiven given, BooksGiven recovery, int shard, long fencingToken, Consumer<Outcome> then) {
    Consumer<Outcome> done = books.hearing(services.accounts(), then);
    long time = wallTime.getAsLong();
    if (given.getByMark()) {
      ByteString mark = Marks.of(recovery, shard).toByteString();
      services.accounts().deliver(shard, fencingToken, time, mark, done);
    } else {
      long firstToken = Epoch.start(recovery.getEpoch());
      var read =
          new BooksRead(recovery.getId(), firstToken, given.getBookings(), given.getDigest());
      services.accounts().fence(shard, fencingToken, time, read, done);
    }
  }

  private void answered(Owner owner, BooksGiven given, Outcome outcome) {
    answered = given;
    answer = outcome;
    boolean markAnswered = given.getByMark() && outcome != Outcome.FAILED;
    restsUntil = services.loop().millis() + (markAnswered ? MARK_REST_MILLIS : REST_MILLIS);
    // An earlier build's restore says that some houses must wait, but not which.
    boolean allWait =
        houses.areAwaited(given) && given.getNamesHouses() && given.getHousesCount() == 0;
    if (outcome == Outcome.BOOKED && !given.getByMark() && !allWait) {
      Set<String> held =
          given.getHousesShown()
              ? Set.of()
              : houses.unshown(given, Reconcile.getDefaultInstance(), owner.shard());
      BooksGiven hold = auction.deliveryHolds().forHouses(given);
      owner.enqueue(
          OwnerCommands.booksRead(hold, held, auction.format()), (_, _) -> asking = false);
    } else {
      asking = false;
    }
  }
}
