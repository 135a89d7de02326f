package gavel.ledger.settlement;

import gavel.auction.settlement.DeliveryHolds;
import gavel.auction.settlement.SettlementCommands;
import gavel.ledger.replication.Owner;
import gavel.ledger.services.Services;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.BooksGiven;
import java.util.function.LongSupplier;

/**
 * Finds out whether a house's own receiver shuts out the shards that a restore's backup lacks. It
 * is sent a mark as if from one of those, which it must refuse. Until it has, the charges of sales
 * made since the restore wait, because any of them may be a lost sale that is still being booked.
 */
final class FenceProbe {
  /** No cluster has this many, so only shard 0's token can shut it out. */
  private static final int UNKNOWN_SHARD = 999_999;

  private static final long LOWEST_TOKEN = 1;
  private static final long REST_MILLIS = 1000;

  private final DeliveryHolds deliveryHolds;
  private final Services services;
  private final LongSupplier wallTime;
  private long restsUntil = Long.MIN_VALUE;

  FenceProbe(DeliveryHolds deliveryHolds, Services services, LongSupplier wallTime) {
    this.deliveryHolds = deliveryHolds;
    this.services = services;
    this.wallTime = wallTime;
  }

  /** No sale is made until the restore is finished, so the probe follows shard 0's mark. */
  void drive(Owner owner) {
    BooksGiven restore = deliveryHolds.doubtedFence();
    if (restore == null || services.loop().millis() < restsUntil) {
      return;
    }
    restsUntil = Long.MAX_VALUE;
    services
        .accounts()
        .deliver(
            UNKNOWN_SHARD,
            LOWEST_TOKEN,
            wallTime.getAsLong(),
            Marks.probe(restore, owner.shard()).toByteString(),
            outcome -> services.loop().execute(() -> answered(owner, restore, outcome)));
  }

  /** A receiver that has booked the probe knows its id, and would never refuse it again. */
  private void answered(Owner owner, BooksGiven restore, Outcome outcome) {
    if (outcome == Outcome.FENCED) {
      owner.enqueue(SettlementCommands.fenceShown(restore.getEpoch()), (_, _) -> {});
    } else if (outcome == Outcome.FAILED) {
      restsUntil = services.loop().millis() + REST_MILLIS;
    }
  }
}
