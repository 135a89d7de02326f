package gavel.simulator;

import gavel.ports.Deadlines;
import gavel.routing.Cell;
import java.util.List;

/**
 * How a run's machines are divided into cells.
 *
 * @param visitMillis how long a guest keeps a lease that no bidder needs
 * @param isLate whether some ledger nodes get their cells only when they next start
 */
record CellPlan(int count, long visitMillis, boolean isLate) {
  static final CellPlan NONE = of(1);

  static CellPlan of(int count) {
    return new CellPlan(Math.max(1, count), Deadlines.VISIT, false);
  }

  /** Short visits make guests come and go in the midst of faults. */
  static CellPlan draw(World world) {
    return world.chance(0.75)
        ? NONE
        : new CellPlan(2, world.pick(List.of(300L, 1500L, Deadlines.VISIT)), world.chance(0.3));
  }

  /** Neighbours share a cell. */
  String ofLedger(int index, int ledgers) {
    return count == 1 ? "" : "cell-" + (index * count / ledgers + 1);
  }

  /** Gateways take the cells in turn, if there are enough for each to have one. */
  Cell ofGateway(int index, int gateways) {
    return count == 1 || gateways < count
        ? Cell.NONE
        : new Cell("cell-" + (index % count + 1), visitMillis, false);
  }
}
