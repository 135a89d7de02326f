package gavel.auction.state;

import gavel.protocol.auction.SaleSummary;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleView;

/** A sale as callers see it. */
public final class SaleViews {
  private SaleViews() {}

  public static SaleView of(Shard shard, Sale sale) {
    var state = sale.state;
    long lots = Math.max(state.getLots(), state.getImport().getLotsAfter());
    return SaleView.newBuilder()
        .setSale(sale.id)
        .setHouse(sale.record().getHouse())
        .setTerms(terms(shard, sale))
        .setMinorDigits(Money.minorDigits(sale.terms().getCurrency()))
        .setPaused(sale.isPaused())
        .setPausedAt(state.getPausedAt())
        .setCurrentLot(state.getCurrentLot())
        .setLots(lots)
        .setOpenLots(lots - sale.closedLots())
        .setCreatedAt(sale.record().getCreatedAt())
        .setRoomMessage(state.getRoomMessageOrBuilder().getText())
        .setBiddersMessage(state.getBiddersMessageOrBuilder().getText())
        .setRunningOrder(state.getRunningOrder())
        .setConditionsVersion(sale.record().getConditionsVersion())
        .setEdition(
            shard.features().outranksLostCounts()
                ? shard.version(state.getEdition())
                : state.getEdition())
        .build();
  }

  /** A platform may read no summary, and its files too must be marked. */
  public static SaleView asRead(Shard shard, Sale sale) {
    return of(shard, sale).toBuilder().setGatesFiles(shard.features().gatesFiles()).build();
  }

  private static SaleTerms terms(Shard shard, Sale sale) {
    SaleTerms terms = sale.terms();
    return shard.features().showsVisibility()
        ? terms.toBuilder().setVisibility(terms.getVisibility()).build()
        : terms;
  }

  public static SaleSummary summary(Shard shard, Sale sale) {
    var state = sale.state;
    var summary =
        SaleSummary.newBuilder()
            .setSale(
                asRead(shard, sale).toBuilder()
                    .setKeepsDetails(shard.features().keepsDetails())
                    .setTakesParts(shard.features().takesParts())
                    .setKeepsReadings(shard.features().keepsReadings())
                    .setWeighsCells(shard.features().weighsCells()))
            .setSold(state.getSold())
            .setPassed(state.getPassed())
            .setWithdrawn(state.getWithdrawn())
            .setVoided(state.getVoided())
            .setCancelled(state.getCancelled())
            .setUnsettled(state.getUnsettled())
            .setBidders(state.getBidders())
            .setPendingBidders(state.getPendingBidders())
            .setApprovedBidders(state.getApprovedBidders());
    return (state.getTotalsOverflowed() ? summary : summary.setTotals(state.getTotals())).build();
  }
}
