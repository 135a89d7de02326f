package gavel.auction.bidders;

import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.EitherOr;
import gavel.protocol.auction.Refusal;
import java.util.List;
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

  public EitherOrs(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** Refuses a client who leads or has bought as many of the group's other lots as they may. */
  public Refusal.@Nullable Builder check(Sale sale, Lot lot, Bidder client) {
    if (client.state.getEitherOrsCount() == 0) {
      return null;
    }
    String goods = firstOffering(sale, lot);
    EitherOr group = groupOf(client, goods);
    return group == null ? null : checkRoom(sale, client, group, goods);
  }

  private Refusal.@Nullable Builder checkRoom(
      Sale sale, Bidder client, EitherOr group, String goods) {
    List<String> held =
        group.getLotsList().stream()
            .filter(id -> !id.equals(goods))
            .map(id -> lastOffering(sale, id))
            .filter(lot -> has(client, lot))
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
    String goods = firstOffering(sale, lot);
    EitherOr present = groupOf(client, goods);
    if (present != null) {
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
        has(client, lastOffering(sale, goods)) ? checkRoom(sale, client, group, goods) : null;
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

  /** The place of a group among the client's, or -1. */
  public static int indexOf(Bidder client, String name) {
    return client.state.getEitherOrsList().stream().map(EitherOr::getName).toList().indexOf(name);
  }

  /** The lot that has these goods now. */
  public Lot lastOffering(Sale sale, String goods) {
    Lot lot = workingSet.lot(sale, goods);
    for (Lot next; (next = linked(sale, lot.state.getReofferedAs())) != null; ) {
      lot = next;
    }
    return lot;
  }

  private String firstOffering(Sale sale, Lot last) {
    Lot lot = last;
    for (Lot earlier; (earlier = linked(sale, lot.state.getReofferOf())) != null; ) {
      lot = earlier;
    }
    return lot.id();
  }

  private @Nullable Lot linked(Sale sale, String id) {
    return id.isEmpty() ? null : workingSet.findLot(sale, id);
  }

  private static boolean has(Bidder client, Lot lot) {
    return client.id.equals(lot.isClosed() ? lot.buyer() : lot.state.getLeader());
  }

  private static @Nullable EitherOr groupOf(Bidder client, String goods) {
    return client.state.getEitherOrsList().stream()
        .filter(it -> it.getLotsList().contains(goods))
        .findFirst()
        .orElse(null);
  }
}
