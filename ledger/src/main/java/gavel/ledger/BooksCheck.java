package gavel.ledger;

import gavel.auction.AuctionMachine;
import gavel.directory.Epochs;
import gavel.directory.Shards;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.BooksGiven;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a recovered shard's hold, once the receiver has fenced the lost owners out and has booked
 * nothing of theirs since its books were read.
 */
final class BooksCheck {
  private static final long REST_MILLIS = 500;

  private final AuctionMachine auction;
  private final Services services;
  private final LongSupplier wallTime;
  private boolean asking;
  private long restsUntil = Long.MIN_VALUE;
  private @Nullable BooksGiven answered;
  private Outcome answer = Outcome.FAILED;

  BooksCheck(AuctionMachine auction, Services services, LongSupplier wallTime) {
    this.auction = auction;
    this.services = services;
    this.wallTime = wallTime;
  }

  void drive(Owner owner) {
    BooksGiven given = auction.unconfirmedBooks();
    if (given == null || asking || services.loop().millis() < restsUntil) {
      return;
    }
    asking = true;
    services
        .accounts()
        .fence(
            given.getRestored() ? Shards.DIRECTORY : owner.shard(),
            given.getRestored() ? Epochs.start(given.getEpoch()) : owner.token(),
            wallTime.getAsLong(),
            given.getBookings(),
            outcome -> services.loop().execute(() -> answered(owner, given, outcome)));
  }

  /** Why the receiver has not confirmed the books that were given, or "". */
  String trouble() {
    if (answered == null || !answered.equals(auction.unconfirmedBooks())) {
      return "";
    }
    return switch (answer) {
      case BOOKED -> "";
      case CONFLICT -> "the receiver has booked more since the bookings were read";
      case FENCED -> Troubles.FENCED;
      case FAILED -> Troubles.failed(services.accounts().lastFailure());
    };
  }

  private void answered(Owner owner, BooksGiven given, Outcome outcome) {
    answered = given;
    answer = outcome;
    restsUntil = services.loop().millis() + REST_MILLIS;
    if (outcome == Outcome.BOOKED) {
      owner.enqueue(AuctionMachine.booksRead(given.getEpoch()), (_, _) -> asking = false);
    } else {
      asking = false;
    }
  }
}
