package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Eligibility;
import gavel.auction.state.Bidder;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;

/**
 * A lead on a lot that waits in a sealed sale, as one that was put back does. Like a sealed bid, it
 * uses none of its bidder's limit and takes no either/or lot's place until the lot opens.
 */
final class RestingLeads {
  private final WorkingSet workingSet;

  RestingLeads(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  boolean rests(Sale sale, Lot lot) {
    return lot.isSealed(sale)
        && !lot.state.getLeader().isEmpty()
        && workingSet.shard.features().keepsStandings();
  }

  /** Call when a lot that may have a leader has become upcoming. */
  void rest(Sale sale, Lot lot) {
    if (rests(sale, lot)) {
      leader(sale, lot).commit(sale, -lot.committedBy(lot.state.getMaximum()));
      lot.state.setLeadRests(true);
    }
  }

  /** Call when its lot has opened. Returns whether the leader can still buy it at its price. */
  boolean wake(Sale sale, Lot lot) {
    Bidder leader = leader(sale, lot);
    long maximum = lot.state.getMaximum();
    leader.commit(sale, lot.whole(maximum) - lot.committedBy(maximum));
    leader.noteLessRoom(workingSet.shard);
    lot.state.clearLeadRests();
    return new Eligibility(workingSet).check(sale, lot, leader, lot.state.getPrice() - maximum)
            == null
        && new EitherOrs(workingSet).check(sale, lot, leader) == null;
  }

  private Bidder leader(Sale sale, Lot lot) {
    return workingSet.bidder(sale, lot.state.getLeader());
  }
}
