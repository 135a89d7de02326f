package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Eligibility;
import gavel.auction.state.Bidder;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.store.LotRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * A lead on a lot that waits in a sealed sale, as one that was put back does. Like a sealed bid, it
 * uses none of its bidder's limit and takes no either/or lot's place until the lot opens.
 */
public final class RestingLeads {
  private static final int LOTS_A_SEARCH = 2_000;

  private final WorkingSet workingSet;

  public RestingLeads(WorkingSet workingSet) {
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

  /**
   * Call before each command. An upgrade visits no lots, so a sale's first commands in format 7
   * search it for the leads that were put back before.
   */
  public void restOlder(Sale sale) {
    if (!sale.terms().getSealedBook()
        || sale.state.getLeadsRested()
        || sale.isStriking()
        || !workingSet.shard.features().keepsStandings()) {
      return;
    }
    List<LotRecord> part = new ArrayList<>();
    if (sale.state.getStarted()) {
      workingSet.records.scanAfter(
          Keys.lots(sale.id),
          Keys.lots(sale.id).lot(sale.state.getLeadsRestedThrough()),
          (_, record) ->
              part.add(Records.parse(record, LotRecord.parser())) && part.size() < LOTS_A_SEARCH);
    }
    for (LotRecord saved : part) {
      boolean led = saved.getStatus() == LotStatus.UPCOMING && !saved.getLeader().isEmpty();
      Lot lot = led ? workingSet.findLot(sale, saved.getLot()) : null;
      if (lot != null && !lot.state.getLeadRests()) {
        rest(sale, lot);
        sale.changed(lot);
      }
    }
    if (part.size() < LOTS_A_SEARCH) {
      sale.state.clearLeadsRestedThrough().setLeadsRested(true);
    } else {
      sale.state.setLeadsRestedThrough(part.getLast().getLot());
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
