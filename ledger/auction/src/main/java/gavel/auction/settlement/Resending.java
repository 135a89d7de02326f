package gavel.auction.settlement;

import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.LotRecordOrBuilder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Delivers a sale's settlements again, for an accounts system that has lost some. */
public final class Resending {
  private static final int LOTS_A_STEP = 200;

  /** Begins a cursor that is among the kept bookings. No lot's id has a control character. */
  private static final String AMONG_KEPT = "\t";

  private static final Pattern HAND_OVER = Pattern.compile("rcv_to_\\w+");

  private final WorkingSet workingSet;
  private final PendingSettlements pendingSettlements;
  private final Set<String> queued = new HashSet<>();
  private final Set<String> doubtful = new LinkedHashSet<>();
  private Predicate<Settlement> wanted = _ -> true;

  public Resending(WorkingSet workingSet, PendingSettlements pendingSettlements) {
    this.workingSet = workingSet;
    this.pendingSettlements = pendingSettlements;
  }

  /** A later recovery learns from these marks which houses' books it needs. */
  public void queueHandOvers(List<Settlement> marks) {
    for (Settlement mark : marks) {
      if (HAND_OVER.matcher(mark.getId()).matches()
          && !pendingSettlements.hasKeptCopy(mark.getId())) {
        pendingSettlements.addKept(mark.toBuilder().setBookedByHouse(false).build());
      }
    }
  }

  /** Kept bookings come first, so that none is missed if its lot is entered between two steps. */
  public Result step(OwnerCommand.Resend resend) {
    if (!workingSet.shard.features().resendsSettlements() || !SizeLimits.isId(resend.getSale())) {
      return Result.getDefaultInstance();
    }
    if (workingSet.shard.features().resendsToOneReceiver()) {
      wanted =
          it ->
              workingSet.houses.addressedAt(it) >= resend.getSince()
                  && workingSet.houses.receiverOf(it).equals(resend.getHouse())
                  && (resend.getIncludeDoubtful() || !setAside(it));
      workingSet.houses.resending(resend.getHouse(), resend.getSince());
    }
    String after = resend.getAfter();
    if (!after.isEmpty() && !after.startsWith(AMONG_KEPT)) {
      return resendLots(resend.getSale(), after);
    }
    var lostVoids = new LostVoids(workingSet, pendingSettlements);
    if (after.isEmpty() && resend.getLostVoidsFirst() && lostVoids.mayHaveAny()) {
      lostVoids.note(resend.getSale()).forEach(lot -> resendChain(resend.getSale(), lot));
    }
    List<Settlement> kept =
        new KeptBookings(workingSet)
            .after(resend.getSale(), after.replace(AMONG_KEPT, ""), LOTS_A_STEP);
    if (workingSet.shard.features().followsLostLots()) {
      kept.forEach(booking -> resendEarlierOffers(resend.getSale(), booking.getLot()));
      kept.forEach(booking -> resendChain(resend.getSale(), booking.getLot()));
    } else {
      kept.forEach(pendingSettlements::addKept);
    }
    return kept.size() < LOTS_A_STEP
        ? resendLots(resend.getSale(), "")
        : goOnAfter(AMONG_KEPT + kept.getLast().getLot());
  }

  /** Another system may have booked it. */
  private boolean setAside(Settlement charge) {
    boolean inDoubt = workingSet.houses.isInDoubt(charge);
    if (inDoubt) {
      doubtful.add(charge.getLot());
    }
    return inDoubt;
  }

  /** A kept booking is queued before any lot, and can wait only for what is queued too. */
  private void resendEarlierOffers(String saleId, String lotId) {
    for (String id : new Reoffers(workingSet).possibleEarlierOffers(saleId, lotId)) {
      Sale sale = workingSet.findSaleToChange(saleId);
      Lot lot = sale == null ? null : workingSet.findLot(sale, id);
      if (sale != null && lot != null && lot.isClosed()) {
        resendLot(sale, lot.state.build());
      }
    }
  }

