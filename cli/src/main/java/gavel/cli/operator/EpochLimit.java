package gavel.cli.operator;

import gavel.cli.CommandFailure;
import gavel.protocol.Epoch;

/** A shard ignores an epoch beyond its last, so a recovery into one would hold nothing. */
final class EpochLimit {
  private EpochLimit() {}

  static void check(long epoch) {
    if (epoch > Epoch.MAX) {
      throw new CommandFailure(
          "epoch %d is beyond the last, %d; check this machine's clock, from which epochs are taken"
              .formatted(epoch, Epoch.MAX));
    }
  }
}
