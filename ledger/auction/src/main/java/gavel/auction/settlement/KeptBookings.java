package gavel.auction.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Settlement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bookings of lots that were lost with some history. Each waits until staff enter its lot again.
 */
final class KeptBookings {
  private final Records records;
  private final Shard shard;

  KeptBookings(WorkingSet workingSet) {
    records = workingSet.records;
    shard = workingSet.shard;
  }

  void keep(Settlement booking) {
    if (records.find(key(booking), Settlement.parser()) == null) {
      records.put(key(booking), booking);
      count(1);
    }
  }

  /** Any one of the sale's, or null if it has none. */
  @Nullable Settlement any(String sale) {
    if (shard.state.getKeptBookings() == 0 || !SizeLimits.isId(sale)) {
      return null;
    }
    Keys prefix = Keys.keptBookings(sale);
    var first = records.first(prefix, ByteString.copyFrom(prefix.bytes()));
    return first == null ? null : Records.parse(first.getValue(), Settlement.parser());
  }

  /** A lot's, oldest first. */
  List<Settlement> of(String sale, String lot) {
    if (shard.state.getKeptBookings() == 0) {
      return List.of();
    }
    List<Settlement> bookings = new ArrayList<>();
    Keys prefix = Keys.keptBookings(sale).text(lot);
    records.scan(
        prefix,
        ByteString.copyFrom(prefix.bytes()),
        (_, value) -> bookings.add(Records.parse(value, Settlement.parser())));
    return bookings;
  }

  /** Removes a lot's, and returns them oldest first. */
  List<Settlement> take(Sale sale, Lot lot) {
    List<Settlement> bookings = of(sale.id, lot.id());
    bookings.forEach(this::forget);
    return bookings;
  }

  void forget(Settlement booking) {
    records.delete(key(booking));
    count(-1);
  }

  /** Those of the lots after one, until there are {@code enough}. A lot's are never split. */
  List<Settlement> after(String sale, String lot, int enough) {
    List<Settlement> bookings = new ArrayList<>();
    records.scanAfter(
        Keys.keptBookings(sale),
        Keys.keptBookings(sale).text(lot),
        (_, value) -> {
          Settlement booking = Records.parse(value, Settlement.parser());
          return (bookings.size() < enough || booking.getLot().equals(bookings.getLast().getLot()))
              && bookings.add(booking);
        });
    return bookings;
  }

  private void count(int more) {
    shard.state.setKeptBookings(shard.state.getKeptBookings() + more);
  }

  private static Keys key(Settlement booking) {
    return Keys.keptBookings(booking.getSale())
        .text(booking.getLot())
        .number(booking.getSequence())
        .text(booking.getId());
  }
}
