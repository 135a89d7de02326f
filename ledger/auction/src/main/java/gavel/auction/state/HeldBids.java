package gavel.auction.state;

import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A lot's sealed bids in the store: the highest first, and the earlier of two that are equal. */
public final class HeldBids {
  private HeldBids() {}

  public static Keys key(Sale sale, Lot lot, long amount, long sequence) {
    return Keys.heldBids(sale.id, lot.id()).number(-amount).number(sequence);
  }

  public static Keys key(Sale sale, Lot lot, EventOrBuilder bid) {
    return key(sale, lot, bid.getAmount(), bid.getSequence());
  }

  /**
   * Files a bid under a lower amount while its book is being emptied. It keeps its own as uncut.
   */
  public static void refile(Records records, Sale sale, Lot lot, Event filed, long amount) {
    long uncut = Math.max(filed.getAmount(), filed.getUncutAmount());
    Event lower = filed.toBuilder().setAmount(amount).setUncutAmount(uncut).build();
    records.delete(key(sale, lot, filed));
    records.put(key(sale, lot, lower), lower);
  }

  /** Up to {@code most} of those after this one. A blank event stands before all. */
  public static List<Event> after(Records records, Sale sale, Lot lot, Event last, int most) {
    List<Event> bids = new ArrayList<>();
    records.scanAfter(
        Keys.heldBids(sale.id, lot.id()),
        last.getAmount() == 0 ? key(sale, lot, Long.MAX_VALUE, 0) : key(sale, lot, last),
        (_, bid) -> bids.add(Records.parse(bid, Event.parser())) && bids.size() < most);
    return bids;
  }

  /** The earliest bid of just this amount that passes a test, or null. */
  public static @Nullable Event firstOf(
      Records records, Sale sale, Lot lot, long amount, Predicate<Event> test) {
    List<Event> found = new ArrayList<>(1);
    records.scanAfter(
        Keys.heldBids(sale.id, lot.id()).number(-amount),
        key(sale, lot, amount, 0),
        (_, value) -> {
          Event bid = Records.parse(value, Event.parser());
          return !(test.test(bid) && found.add(bid));
        });
    return found.isEmpty() ? null : found.getFirst();
  }
}
