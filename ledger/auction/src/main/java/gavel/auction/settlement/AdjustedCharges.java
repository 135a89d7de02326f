package gavel.auction.settlement;

import gavel.auction.state.Bidder;
import gavel.auction.state.ChargeLines;
import gavel.auction.state.Lot;
import gavel.auction.state.Money;
import gavel.auction.state.Platforms;
import gavel.auction.state.Sale;
import gavel.auction.state.Standings;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.AdjustOrBuilder;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.BuyerClass;
import gavel.protocol.auction.ChargedAs;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import gavel.protocol.auction.store.ChargeTerms;
import gavel.protocol.auction.store.OwnBid;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the buyer of an adjusted lot owes. */
final class AdjustedCharges {
  /** {@code amounts} is null if they cannot be known, and {@code terms} if those were lost. */
  record Owed(@Nullable ChargeTerms terms, ChargedAs buyer, @Nullable Amounts amounts) {
    private Owed with(@Nullable Amounts others) {
      return new Owed(terms, buyer, others);
    }
  }

  private final WorkingSet workingSet;
  private final Settlements settlements;
  private final Charges charges;
  private final Standings standings;

  AdjustedCharges(WorkingSet workingSet, Settlements settlements) {
    this.workingSet = workingSet;
    this.settlements = settlements;
    charges = new Charges(workingSet);
    standings = new Standings(workingSet);
  }

  /**
   * The terms of a lot's sale, or null if a recovery has lost them. An after-sale takes those in
   * force when it is made.
   */
  @Nullable ChargeTerms terms(Sale sale, Lot lot) {
    if (lot.is(LotStatus.SOLD) && workingSet.shard.features().datesCharges()) {
      if (lot.isCancelled()) {
        return chargeTerms(sale, lot);
      }
      // A recovery may have undone the cancellation.
      if (lot.state.hasAfterSaleCharges()
          && lot.state.getAdjustmentsList().stream().anyMatch(it -> it.getBuyer().isEmpty())) {
        return lot.state.getAfterSaleCharges();
      }
      return lot.isRecovered() ? null : charges.atClose(sale, lot);
    }
    if (lot.is(LotStatus.SOLD)) {
      return lot.isRecovered() ? null : lot.state.getCharges();
    }
    if (!lot.isSold()) {
      return chargeTerms(sale, lot);
    }
    return lot.state.hasCharges() ? lot.state.getCharges() : null;
  }

  /**
   * Amounts that staff have not given follow from the close's terms, or from those of the bid that
   * the buyer stands for if they come to less.
   */
  Owed owed(Sale sale, Lot lot, Bidder buyer, AdjustOrBuilder given, @Nullable ChargeTerms terms) {
    long hammer = given.getHammer();
    Amounts standing = settlements.view(lot).getAmounts();
    boolean binds = workingSet.shard.features().keepsStandings() && buyer.id.equals(lot.buyer());
    boolean restates =
        binds && hammer == standing.getHammer() && (given.hasPremium() || given.hasTax());
    String present = buyer.state.getBuyerClass();
    Owed owed = byTerms(sale, lot, buyer, present, hammer, terms);
    if (binds && given.getBidder().isEmpty() && given.getPaddle() == 0) {
      Owed asBefore = byTerms(sale, lot, buyer, chargedClass(sale, lot, present), hammer, terms);
      owed = restates || total(asBefore) < total(owed) ? asBefore : owed;
    }
    Amounts amounts = withStated(lot, buyer, given, owed, terms == null);
    if (!restates || amounts == null) {
      return owed.with(amounts);
    }
    long premium = ChargeLines.premiumOf(amounts);
    if (given.hasTax()) {
      return owed.with(ChargeLines.restate(standing, premium, given.getTax()));
    }
    ChargeTerms rates = Objects.requireNonNull(owed.terms());
    ChargedAs now = owed.buyer().toBuilder().setBuyerClass(present).build();
    long tax =
        Math.min(
            ChargeLines.taxOn(rates, owed.buyer(), standing, premium),
            ChargeLines.taxOn(rates, now, standing, premium));
    return owed.with(ChargeLines.restate(standing, premium, tax));
  }

  /**
   * The class by which a sold lot is charged now. Before format 7 that was not recorded, so it is
   * the class that explains the last amounts which the terms gave this buyer.
   */
  String chargedClass(Sale sale, Lot lot, String otherwise) {
    String buyer = lot.buyer();
    for (Adjustment made : lot.state.getAdjustmentsList().reversed()) {
      if (!made.getBuyer().equals(buyer)) {
        return otherwise;
      }
      if (made.hasBuyerClass()) {
        return made.getBuyerClass();
      }
      if (!made.getPremiumStated() && !made.getTaxStated()) {
        return classThatGives(sale, lot, made.getAmounts(), otherwise);
      }
    }
    Settlement close = lot.state.getSettlement();
    return close.getBuyer().equals(buyer)
        ? classThatGives(
            sale, lot, Settlements.amounts(close), lot.state.getChargedAs().getBuyerClass())
        : otherwise;
  }

