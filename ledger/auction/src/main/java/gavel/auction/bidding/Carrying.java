package gavel.auction.bidding;

import gavel.auction.state.Bidder;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.store.StrikeRecord;

/** One step of a {@link CarryOver}: what it works on, and which kind of replay that makes it. */
record Carrying(
    WorkingSet workingSet, Sale sale, Lot old, Command command, StrikeRecord.Builder progress) {

  boolean replaysAsStrikes() {
    return workingSet.shard.features().replaysAsStrikes();
  }

  /** Before format 6 a reopening placed the bids as a paddle's correction does. */
  boolean isOlderReopening() {
    return command.hasRostrum() && progress.getOnlyRenames();
  }

  boolean keepsHammer() {
    return progress.getOnlyRenames() && progress.getWasHammered();
  }

  /** What the old lot still counts against the bidder's limit. */
  long held(Bidder bidder) {
    return bidder.id.equals(old.state.getLeader()) && !old.isClosed() ? old.state.getMaximum() : 0;
  }
}
