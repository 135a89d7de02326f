package gavel.auction.settlement;

import gavel.auction.state.Code;
import gavel.auction.state.FirstLot;
import gavel.auction.state.History;
import gavel.auction.state.Sale;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Release;
import gavel.protocol.auction.Result;

/** Staff's decision on a sale's {@link Disputes}: which lots to withdraw before charges go out. */
public final class Releases {
  private final WorkingSet workingSet;
  private final Disputes disputes;
  private final Withdrawals withdrawals;

  public Releases(WorkingSet workingSet, Timers timers, Settlements settlements) {
    this.workingSet = workingSet;
    disputes = new Disputes(workingSet);
    withdrawals = new Withdrawals(workingSet, timers, settlements);
  }

  public Result release(Sale sale, Command command) {
    Release release = command.getRelease();
    if (!disputes.hold(sale.id)) {
      return Code.NOT_HELD.result("the sale's charges are not held");
    }
    if (release.getVersion() != disputes.view(sale.id).getVersion()) {
      return Code.STALE_VERSION.result("the hold has another version; read it again");
    }
    for (String lot : release.getWithdrawList()) {
      Result refusal = withdrawals.check(sale.id, lot);
      if (refusal != null) {
        return refusal;
      }
    }
    for (String lot : release.getWithdrawList()) {
      withdrawals.withdraw(sale.id, lot, History.byStaff(Event.Type.CLOSED, command));
      FirstLot.passWithdrawn(workingSet, sale);
    }
    disputes.decide(sale.id);
    workingSet.history.add(sale, History.byStaff(Event.Type.CHARGES_RELEASED, command));
    return Result.newBuilder().setHold(disputes.view(sale.id)).build();
  }
}
