package gavel.auction.state;

import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.ChargeTerms;
import gavel.protocol.auction.store.LotRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A lot in memory. */
public final class Lot extends Cached {
  public final LotRecord.Builder state;
  final List<Event> newEvents = new ArrayList<>();

  /** Who led before the bid that was accepted last, for its event. */
  public String previousLeader = "";

  private @Nullable Trail trail;

  /** Whether the entry being applied has changed it, and whether watchers can tell. */
  boolean changed;

  public boolean changedVisibly;

  /** Whether the entry being applied has deleted it, so that only its history is saved. */
  boolean deleted;

  public Lot(LotRecord.Builder state) {
    this.state = state;
  }

  /** A new lot, on a record that has its first status, as of this many clock changes. */
  Lot(LotSpec spec, LotRecord.Builder record, long clockChanges) {
    this(
        record
            .setLot(spec.getLot())
            .setTitle(spec.getTitle())
            .setOpening(spec.getOpening())
            .setReserve(spec.getReserve())
            .setTaxCode(spec.getTaxCode())
            .addAllChargeCodes(spec.getChargesList())
            .setQuantity(spec.getQuantity())
            .setClosingGroup(spec.getClosingGroup())
            .setEndsAt(spec.getEndsAt())
            .setClockChanges(clockChanges));
    newVersion();
  }

  public static LotRecord.Builder blank(Sale sale) {
    return LotRecord.newBuilder().setStatus(sale.isTimed() ? LotStatus.OPEN : LotStatus.UPCOMING);
  }

  /** Takes on what staff have changed in its entry. Doing so again changes nothing. */
  public void revise(Sale sale, LotSpec before, LotSpec spec) {
    List<Object> seen = catalogued(sale);
    state.setTitle(spec.getTitle()).setOpening(spec.getOpening()).setTaxCode(spec.getTaxCode());
    state.setQuantity(spec.getQuantity()).setClosingGroup(spec.getClosingGroup());
    state.clearChargeCodes().addAllChargeCodes(spec.getChargesList());
    if (state.hasConsignor()) {
      state.setConsignor(spec.getConsignor());
    }
    if (spec.getReserve() != before.getReserve()) {
      state.setReserve(spec.getReserve());
    }
    if (spec.getEndsAt() != before.getEndsAt()) {
      state.setEndsAt(Math.max(spec.getEndsAt(), sale.isDraft() ? 0 : state.getEndsAt()));
    }
    if (!seen.equals(catalogued(sale))) {
      newVersion();
    }
  }

  /** What watchers can see of its entry. */
  private List<Object> catalogued(Sale sale) {
    return List.of(state.getTitle(), pieces(), ask(sale), reserveMet(), state.getEndsAt());
  }

  Trail trail() {
    if (trail == null) {
      trail = new Trail(state.getTrail());
    }
    return trail;
  }

  /** The record to save. */
  LotRecord record(FormatFeatures features) {
    if (!features.datesStaffCommands()) {
      state.clearClockVersions();
    }
    return (trail == null ? state : state.setTrail(trail.bytes())).build();
  }

  public String id() {
    return state.getLot();
  }

  public boolean is(LotStatus status) {
    return state.getStatus() == status;
  }

  public boolean isClosed() {
    return state.hasSettlement();
  }

  /** Who owes for it after any adjustments, or "". */
  public String buyer() {
    return state.getAdjustmentsCount() == 0
        ? state.getSettlement().getBuyer()
        : state.getAdjustmentsList().getLast().getBuyer();
  }

  /** The platform's paddle whose limit it still uses, though another buyer owes for it, or "". */
  public String standsFor() {
    return state.getAdjustmentsCount() == 0
        ? ""
        : state.getAdjustmentsList().getLast().getStandsFor();
  }

  public boolean isSold() {
    return !buyer().isEmpty();
  }

  public boolean isCancelled() {
    return state.getAdjustmentsCount() > 0 && !isSold();
  }

  /**
   * Whether it was passed or withdrawn, or its sale was cancelled, and nobody has bought it since.
   */
  public boolean isLeftUnsold() {
    return isClosed() && !is(LotStatus.VOID) && !isSold();
  }