  private String classThatGives(Sale sale, Lot lot, Amounts booked, String likeliest) {
    ChargeTerms terms = terms(sale, lot);
    if (terms == null) {
      return likeliest;
    }
    Bidder buyer = workingSet.bidder(sale, lot.buyer());
    Stream<String> listed =
        charges.withPresentClasses(sale, terms).getBuyerClassesList().stream()
            .map(BuyerClass::getCode);
    return Stream.concat(Stream.of(likeliest, ""), listed)
        .filter(
            it -> booked.equals(byTerms(sale, lot, buyer, it, booked.getHammer(), terms).amounts()))
        .findFirst()
        .orElse(likeliest);
  }

  private static long total(Owed owed) {
    return owed.amounts() == null ? 0 : owed.amounts().getTotal();
  }

  private Owed byTerms(
      Sale sale,
      Lot lot,
      Bidder buyer,
      String buyerClass,
      long hammer,
      @Nullable ChargeTerms ofSale) {
    String paddle = standings.paddleBehind(sale, lot, buyer.id);
    Bidder bidder = paddle.isEmpty() ? buyer : workingSet.bidder(sale, paddle);
    OwnBid bid = standings.latest(sale, lot, bidder);
    ChargedAs as =
        (bid == null ? Standings.sourceOf(null) : bid.getChargedAs())
            .toBuilder()
                .setBuyerClass(buyerClass)
                .setPlatform(Platforms.of(sale, buyer.id))
                .build();
    Owed owed =
        ofSale == null
            ? new Owed(null, as, recoveredAmounts(sale, lot, hammer))
            : charge(sale, ofSale, as, hammer);
    ChargeTerms ofBid =
        owed.amounts() == null || bid == null
            ? null
            : charges.ofBid(sale, lot, bidder, bid, hammer);
    Owed asBid = ofBid == null ? owed : charge(sale, ofBid, as, hammer);
    return total(asBid) < total(owed) ? asBid : owed;
  }

  private Owed charge(Sale sale, ChargeTerms terms, ChargedAs buyer, long hammer) {
    ChargeTerms whole = charges.withPresentClasses(sale, terms);
    return new Owed(whole, buyer, ChargeLines.charge(whole, buyer, hammer));
  }

  private static @Nullable Amounts withStated(
      Lot lot, Bidder buyer, AdjustOrBuilder given, Owed owed, boolean lost) {
    long hammer = given.getHammer();
    Amounts due = owed.amounts();
    if (given.hasPremium() && given.hasTax()) {
      return due == null
          ? Money.amounts(hammer, given.getPremium(), given.getTax())
          : ChargeLines.restate(due, given.getPremium(), given.getTax());
    }
    // Recovered lines hold only for the buyer who was charged them.
    if (due == null
        || (lost
            && (given.hasPremium()
                || (due.getLinesCount() > 0 && !buyer.id.equals(lot.buyer()))))) {
      return null;
    }
    if (given.hasPremium()) {
      return ChargeLines.withPremium(
          Objects.requireNonNull(owed.terms()), owed.buyer(), hammer, given.getPremium());
    }
    return given.hasTax()
        ? ChargeLines.restate(due, ChargeLines.premiumOf(due), given.getTax())
        : due;
  }

  /** A sale that was recovered from the books has known amounts only at prices that it has had. */
  private @Nullable Amounts recoveredAmounts(Sale sale, Lot lot, long hammer) {
    if (!workingSet.shard.features().defersToBooks()) {
      return Money.charge(lot.state.getCharges(), hammer);
    }
    SettlementView before = settlements.view(lot);
    // The last adjustment may have had another bidder's charges.
    if (workingSet.shard.features().bindsBids() && hammer == before.getSettlement().getHammer()) {
      return Settlements.amounts(before.getSettlement());
    }
    if (hammer == before.getAmounts().getHammer()) {
      return before.getAmounts();
    }
    if (!workingSet.shard.features().guessesLostTerms()) {
      return null;
    }
    List<Amounts> booked =
        List.of(Settlements.amounts(before.getSettlement()), before.getAmounts());
    return Stream.of(chargeTerms(sale, lot), lot.state.getCharges())
        .filter(
            terms -> booked.stream().allMatch(it -> Money.charge(terms, it.getHammer()).equals(it)))
        .findFirst()
        .map(terms -> Money.charge(terms, hammer))
        .orElse(null);
  }

  private static ChargeTerms chargeTerms(Sale sale, Lot lot) {
    return lot.chargeTerms(sale.terms());
  }
}
