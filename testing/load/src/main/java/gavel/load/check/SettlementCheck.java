package gavel.load.check;

import static gavel.load.trace.Violation.Promise.ONE_SETTLEMENT;

import gavel.load.check.FinalState.Booking;
import gavel.load.check.FinalState.Settlement;
import gavel.load.plan.Lot;
import gavel.load.plan.Lot.Sale;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that closes, settlements and bookings match one to one, and that the sums are right. */
final class SettlementCheck {
  private SettlementCheck() {}

  static void run(List<Replay> replays, FinalState finalState, Findings findings) {
    Map<String, List<Booking>> booked =
        finalState.bookings().stream()
            .collect(Collectors.groupingBy(booking -> booking.sale() + "/" + booking.lot()));
    Set<String> ids = new HashSet<>();
    for (Replay replay : replays) {
      if (replay.close() == null) {
        continue;
      }
      Lot lot = replay.lot();
      List<Booking> bookings = booked.remove(lot.toString());
      Settlement actual = finalState.lots().get(lot.index()).settlement();
      if (actual == null) {
        findings.add(ONE_SETTLEMENT, lot + " closed with no settlement");
        continue;
      }
      Settlement due = due(actual.id(), replay);
      if (!actual.equals(due)) {
        findings.add(ONE_SETTLEMENT, lot + " has " + actual + " instead of " + due);
      }
      if (!ids.add(actual.id())) {
        findings.add(ONE_SETTLEMENT, lot + " shares its settlement's id: " + actual);
      }
      Booking booking = new Booking(due.id(), lot.sale().id(), lot.id(), due.buyer(), due.total());
      if (!List.of(booking).equals(bookings)) {
        findings.add(ONE_SETTLEMENT, lot + " was booked as " + bookings + ", not " + booking);
      }
    }
    booked.forEach((_, left) -> findings.add(ONE_SETTLEMENT, "booked with no close: " + left));
  }

  private static Settlement due(String id, Replay replay) {
    long hammer = replay.hammer();
    return new Settlement(
        id,
        true,
        replay.buyer(),
        hammer,
        Sale.premium(hammer),
        Sale.tax(hammer),
        Sale.total(hammer));
  }
}
