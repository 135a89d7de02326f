package gavel.ledger.archive;

import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.ledger.replication.Replica;
import gavel.ledger.requests.Owner;
import gavel.ports.Background;
import gavel.ports.Deadlines;
import gavel.ports.SettlementSink;
import gavel.protocol.Epoch;

/**
 * Ends the hold of a shard whose log has all of its archive. The lost owners settled only what they
 * had archived, so the books have nothing to add, unless they show that the store has lost its end.
 */
final class VouchEnd {
  private final Replica replica;
  private final Owner owner;
  private final Background background;
  private final Background.Job<Boolean> isWhole;
  private long nextAttempt = Long.MIN_VALUE;
  private String trouble = "";

  VouchEnd(
      Replica replica,
      Owner owner,
      Background background,
      SettlementSink receiver,
      Background.Job<Long> archivesEnd) {
    this.replica = replica;
    this.owner = owner;
    this.background = background;
    isWhole = () -> receiver.latestBooking(replica.shard()) <= archivesEnd.run();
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
        isWhole,
        whole -> {
          trouble =
              whole
                  ? ""
                  : "the books have a close that the archive lacks, so the vouch needs --bookings";
          if (whole && owner.equals(replica.owner())) {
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

  private void release() {
    var auction = (AuctionMachine) replica.state().machine();
    for (String sale : auction.houses("", Integer.MAX_VALUE).keySet()) {
      owner.enqueue(OwnerCommands.reconciled(sale), (_, _) -> {});
    }
    owner.enqueue(OwnerCommands.booksRead(Epoch.of(owner.fencingToken())), (_, _) -> {});
  }
}