  private Result resendLots(String saleId, String after) {
    Sale sale = workingSet.findSaleToChange(saleId);
    if (sale == null) {
      return Result.getDefaultInstance();
    }
    List<LotRecord> lots = new ArrayList<>();
    workingSet.records.scanAfter(
        Keys.lots(sale.id),
        Keys.lots(sale.id).lot(after),
        (_, value) -> {
          lots.add(Records.parse(value, LotRecord.parser()));
          return lots.size() < LOTS_A_STEP;
        });
    lots.stream().filter(LotRecord::hasSettlement).forEach(lot -> resendLot(sale, lot));
    return goOnAfter(lots.size() < LOTS_A_STEP ? "" : lots.getLast().getLot());
  }

  /**
   * Restores before format 3 kept no sequences. The substitutes are the least that the lost ones
   * can have been, except that a standing adjustment outranks all from before this epoch.
   */
  private void resendLot(Sale sale, LotRecord lot) {
    Settlement close = lot.getSettlement();
    if (workingSet.shard.features().followsLostLots()) {
      resendChain(sale.id, lot.getLot());
    } else if (workingSet.shard.features().overrulesFully()) {
      resendWithItsVoids(sale, workingSet.lot(sale, lot.getLot()));
    } else if (!isStandIn(lot)) {
      pendingSettlements.addAgain(sale, close, 1);
    }
    int count = lot.getAdjustmentsCount();
    Lot adjusted = null;
    for (int number = 1; number <= count; number++) {
      Settlement adjustment = Settlements.asSent(close, lot.getAdjustments(number - 1));
      if (wanted.test(adjustment)) {
        pendingSettlements.addAgain(
            sale, adjustment, number == count ? workingSet.shard.version(0) : number + 1);
        adjusted = workingSet.lot(sale, lot.getLot());
      }
    }
    if (adjusted != null && adjusted.isCancelled()) {
      adjusted.state.setAdjustmentResentAs(workingSet.shard.state.getSettlements());
      sale.changed(adjusted);
    }
  }

  /**
   * Queues the closes of all lots that offered the same goods in one step. A re-offer waits only
   * for a void whose copy is queued, and goes with an overruled void only if its own copy is.
   */
  void resendChain(String saleId, String lotId) {
    if (queued.contains(lotId)) {
      return;
    }
    Sale sale = workingSet.findSaleToChange(saleId);
    for (String id : new Reoffers(workingSet).chain(saleId, lotId)) {
      queued.add(id);
      new KeptBookings(workingSet)
          .of(saleId, id).stream()
              .filter(booking -> !pendingSettlements.hasKeptCopy(booking.getId()))
              .filter(wanted)
              .toList()
              .forEach(pendingSettlements::addKept);
      Lot lot = sale == null ? null : workingSet.findLot(sale, id);
      if (sale != null && lot != null && lot.isClosed() && !pendingSettlements.hasCloseOf(lot)) {
        resendClose(sale, lot);
      }
    }
  }

  private void resendClose(Sale sale, Lot lot) {
    if (!isStandIn(lot.state) && wanted.test(lot.state.getSettlement())) {
      pendingSettlements.addAgain(sale, lot.state.getSettlement(), 1);
      lot.state.setResentAs(workingSet.shard.state.getSettlements());
      sale.changed(lot);
    }
  }

  /** As format 3 did at first, for entries that were logged then. */
  private void resendWithItsVoids(Sale sale, Lot last) {
    Lot lot = last;
    while (lot != null && lot.isClosed() && !pendingSettlements.hasCloseOf(lot)) {
      resendClose(sale, lot);
      String voided = lot.state.getReofferOf();
      lot = voided.isEmpty() ? null : workingSet.findLot(sale, voided);
    }
  }

  /** Whether a recovery made the close from an adjustment, so that it was never booked. */
  private static boolean isStandIn(LotRecordOrBuilder lot) {
    Settlement close = lot.getSettlement();
    return PendingSettlements.told(close) == 0
        && lot.getAdjustmentsList().stream()
            .limit(1)
            .anyMatch(
                first ->
                    first.getAt() == close.getClosedAt()
                        && first.getBuyer().equals(close.getBuyer())
                        && first.getAmounts().equals(Settlements.amounts(close)));
  }

  private Result goOnAfter(String next) {
    return Result.newBuilder()
        .setLots(LotPage.newBuilder().setNext(next).addAllDoubtful(doubtful))
        .build();
  }
}
