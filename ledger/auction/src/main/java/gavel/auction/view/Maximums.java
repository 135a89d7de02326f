package gavel.auction.view;

import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventOrBuilder;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.MyBid;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.Result;
import java.util.Objects;

/** Keeps bidders' maximums from viewers for as long as someone could bid against them. */
public final class Maximums {
  private final WorkingSet workingSet;

  public Maximums(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** A query's answer, as its asker may see it. */
  public Result withhold(Sale sale, Query query, Result answer) {
    if (query.getActor().getRole() != Role.VIEWER) {
      return answer;
    }
    Result.Builder seen = answer.toBuilder();
    switch (answer.getBodyCase()) {
      case HISTORY -> {
        if (query.getLot().isEmpty()) {
          seen.getHistoryBuilder().getEventsBuilderList().forEach(it -> withholdLimit(sale, it));
        } else if (isOnOffer(sale, query.getLot())) {
          seen.getHistoryBuilder().getEventsBuilderList().forEach(it -> hideCut(withheld(it)));
        }
      }
      case MY_BIDS ->
          seen.getMyBidsBuilder().getBidsBuilderList().forEach(it -> withhold(sale, it));
      case REGISTRATION -> withhold(sale, seen.getRegistrationBuilder());
      case REGISTRATIONS ->
          seen.getRegistrationsBuilder()
              .getRegistrationsBuilderList()
              .forEach(it -> withhold(sale, it));
      case INVOICE -> withhold(sale, seen.getInvoiceBuilder().getBuyerBuilder());
      case INVOICES ->
          seen.getInvoicesBuilder()
              .getInvoicesBuilderList()
              .forEach(it -> withhold(sale, it.getBuyerBuilder()));
      default -> {}
    }
    return seen.build();
  }

  /** The same for a feed, which has withheld the maximums themselves. */
  public Result withholdLimits(Query query, Result answer) {
    if (query.getActor().getRole() != Role.VIEWER || !answer.hasFeed()) {
      return answer;
    }
    Result.Builder seen = answer.toBuilder();
    for (FeedEvent.Builder each : seen.getFeedBuilder().getEventsBuilderList()) {
      if (each.getEvent().getType() == Event.Type.BIDDER_CHANGED) {
        withholdLimit(saleOf(each), each.getEventBuilder());
      } else if (isCutToALimit(each.getEvent()) && isOnOffer(saleOf(each), each.getLot())) {
        hideCut(each.getEventBuilder());
      }
    }
    return seen.build();
  }

  private Sale saleOf(FeedEvent.Builder event) {
    return Objects.requireNonNull(workingSet.findSale(event.getSale()));
  }

  /** A maximum that is cut as it is carried over has no event for that, but a code. */
  private static boolean isCutToALimit(EventOrBuilder event) {
    return (event.getType() == Event.Type.MAXIMUM_CUT || event.getType() == Event.Type.BID_ACCEPTED)
        && event.getCode().equals(Code.OVER_LIMIT.word());
  }

  /** The default limit is public, so to know of a cut to it is to know the maximum. */
  private void hideCut(Event.Builder event) {
    if (isCutToALimit(event) && workingSet.shard.features().hidesCuts()) {
      event.clearCode();
      if (event.getType() == Event.Type.MAXIMUM_CUT) {
        event.setType(Event.Type.MAXIMUM_CHECKED);
      }
    }
  }

  private static void withholdLimit(Sale sale, Event.Builder event) {
    if (event.getType() == Event.Type.BIDDER_CHANGED && hasOpenLots(sale)) {
      event.clearAmount();
    }
  }

  private static boolean hasOpenLots(Sale sale) {
    return sale.closedLots() < sale.state.getLots();
  }

  /** The key goes too, since a client may have made it from the amount. */
  static Event.Builder withheld(Event.Builder event) {
    return tellsAMaximum(event)
        ? event.clearAmount().clearUncutAmount().clearPlusOneAt().clearKey()
        : event;
  }

  static boolean tellsAMaximum(EventOrBuilder event) {
    return event.getKind() == BidKind.MAX
        || event.getType() == Event.Type.MAXIMUM_CUT
        || event.getType() == Event.Type.MAXIMUM_LOWERED;
  }

  private void withhold(Sale sale, MyBid.Builder bid) {
    bid.clearHeld();
    if (bid.getKind() == BidKind.MAX && isOnOffer(sale, bid.getView().getLot())) {
      bid.clearAmount().clearLoweredFrom();
      if (bid.getCut().getCode().equals(Code.OVER_LIMIT.word())) {
        bid.clearCut();
      } else if (bid.hasCut()) {
        bid.getCutBuilder().clearMaximum();
      }
    }
    if (bid.getDropped().getKind() == BidKind.MAX && isOnOffer(sale, bid.getView().getLot())) {
      bid.getDroppedBuilder().clearAmount();
    }
  }

  /**
   * What a bidder has committed includes the maximums on the lots that they lead, and their limit
   * is what a cut leaves of one.
   */
  private static void withhold(Sale sale, Registration.Builder registration) {
    if (hasOpenLots(sale)) {
      registration.clearLimit().clearCommitted().setCommittedWithheld(true);
    }
  }

  /** Until goods are sold, staff may offer them again with the bids of every earlier offering. */
  boolean isOnOffer(Sale sale, String id) {
    Lot lot = workingSet.findLot(sale, id);
    while (lot != null && lot.isClosed() && !lot.state.getReofferedAs().isEmpty()) {
      lot = workingSet.findLot(sale, lot.state.getReofferedAs());
    }
    return lot != null && !lot.isSold();
  }
}