  /** Whether its close was read back from the accounts system, and so came without its terms. */
  public boolean isRecovered() {
    return isClosed() && state.getSettlement().getSequence() == 0;
  }

  /** Whether its time was up, even if the close is not in the log yet. A pause stops the clock. */
  public boolean isOver(Sale sale, long now) {
    long clock = sale.isPaused() ? sale.state.getPausedAt() : now;
    if (isClosed()) {
      return true;
    }
    return sale.isTimed()
        ? clock >= state.getEndsAt() && !sale.isDraft()
        : is(LotStatus.UPCOMING) && sale.isBeingEnded();
  }

  /** Whether its end has passed, but bids from before it may still be on their way. */
  public boolean isEnding(Sale sale, Shard shard) {
    return state.getEndsAt() > shard.heard(sale) && !isClosed() && isOver(sale, shard.now());
  }

  /** How many times its buyer pays the price. */
  public int pieces() {
    return Math.max(1, state.getQuantity());
  }

  /** What a bid of this amount, or such a change in one, comes to for the whole lot. */
  public long whole(long each) {
    return Math.multiplyExact(each, pieces());
  }

  /** What a leader's maximum, or a change in it, adds to the sum that their limit covers. */
  public long committedBy(long maximum) {
    return state.getLeadRests() ? 0 : whole(maximum);
  }

  /** The highest bid that a sum for the whole lot covers. */
  public long each(long whole) {
    return Math.floorDiv(whole, pieces());
  }

  /** Whether staff may have edited it before format 5, which only its history would show. */
  public boolean mayHaveOlderEdits(Sale sale) {
    return sale.isFromFirstRules() || (state.getEdited() != 0 && sale.lastEditBeforeFifth() != 0);
  }

  public boolean hasBids() {
    return state.getPrice() > 0;
  }

  /** Whether a new bid would go into its sealed book. */
  public boolean isSealed(Sale sale) {
    return sale.terms().getSealedBook() && is(LotStatus.UPCOMING);
  }

  /** What its buyer would be charged by, under these terms of its sale. */
  public ChargeTerms chargeTerms(SaleTerms terms) {
    return Money.chargeTerms(terms, state.getTaxCode(), state.getChargeCodesList());
  }

  public boolean hasHeldBids() {
    return state.getHeldBids() > 0;
  }

  public boolean reserveMet() {
    return state.getPrice() >= state.getReserve();
  }

  public boolean wouldSell() {
    return hasBids() && reserveMet();
  }

  public long ask(Sale sale) {
    return state.getClerkAsk() > 0 ? state.getClerkAsk() : usualAsk(sale);
  }

  /** The ask, unless the clerk has set another. */
  public long usualAsk(Sale sale) {
    return hasBids() ? after(sale, state.getPrice()) : state.getOpening();
  }

  /** One step above an amount: the clerk's step, or else the sale's. */
  public long after(Sale sale, long amount) {
    return sale.after(amount, state.getClerkStep());
  }

  /** Once the lot has a price, the step also takes the place of the clerk's ask. */
  public void setStep(Sale sale, long step) {
    long ask = ask(sale);
    boolean differs = step != state.getClerkStep();
    state.setClerkStep(step);
    if (hasBids()) {
      state.clearClerkAsk();
    }
    if (differs || ask != ask(sale)) {
      newVersion();
    }
  }

  public void setAsk(Sale sale, long ask) {
    if (ask != ask(sale)) {
      state.setClerkAsk(ask);
      newVersion();
    }
  }

  public boolean maximumCoversUnmetReserve() {
    return !reserveMet() && state.getReserve() <= state.getMaximum();
  }

  /** Raises the price to a reserve that the leader's maximum covers. */
  public void meetReserve() {
    if (maximumCoversUnmetReserve()) {
      state.setPrice(state.getReserve());
    }
  }

  /** Gives a change that watchers can see its own version. */
  public void newVersion() {
    state.setRevision(state.getRevision() + 1).clearClockVersions();
    changedVisibly = true;
  }

  /** Moves only the end, so a correction may still name the version before. */
  public void extendTo(long end, FormatFeatures features) {
    long excused = state.getClockVersions() + 1;
    newVersion();
    state.setEndsAt(end).setClockVersions(features.datesStaffCommands() ? excused : 0);
  }
}
