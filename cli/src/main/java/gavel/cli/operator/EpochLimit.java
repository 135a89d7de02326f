package gavel.cli.operator;

import gavel.auction.AuctionMachine;
import gavel.cli.Failure;

/** A shard ignores an epoch beyond its last, so a recovery into one would hold nothing. */
final class EpochLimit {
  private EpochLimit() {}

  static void check(long epoch) {
    if (epoch > AuctionMachine.MAX_EPOCH) {
      throw new Failure(
          "epoch %d is beyond the last, %d; check this machine's clock, from which epochs are taken"
              .formatted(epoch, AuctionMachine.MAX_EPOCH));
    }
  }
}
