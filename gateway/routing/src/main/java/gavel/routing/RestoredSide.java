package gavel.routing;

import gavel.protocol.wire.Beat;

/**
 * The restore that a lane follows: that of the owners with the latest epoch, who get its requests.
 * Nodes from before it may still run a directory, in which the same numbers mean other shards.
 */
final class RestoredSide {
  private long epoch;
  private long restoredIn;

  void heard(Beat beat) {
    for (Beat.Owned owned : beat.getOwnedList()) {
      long theirs = owned.getToken() >>> Shards.EPOCH_SHIFT;
      if (theirs >= epoch) {
        epoch = theirs;
        restoredIn = beat.getRestoredIn();
      }
    }
  }

  /** Whether the node that sent this may speak for the directory. */
  boolean includes(Beat beat) {
    return beat.getRestoredIn() >= restoredIn;
  }
}
