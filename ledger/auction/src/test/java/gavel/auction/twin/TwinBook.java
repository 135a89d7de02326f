package gavel.auction.twin;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** A twin's held bids: the sealed book, and either/or bids that wait. */
final class TwinBook {
  private final Twin sale;

  /** The clients who may have gained room, in that order. */
  private final Deque<String> freed = new ArrayDeque<>();

  private final Map<String, Long> freedAt = new HashMap<>();

  /** When what is being done took place, if that was before now. */
  private long causedAt = Long.MAX_VALUE;

  /** The latest end that a close or a refused bid has shown to be over. */
  private long toldThrough;

  TwinBook(Twin sale) {
    this.sale = sale;
  }

  /** A client's bid, which first puts its lot in the group that it names. */
  String bid(TwinLot lot, TwinBid bid) {
    String refusal =
        bid.eitherOr.isEmpty() ? "" : join(lot, bid.bidder, bid.eitherOr.toLowerCase(Locale.ROOT));
    return refusal.isEmpty() ? sale.bidding.bid(lot, bid) : refusal;
  }

  private String join(TwinLot lot, String client, String name) {
    var groups = sale.person(client).groups;
    List<String> group = groups.getOrDefault(name, new ArrayList<>());
    if (group.contains(lot.goods)) {
      if (!lot.held.containsKey(client)) {
        group.remove(lot.goods);
        group.add(lot.goods);
      }
      return "";
    }
    if (sale.kind == Twin.Kind.OPEN_BOOK
        || groups.values().stream().anyMatch(other -> other.contains(lot.goods))
        || group.size() == 20
        || (sale.has(client, lot) && sale.isFull(name, lot, client))) {
      return "either_or";
    }
    group.add(lot.goods);
    groups.put(name, group);
    return "";
  }

  String cancel(TwinLot lot, String bidder, long amount, boolean byStaff) {
    TwinBid bid = lot.held.get(bidder);
    if (sale.clock.isOver(lot) && (bid == null || !lot.isClosed() || !lot.reofferedAs.isEmpty())) {
      return "closed";
    }
    if (bid == null || bid.amount != amount) {
      return "no_sealed_bid";
    }
    lot.held.remove(bidder);
    if (byStaff && lot.placed.stream().noneMatch(it -> it.bidder.equals(bidder))) {
      sale.person(bidder).groups.values().forEach(group -> group.remove(lot.goods));
      sale.person(bidder).groups.values().removeIf(List::isEmpty);
    }
    return "";
  }

  String endGroup(String client, String name) {
    List<String> group = sale.person(client).groups.remove(name.toLowerCase(Locale.ROOT));
    if (group == null) {
      return "no_such_group";
    }
    group.forEach(goods -> sale.lastOffering(goods).held.remove(client));
    return "";
  }

  /** Plays them from the highest down, as their limits cut them, and the earliest first. */
  void play(TwinLot lot, Collection<TwinBid> bids) {
    if (bids.isEmpty()) {
      return;
    }
    sale.bidding.cutLeader(lot);
    bids.stream()
        .sorted(Comparator.comparingLong(bid -> -fitting(lot, bid)))
        .toList()
        .forEach(bid -> sale.bidding.placeAgain(lot, bid));
    bids.clear();
  }

  long highestToPlay(TwinLot lot) {
    return lot.held.values().stream()
        .filter(
            bid ->
                sale.objection(lot, bid.bidder, sale.bidding.affordable(lot, bid)).isEmpty()
                    && !sale.hasEnough(lot, bid.bidder))
        .mapToLong(bid -> sale.bidding.affordable(lot, bid))
        .max()
        .orElse(0);
  }

  private long fitting(TwinLot lot, TwinBid bid) {
    long room = sale.room(lot, bid.bidder);
    return room >= bid.amount ? bid.amount : sale.floor(room);
  }

  void noteFreed(String client) {
    if (sale.isTimed() && !sale.person(client).groups.isEmpty()) {
      freed.add(client);
      freedAt.merge(client, Math.min(sale.now, causedAt), Math::min);
    }
  }

  /** Whoever loses a lead by this is free from that time. */
  void asOf(long time, Runnable cause) {
    causedAt = time;
    cause.run();
    causedAt = Long.MAX_VALUE;
  }

  /** Whether what is being done comes too late for a lot. */
  boolean isPast(TwinLot lot) {
    return lot.isClosed() || (sale.clock.isOver(lot) && lot.end <= Math.max(causedAt, toldThrough));
  }

  void noteTold(TwinLot lot) {
    toldThrough = Math.max(toldThrough, lot.end);
  }

  /** Whether a bid that waits for this lot's end would still be in time. */
  boolean holdsTheClose(TwinLot lot) {
    return sale.clock.pausedAt == 0
        && lot.held.keySet().stream().anyMatch(it -> freedAt.getOrDefault(it, lot.end) < lot.end);
  }

  /** Places the waiting bids of clients who have room for them. */
  void placeWaiting() {
    while (sale.clock.pausedAt == 0 && !freed.isEmpty()) {
      String client = freed.remove();
      asOf(
          Objects.requireNonNull(freedAt.get(client)),
          () ->
              sale.person(client).groups.values().stream()
                  .flatMap(List::stream)
                  .forEach(goods -> placeWaiting(sale.lastOffering(goods), client)));
    }
    freedAt.keySet().retainAll(freed);
  }

  private void placeWaiting(TwinLot lot, String client) {
    if (lot.held.containsKey(client) && !isPast(lot) && !sale.hasEnough(lot, client)) {
      long now = sale.now;
      sale.now = Math.min(now, lot.end - 1);
      placeInTime(lot, client);
      sale.now = now;
    }
  }

  private void placeInTime(TwinLot lot, String client) {
    TwinBid bid = Objects.requireNonNull(lot.held.remove(client));
    if (!lot.isLedBy(client)) {
      if (bid.amount < sale.ask(lot) && !sale.bidding.steps(lot, bid)) {
        return;
      }
      sale.bidding.cutLeader(lot);
    }
    long price = lot.price;
    sale.bidding.placeAgain(lot, bid);
    sale.bidding.show(lot, price, false);
  }
}
