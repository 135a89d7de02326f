package gavel.ledger.archive;

import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.ports.Background;
import gavel.ports.Deadlines;
import gavel.protocol.Epoch;
import gavel.protocol.house.HouseState;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * Ends the hold of a shard whose log has all of its archive. The lost owners settled only what they
 * had archived, so the books have nothing to add, once they show that the store has kept its end.
 */
public final class VouchEnd {
  /** The trouble of a shard that needs only the operator's word that the store has lost nothing. */
  public static final String UNCOMPARED =
      "a receiver cannot say how far it has booked, so the vouch needs --bookings, or"
          + " --whole-archive if the store has lost nothing";

  /** Between two generations, closes may have been settled with no archive. */
  static final String RENEWED =
      "the archive was renewed, and has yet to show what was settled since, so the vouch needs --bookings";

  static final String UNSHOWN =
      "the archive does not show that this shard has every settled close, so the vouch needs --bookings";

  private final Replica replica;
  private final Owner owner;
  private final Background background;
  private final Services services;

  /** The trouble if some receiver cannot say how far it has booked. */
  private final String uncompared;

  private final Background.Job<Long> archivesEnd;
  private long nextAttempt = Long.MIN_VALUE;
  private String trouble = "";

  VouchEnd(
      Replica replica,
      Owner owner,
      Background background,
      Services services,
      boolean renewed,
      Background.Job<Long> archivesEnd) {
    uncompared = renewed ? RENEWED : UNCOMPARED;
    this.replica = replica;
    this.owner = owner;
    this.background = background;
    this.services = services;
    this.archivesEnd = archivesEnd;
  }

  /** Why the hold goes on, or "". */
  String trouble() {
    return trouble;
  }

  void advance() {
    if (replica.clock().now() < nextAttempt) {
      return;
    }
    nextAttempt = Long.MAX_VALUE;
    background.run(
        this::compareWithBooks,
        found -> {
          trouble = found.isEmpty() && housesBook() ? uncompared : found;
          if (trouble.isEmpty() && owner.equals(replica.owner())) {
            release();
          }
        },
        failure -> {
          nextAttempt = replica.clock().now() + Deadlines.SEAL_POLL;
          trouble =
              "the vouch waits until the archive can be compared with the receiver's books (%s)"
                  .formatted(failure.getMessage());
        });
  }

  private String compareWithBooks() throws IOException {
    OptionalLong booked = services.accounts().latestBooking(replica.shard());
    if (booked.isEmpty()) {
      return uncompared;
    }
    if (booked.getAsLong() > archivesEnd.run()) {
      return "the books have a close that the archive lacks, so the vouch needs --bookings";
    }
    return services.accounts().hasHandOvers() ? uncompared : "";
  }

  /** Either the shard or the directory may have lost a house's address. */
  private boolean housesBook() {
    return auction().houses().all().values().stream().anyMatch(HouseState::hasAccounts)
        || !services.houseRecords().get().accounts().isEmpty();
  }

  private AuctionMachine auction() {
    return (AuctionMachine) replica.state().machine();
  }

  private void release() {
    for (String sale : auction().listings().unretired()) {
      owner.enqueue(OwnerCommands.reconciled(sale), (_, _) -> {});
    }
    owner.enqueue(OwnerCommands.booksRead(Epoch.of(owner.fencingToken())), (_, _) -> {});
  }
}
