package gavel.load.worker;

import gavel.load.trace.Rushed;
import gavel.load.trace.Trace;
import java.util.List;

/** The simulated people of one worker. They start connecting when they are created. */
interface Crowd {
  /** Whether everyone is connected. */
  boolean connected();

  /** The lots now exist, and the bids start at this time. */
  void begin(long start);

  /** Whether there is nothing left to wait for. */
  boolean finished();

  Trace.Reads reads();

  default List<Trace.Placed> bids() {
    return List.of();
  }

  default List<Trace.Notice> notices() {
    return List.of();
  }

  default List<Trace.Moves> moves() {
    return List.of();
  }

  default List<Trace.Turnover> turnover() {
    return List.of();
  }

  default Rushed rushed() {
    return Rushed.NONE;
  }

  default Trace.Links links() {
    return Trace.Links.NONE;
  }
}
