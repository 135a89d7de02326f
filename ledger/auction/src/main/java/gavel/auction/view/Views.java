package gavel.auction.view;

import gavel.auction.bidders.Eligibility;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Editions;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Platforms;
import gavel.auction.state.Sale;
import gavel.auction.state.Strikes;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.OtherPlatform;
import gavel.protocol.auction.Result;
import org.jspecify.annotations.Nullable;

/** Records as callers see them. A secret is in a view only if it is put there by name. */
public final class Views {
  private final WorkingSet workingSet;
  private final Settlements settlements;

  public Views(WorkingSet workingSet, Settlements settlements) {
    this.workingSet = workingSet;
    this.settlements = settlements;
  }

  /** A lot, or with no id, the sale's current one. */
  public @Nullable Lot topic(Sale sale, String lot) {
    return workingSet.findLot(sale, lot.isEmpty() ? sale.state.getCurrentLot() : lot);
  }

  /** What orders the views of a topic that moves from lot to lot. */
  public long turn(Sale sale, String lot) {
    return lot.isEmpty() ? workingSet.shard.version(sale.state.getTurn()) : 0;
  }

  /** The public state. */
  public LotView.Builder lot(Sale sale, Lot lot) {
    var state = lot.state;
    return LotView.newBuilder()
        .setHouse(sale.record().getHouse())
        .setSale(sale.id)
        .setLot(lot.id())
        .setTitle(state.getTitle())
        .setVersion(workingSet.shard.version(lot))
        .setStatus(state.getStatus())
        .setPrice(state.getPrice())
        .setAsk(lot.ask(sale))
        .setBids(state.getBids())
        .setReserveMet(lot.reserveMet())
        .setEndsAt(state.getEndsAt())
        .setPausedAt(lot.isClosed() ? 0 : sale.state.getPausedAt())
        .setFairWarningEndsAt(state.getFairWarningEndsAt())
        .setBidsCarried(state.getBidsCarried())
        .setNumber(state.getNumber())
        .setQuantity(state.getQuantity())
        .setReofferedAs(state.getReofferedAs())
        .setReofferOf(state.getReofferOf());
  }

  private LotView.Builder lotWithLeader(Sale sale, Lot lot) {
    return lot(sale, lot).setLeader(lot.state.getLeader());
  }

  /** What gateways are told of a topic, or null if there is no such lot. */
  public @Nullable LotView sent(Sale sale, String id) {
    // In a live sale, a pause also ends the fair warning.
    return watched(sale, id, sale.isTimed() && workingSet.shard.features().countsClockVersions());
  }

  /** The same, as it is saved. */
  public @Nullable LotView watched(Sale sale, String id) {
    return watched(sale, id, false);
  }

  private @Nullable LotView watched(Sale sale, String id, boolean countsClockVersions) {
    if (sale.isDraft()) {
      return null;
    }
    if (id.equals(Editions.TOPIC)) {
      return Editions.view(workingSet.shard, sale);
    }
    Lot lot = topic(sale, id);
    if (lot == null) {
      return null;
    }
    if (Strikes.concerns(sale, lot.id())) {
      return Strikes.before(workingSet.records, sale, id);
    }
    var view = lotWithLeader(sale, lot).setTurn(turn(sale, id));
    view.setClockVersions(countsClockVersions ? lot.state.getClockVersions() : 0);
    view.addAllDroppedBids(lot.state.getDroppedBidsList());
    if (lot.state.getAdjustmentsCount() > 0) {
      Adjustment last = lot.state.getAdjustmentsList().getLast();
      view.setAdjustments(lot.state.getAdjustmentsCount())
          .setLeader(last.getBuyer())
          .setAdjustedHammer(last.getAmounts().getHammer());
    } else {
      for (String bidder : lot.state.getTakenBackFromList()) {
        if (!bidder.equals(lot.state.getLeader())) {
          view.addTakenBackFrom(bidder);
        }
      }
    }
    return view.build();
  }

  /** Adds the hammer price that an adjustment has set, since a lot's own price never changes. */
  public static LotEntry.Builder adjusted(LotEntry.Builder entry, Lot lot) {
    return lot.state.getAdjustmentsCount() == 0
        ? entry
        : entry.setAdjustedHammer(
            lot.state.getAdjustmentsList().getLast().getAmounts().getHammer());
  }

  /** The whole catalogue entry, with the reserve that is now in force. */
  public LotSpec.Builder spec(Sale sale, Lot lot) {
    return workingSet.records.get(Keys.spec(sale.id, lot.id()), LotSpec.parser()).toBuilder()
        .setQuantity(lot.state.getQuantity())
        .setReserve(lot.state.getReserve());
  }

  public LotEntry.Builder entry(Sale sale, Lot lot, boolean staff) {
    LotEntry.Builder entry =
        staff
            ? outcome(sale, lot).setSpec(spec(sale, lot))
            : LotEntry.newBuilder()
                .setView(lot(sale, lot))
                .setSpec(spec(sale, lot).clearReserve().clearConsignor().clearMetadata());
    BidSource source = lot.state.getLeaderSource();
    if (lot.state.hasLeaderSource() && (staff || !lot.is(LotStatus.UPCOMING))) {
      // To know that the leader is on the book is to know that they may go higher.
      entry.setLeaderSource(staff || source != BidSource.COMMISSION ? source : BidSource.FLOOR);
      OtherPlatform platform = Platforms.named(sale.terms(), lot.state.getLeaderPlatform());
      entry.setLeaderPlatform(platform == null ? "" : platform.getTitle());
    }
    return entry.setNoticeAt(lot.state.getNoticeAt()).setStep(lot.state.getClerkStep());
  }

  /** A row of results, without any close or adjustment since the moment. */
  public LotEntry.Builder outcome(Sale sale, Lot lot, long moment) {
    var entry = outcome(sale, lot);
    entry.getSpecBuilder().setConsignor(new Eligibility(workingSet).consignor(sale, lot));
    if (Settlements.wasClosed(lot, moment)) {
      var owed = settlements.view(lot, moment);
      if (owed.getAdjustmentsCount() > 0) {
        entry.setAdjustedHammer(owed.getAmounts().getHammer());
      }
      entry.setSettlement(owed);
      if (!owed.getBuyer().isEmpty()) {
        var buyer = workingSet.bidder(sale, owed.getBuyer()).state;
        entry
            .setBuyerName(buyer.getName())
            .setBuyerPaddle(buyer.getPaddle())
            .setReference(buyer.getReference());
      }
    } else if (lot.isClosed()) {
      entry.clearSettlement().getViewBuilder().setStatus(LotStatus.OPEN);
    }
    return entry;
  }

  /** For staff. It needs no read beyond the lot's own record. */
  private LotEntry.Builder outcome(Sale sale, Lot lot) {
    var entry =
        LotEntry.newBuilder()
            .setView(lotWithLeader(sale, lot))
            .setSpec(
                LotSpec.newBuilder()
                    .setLot(lot.id())
                    .setTitle(lot.state.getTitle())
                    .setOpening(lot.state.getOpening())
                    .setReserve(lot.state.getReserve())
                    .setClosingGroup(lot.state.getClosingGroup())
                    .setTaxCode(lot.state.getTaxCode()));
    return lot.isClosed() ? entry.setSettlement(settlements.view(lot)) : entry;
  }

  public Result forStaff(Sale sale, Lot lot) {
    return Result.newBuilder().setLot(entry(sale, lot, true)).build();
  }
}
