package gavel.auction.state;

import gavel.protocol.auction.Call;
import gavel.protocol.auction.store.BookedCalls;
import gavel.protocol.auction.store.LotRecord;
import java.util.List;

/**
 * The telephone calls that are booked for a lot. They lie apart from it, so no bid pays for them.
 */
public final class Calls {
  private Calls() {}

  /** In the order of their booking. */
  public static List<Call> of(Records records, Sale sale, Lot lot) {
    return lot.state.getHasCalls()
        ? records.get(Keys.calls(sale.id, lot.id()), BookedCalls.parser()).getCallsList()
        : List.of();
  }

  public static void save(Records records, Sale sale, Lot lot, List<Call> calls) {
    save(records, Keys.calls(sale.id, lot.id()), lot.state, calls);
    sale.changed(lot);
  }

  /** Call before a re-offer is created on {@code record}. */
  public static void carry(
      Records records, Sale sale, Lot from, String to, LotRecord.Builder record) {
    if (from.state.getHasCalls()) {
      save(records, Keys.calls(sale.id, to), record, of(records, sale, from));
    }
  }

  private static void save(Records records, Keys key, LotRecord.Builder lot, List<Call> calls) {
    lot.setHasCalls(!calls.isEmpty());
    if (calls.isEmpty()) {
      records.delete(key);
    } else {
      records.put(key, BookedCalls.newBuilder().addAllCalls(calls).build());
    }
  }

  /** With the bidder's details as they are now. */
  public static Call shown(Lot lot, Bidder bidder, String caller) {
    return Call.newBuilder()
        .setLot(lot.id())
        .setBidder(bidder.id)
        .setPaddle(bidder.state.getPaddle())
        .setName(bidder.state.getName())
        .setTelephone(bidder.state.getTelephone())
        .setCaller(caller)
        .build();
  }
}
