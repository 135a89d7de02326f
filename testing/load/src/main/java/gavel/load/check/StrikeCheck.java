package gavel.load.check;

import gavel.load.check.FinalState.Event;
import gavel.load.plan.Lot;
import java.util.List;

/** Works out, by the checker's own rules, how a lot must stand once one of its bids is struck. */
public final class StrikeCheck {
  /** The lot beside a run's own on which that is tried. */
  public static final String LOT = "slipped";

  /** Who leads a lot, and at what price. */
  public record Lead(String bidder, long price) {}

  private StrikeCheck() {}

  public static Lead due(Lot lot, List<Event> history, String struckKey) {
    Rules rules = new Rules(lot);
    boolean pastTheSlip = false;
    for (Event event : history) {
      if (event.key().equals(struckKey)) {
        pastTheSlip = true;
      } else if (event.type().equals(Event.ACCEPTED)) {
        rules.accept(event.bidder(), event.amount(), event.max() || pastTheSlip);
      }
    }
    return new Lead(rules.leader(), rules.price());
  }
}
