package gavel.auction.bidding;

import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The step that a clerk sets for one lot. It is recorded as the ask that it gives, so it is listed,
 * struck and carried as an ask is. It moves prices and asks, and leaves valid bids as they were.
 */
final class ClerkSteps {
  private ClerkSteps() {}

  static Refusal.@Nullable Builder set(WorkingSet workingSet, Sale sale, Lot lot, Command command) {
    long step = command.getRostrum().getStep();
    if (step != 0 && !SizeLimits.isAmount(step)) {
      return Code.INVALID.refusal("a step " + SizeLimits.AMOUNT_RULE + ", or 0 for the sale's own");
    }
    take(workingSet, sale, lot, History.byStaff(Event.Type.ASK_SET, command).setStep(step));
    return null;
  }

  /** A step that was set over a price which no longer stands may not raise the ask. */
  static void replay(WorkingSet workingSet, Sale sale, Lot lot, Event.Builder event) {
    long price = lot.state.getPrice();
    if (event.getPrice() <= price
        || event.getStep() == 0
        || price + event.getStep() <= lot.after(sale, price)) {
      take(workingSet, sale, lot, event);
    }
  }

  private static void take(WorkingSet workingSet, Sale sale, Lot lot, Event.Builder event) {
    lot.setStep(sale, event.getStep());
    workingSet.history.add(sale, lot, event.setAmount(lot.ask(sale)));
  }
}
