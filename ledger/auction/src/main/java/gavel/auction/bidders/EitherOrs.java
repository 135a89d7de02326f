package gavel.auction.bidders;

import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.Offerings;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.EitherOr;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.store.OwnBid;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client's groups of lots, of which they buy only so many. A leading bid stands, so they never
 * lead or own more than that. Nothing is counted: the lots are read whenever the client would gain
 * one. See journal/either-or.md.
 */
public final class EitherOrs {
  public static final int MAX_GROUPS = 20;
  public static final int MAX_LOTS = 20;

  private final WorkingSet workingSet;
  private final Offerings offerings;

  public EitherOrs(WorkingSet workingSet) {
    this.workingSet = workingSet;
    offerings = new Offerings(workingSet);
  }

  /** Refuses a client who leads or has bought as many of the group's other lots as they may. */
  public Refusal.@Nullable Builder check(Sale sale, Lot lot, Bidder client) {
    if (client.state.getEitherOrsCount() == 0) {
      return null;
    }
    String goods = offerings.first(sale, lot).id();
    EitherOr group = groupOf(client, goods);
    return group == null ? null : checkRoom(sale, client, group, goods);
  }

  private Refusal.@Nullable Builder checkRoom(
      Sale sale, Bidder client, EitherOr group, String goods) {
    List<String> held =
        group.getLotsList().stream()
            .filter(id -> !id.equals(goods))
            .map(id -> lastOffering(sale, id))
            .filter(lot -> has(sale, client, lot))
            .map(Lot::id)
            .toList();
    return held.size() < group.getBuy()
        ? null
        : Code.EITHER_OR.refusal(
            "the bidder is to buy %s of the either/or lots %s, and leads or has bought lot %s; staff can end that"
                .formatted(
                    group.getBuy(),
                    SizeLimits.quote(group.getName()),
                    String.join(" and lot ", held)));
  }

  /** Puts a bid's lot in the group that it names, unless it returns why not or is a dry run. */
  public Refusal.@Nullable Builder join(
      Sale sale, Lot lot, Bidder client, ClientBid bid, boolean dryRun) {
    if (!sale.isTimed() && !sale.terms().getSealedBook()) {
      return Code.EITHER_OR.refusal("a live sale takes either/or bids only if its book is sealed");
    }
    if (!dryRun) {
      offerings.shorten(sale, lot);
    }
    int index = indexOf(client, bid.getEitherOr());
    EitherOr group =
        index >= 0
            ? client.state.getEitherOrs(index)
            : EitherOr.newBuilder()
                .setName(bid.getEitherOr())
                .setBuy(Math.max(1, bid.getBuy()))
                .build();
    if (bid.getBuy() != 0 && bid.getBuy() != group.getBuy()) {
      return Code.EITHER_OR.refusal(
          "the client is to buy %s of these lots; to change that, end the group and enter it again"
              .formatted(group.getBuy()));
    }
    String goods = offerings.first(sale, lot).id();
    EitherOr present = groupOf(client, goods);
    if (present != null) {
      if (present.equals(group) && !dryRun) {
        moveLast(sale, lot, client, index, goods);
      }
      return present.equals(group)
          ? null
          : Code.EITHER_OR.refusal(
              "the lot is in the client's group " + SizeLimits.quote(present.getName()));
    }
    if (group.getLotsCount() == MAX_LOTS
        || (index < 0 && client.state.getEitherOrsCount() == MAX_GROUPS)) {
      return Code.EITHER_OR.refusal(
          "a client may have %s groups of %s lots".formatted(MAX_GROUPS, MAX_LOTS));
    }
    var refusal =
        has(sale, client, lastOffering(sale, goods)) ? checkRoom(sale, client, group, goods) : null;
    if (refusal == null && !dryRun) {
      var joined = group.toBuilder().addLots(goods);
      if (index < 0) {
        client.state.addEitherOrs(joined);
      } else {
        client.state.setEitherOrs(index, joined);
      }
      sale.changed(client);
    }
    return refusal;
  }

  /** Bids wait in the order in which they were entered, whatever was refused before them. */
  private void moveLast(Sale sale, Lot lot, Bidder client, int index, String goods) {
    OwnBid own = OwnBids.find(workingSet.records, sale, lot, client);
    if (workingSet.shard.features().keepsStandings() && (own == null || own.getHeld() == 0)) {
      client.state.setEitherOrs(
          index, without(client.state.getEitherOrs(index), goods).addLots(goods));
      sale.changed(client);
    }
  }

  /** Takes a lot out of any group of the client's, and ends a group that this empties. */
  public void leave(Sale sale, Lot lot, Bidder client) {
    String goods = offerings.first(sale, lot).id();
    List<EitherOr> rest =
        client.state.getEitherOrsList().stream()
            .map(group -> without(group, goods).build())
            .filter(group -> group.getLotsCount() > 0)
            .toList();
    client.state.clearEitherOrs().addAllEitherOrs(rest);
    sale.changed(client);
  }

  private static EitherOr.Builder without(EitherOr group, String goods) {
    return group.toBuilder()
        .clearLots()
        .addAllLots(group.getLotsList().stream().filter(id -> !id.equals(goods)).toList());
  }

  /** The place of a group among the client's, or -1. Older ones may differ only in their case. */
  public int indexOf(Bidder client, String name) {
    List<String> names = client.state.getEitherOrsList().stream().map(EitherOr::getName).toList();
    return names.contains(name) || !workingSet.shard.features().keepsStandings()
        ? names.indexOf(name)
        : IntStream.range(0, names.size())
            .filter(i -> names.get(i).equalsIgnoreCase(name))
            .findFirst()
            .orElse(-1);
  }

  /** The name of the client's group that has this lot, or "". */
  public String nameOfGroup(Sale sale, Lot lot, Bidder client) {
    EitherOr group =
        client.state.getEitherOrsCount() == 0
            ? null
            : groupOf(client, offerings.first(sale, lot).id());
    return group == null ? "" : group.getName();
  }

  /** The lot that has these goods now. */
  public Lot lastOffering(Sale sale, String goods) {
    return offerings.last(sale, workingSet.lot(sale, goods));
  }

  /** A lead on a sealed lot counts only once that opens. */
  private boolean has(Sale sale, Bidder client, Lot lot) {
    return client.id.equals(lot.isClosed() ? lot.buyer() : lot.state.getLeader())
        && !(lot.isSealed(sale) && workingSet.shard.features().keepsStandings());
  }

  private static @Nullable EitherOr groupOf(Bidder client, String goods) {
    return client.state.getEitherOrsList().stream()
        .filter(it -> it.getLotsList().contains(goods))
        .findFirst()
        .orElse(null);
  }
}
