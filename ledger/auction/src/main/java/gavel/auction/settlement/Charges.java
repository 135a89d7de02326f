package gavel.auction.settlement;

import gavel.auction.bidders.Consent;
import gavel.auction.state.Bidder;
import gavel.auction.state.ChargeLines;
import gavel.auction.state.Code;
import gavel.auction.state.Editions;
import gavel.auction.state.FormatFeatures;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Money;
import gavel.auction.state.Sale;
import gavel.auction.state.Search;
import gavel.auction.state.Standings;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.ChargedAs;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.store.ChargeTerms;
import gavel.protocol.auction.store.FormerCharges;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.OwnBid;
import java.util.Comparator;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the premiums and taxes that a sale has had, so that no buyer pays more than those under
 * which they bid. They are numbered by the changes before them.
 */
public final class Charges {
  /** A point among the sale's changes, each of which has a time and an edition. */
  private interface Moment {
    boolean isBefore(long changedAt, long changedIn);
  }

  /** Changes in a draft or from before format 4 may be out of order, so the last few are walked. */
  private static final int WALKED_CHANGES = 16;

  private static final ChargedAs ORDINARY = ChargedAs.getDefaultInstance();

  private final WorkingSet workingSet;

  public Charges(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** Call before the sale takes these terms. Its first bid may be on its way. */
  public void replace(Sale sale, SaleTerms next) {
    var state = sale.state;
    SaleTerms present = only(sale.terms());
    FormatFeatures features = workingSet.shard.features();
    boolean hasLots = state.getLots() > 0;
    if (!features.guardsCharges()
        || !(hasLots || features.bindsBids())
        || present.equals(only(next))) {
      return;
    }
    workingSet.records.put(
        Keys.formerTerms(sale.id, state.getChargeChanges()),
        FormerCharges.newBuilder()
            .setTerms(present)
            .setSince(state.getChargesChangedAt())
            .setEdition(state.getChargesEdition())
            .build());
    // A bid may name an edition from before the first lot, but cannot have been made then.
    state
        .setChargeChanges(state.getChargeChanges() + 1)
        .setChargesChangedAt(hasLots ? workingSet.shard.now() : 0)
        .setChargesEdition(Editions.ofChange(workingSet.shard, sale));
  }

  /**
   * Call before the lot takes this entry's tax code and charges. Its first bid may be on its way.
   */
  public void replaceCodes(Sale sale, Lot lot, LotSpec next) {
    boolean same =
        next.getTaxCode().equals(lot.state.getTaxCode())
            && next.getChargesList().equals(lot.state.getChargeCodesList());
    if (workingSet.shard.features().guardsCharges() && !same) {
      var previous = lot.state.getTaxCodeChange();
      lot.state.setTaxCodeChange(
          LotRecord.TaxCodeChange.newBuilder()
              .setFrom(lot.state.getTaxCode())
              .addAllFromCharges(lot.state.getChargeCodesList())
              .setAt(sale.timeOfEdit(workingSet.shard))
              .setEdition(Editions.ofChange(workingSet.shard, sale))
              .setPreviousAt(previous.getAt())
              .setPreviousEdition(previous.getEdition()));
    }
  }

  /** Refuses a bid whose tax code is no longer known, or that would cost more than it allows. */
  public Refusal.@Nullable Builder check(
      Sale sale, Lot lot, @Nullable Bidder bidder, Event.Builder bid, Consent consent) {
    long hammer = lot.whole(bid.getAmount());
    var change = lot.state.getTaxCodeChange();
    if (lot.state.hasTaxCodeChange()
        && consent.missed(change.getPreviousAt(), change.getPreviousEdition())) {
      return Code.CHARGES_CHANGED.refusal("the lot's tax changed while the bid was on its way");
    }
    int number = numberAt(sale, consent::wasReadBefore);
    boolean formerCode = isBeforeTaxCode(lot, consent::wasReadBefore);
    int numberSeen = numberAt(sale, consent::missed);
    boolean formerCodeSeen = isBeforeTaxCode(lot, consent::missed);
    if ((number != numberSeen || formerCode != formerCodeSeen)
        && Money.hasHigherRate(
            terms(sale, lot, number, formerCode),
            terms(sale, lot, numberSeen, formerCodeSeen),
            hammer)) {
      return Code.CHARGES_CHANGED.refusal("the premium or tax rose while the bid was on its way");
    }
    long maxTotal = consent.maxTotal();
    if (maxTotal == 0 || !workingSet.shard.features().guardsCharges()) {
      return null;
    }
    ChargedAs buyer = chargedAs(bidder, bid);
    long total = total(cheaper(sale, lot, number, formerCode, buyer, hammer), buyer, hammer);
    return total > maxTotal
        ? Code.CHARGES_CHANGED.refusal("with premium and tax it now comes to " + sale.money(total))
        : null;
  }

  /** Notes those in force when a gateway read an accepted bid. */
  public void note(
      Sale sale, Lot lot, @Nullable Bidder bidder, Event.Builder bid, Consent consent) {
    ChargedAs buyer = chargedAs(bidder, bid);
    if (!buyer.equals(ORDINARY)) {
      bid.setChargedAs(buyer);
    }
    int number = numberAt(sale, consent::wasReadBefore);
    boolean formerCode = isBeforeTaxCode(lot, consent::wasReadBefore);
    if (bid.getLeading()) {
      lead(lot, bid, number, formerCode);
    }
    note(bid, number, formerCode);
  }

  /** Keeps those of a sealed bid that has taken the lead. */
  public void noteLead(Lot lot, Event.Builder bid) {
    lead(lot, bid, bid.getChargeChanges(), bid.getBeforeTaxCode());
  }

  private void lead(Lot lot, Event.Builder bid, int number, boolean formerCode) {
    lot.state.setChargeChanges(number).setLedBeforeTaxCode(formerCode).clearChargedAs();
    if (bid.hasChargedAs() || workingSet.shard.features().keepsStandings()) {
      lot.state.setChargedAs(Standings.sourceOf(bid));
    }
  }

  private ChargedAs chargedAs(@Nullable Bidder bidder, Event.Builder bid) {
    String buyerClass = bidder == null ? "" : bidder.state.getBuyerClass();
    return (buyerClass.isEmpty() && bid.getSource() == BidSource.INTERNET)
            || !workingSet.shard.features().itemisesCharges()
        ? ORDINARY
        : ChargedAs.newBuilder()
            .setBuyerClass(buyerClass)
            .setSource(bid.getSource())
            .setPlatform(bid.getPlatform())
            .build();
  }

  /** Keeps those of the bid from the old lot that leads its re-offer. */
  public void carry(Sale sale, Lot old, Lot lot, Event.Builder bid) {
    boolean formerCode = bid.getBeforeTaxCode();
    long hammer = lot.whole(lot.state.getPrice());
    Supplier<@Nullable Event> event =
        () -> workingSet.history.of(sale, old).find(bid.getCarriedFrom());
    int number = numberOfBid(sale, old, bid.getChargeChanges(), formerCode, hammer, event);
    lead(lot, bid, number, formerCode);
  }

  /** The room's leading bid with its charges, for the buyer whom the hammer has named. */
  public Event.Builder leadingBid(Lot lot) {
    var bid = Event.newBuilder().setAmount(lot.state.getPrice());
    note(bid, lot.state.getChargeChanges(), lot.state.getLedBeforeTaxCode());
    if (lot.state.hasChargedAs()) {
      bid.setChargedAs(lot.state.getChargedAs());
    }
    return bid;
  }

  private void note(Event.Builder bid, int number, boolean formerCode) {
    if (workingSet.shard.features().bindsBids()) {
      bid.setChargeChanges(number).setBeforeTaxCode(formerCode);
    }
  }

  /** What a lot's buyer is charged by: those of their bid, or the present ones if cheaper. */
  public ChargeTerms ofClose(Sale sale, Lot lot) {
    return ofClose(sale, lot, lot.state.getChargedAs());
  }

  private ChargeTerms ofClose(Sale sale, Lot lot, ChargedAs buyer) {
    var state = lot.state;
    return lot.hasBids()
        ? cheaper(
            sale,
            lot,
            state.getChargeChanges(),
            state.getLedBeforeTaxCode(),
            buyer,
            lot.whole(state.getPrice()))
        : lot.chargeTerms(sale.terms());
  }

  /**
   * What the leader owes. Their class is likewise that at their bid, or the present if cheaper. The
   * lot keeps how that was decided, for its adjustments.
   */
  Amounts dueAtClose(Sale sale, Lot lot, Bidder leader) {
    long hammer = lot.whole(lot.state.getPrice());
    boolean itemised = ChargeLines.isItemised(sale.terms());
    ChargedAs atBid =
        itemised ? new Standings(workingSet).ofLeader(sale, lot) : lot.state.getChargedAs();
    ChargedAs now = atBid.toBuilder().setBuyerClass(leader.state.getBuyerClass()).build();
    ChargedAs buyer =
        now.equals(atBid)
                || total(ofClose(sale, lot, now), now, hammer)
                    <= total(ofClose(sale, lot, atBid), atBid, hammer)
            ? now
            : atBid;
    if (itemised && workingSet.shard.features().keepsStandings()) {
      lot.state.setChargedAs(buyer);
    }
    return ChargeLines.charge(ofClose(sale, lot, buyer), buyer, hammer);
  }

  /** A class that was listed after these terms counts under them too. */
  ChargeTerms withPresentClasses(Sale sale, ChargeTerms terms) {
    if (!workingSet.shard.features().keepsStandings() || !ChargeLines.isItemised(sale.terms())) {
      return terms;
    }
    var whole = terms.toBuilder().setItemised(true);
    sale.terms().getBuyerClassesList().stream()
        .filter(
            it ->
                terms.getBuyerClassesList().stream()
                    .noneMatch(had -> had.getCode().equals(it.getCode())))
        .forEach(whole::addBuyerClasses);
    return whole.build();
  }

  /** Those of a bidder's {@link Standings#latest} bid, or null if they are not known. */
  @Nullable ChargeTerms ofBid(Sale sale, Lot lot, Bidder bidder, OwnBid bid, long hammer) {
    if (!workingSet.shard.features().bindsBids()) {
      return null;
    }
    if (bidder.id.equals(lot.state.getSettlement().getBuyer())) {
      return ofWinningBid(sale, lot);
    }

    boolean formerCode = bid.getBeforeTaxCode();
    int number =
        numberOfBid(
            sale,
            lot,
            bid.getChargeChanges(),
            formerCode,
            hammer,
            () -> new Standings(workingSet).lastPlaced(sale, lot, bidder));
    return terms(sale, lot, number, formerCode);
  }

  /** Those in force when a lot was sold. Its record has its buyer's, which may be older. */
  public ChargeTerms atClose(Sale sale, Lot lot) {
    long closedAt = lot.state.getSettlement().getClosedAt();
    int number = numberAt(sale, (changedAt, _) -> closedAt <= changedAt);
    int ofBid = lot.state.getChargeChanges();
    return number > ofBid || (number == ofBid && lot.state.getLedBeforeTaxCode())
        ? terms(sale, lot, number, false)
        : lot.state.getCharges();
  }

  /**
   * Before format 4 every bid was stored with 0, so its event's time must tell. Where that leaves a
   * doubt, the cheapest apply.
   */
  private int numberOfBid(
      Sale sale,
      Lot lot,
      int stored,
      boolean formerCode,
      long hammer,
      Supplier<@Nullable Event> event) {
    int first = stored;
    int last = stored > 0 ? stored : numberAt(sale, (_, edition) -> edition > 0);
    Event bid =
        first < last && workingSet.shard.features().datesCharges()
            ? original(sale, lot, event.get())
            : null;
    if (bid != null) {
      last = Math.min(last, numberAt(sale, (changedAt, _) -> bid.getAt() < changedAt));
      first = Math.min(last, numberAt(sale, (changedAt, _) -> bid.getAt() <= changedAt));
    }
    return IntStream.rangeClosed(first, last)
        .boxed()
        .min(
            Comparator.comparingLong(
                it -> total(terms(sale, lot, it, formerCode), ORDINARY, hammer)))
        .orElseThrow();
  }

  /** A bid as it was first placed, since a carried one has the time of its replay. */
  private @Nullable Event original(Sale sale, Lot lot, @Nullable Event bid) {
    while (bid != null && bid.getCarriedFrom() != 0) {
      lot = workingSet.peekLot(sale, lot.state.getReofferOf());
      bid = workingSet.history.of(sale, lot).find(bid.getCarriedFrom());
    }
    return bid;
  }

  /** A close that charged more than these came before format 3, which did not record them. */
  private @Nullable ChargeTerms ofWinningBid(Sale sale, Lot lot) {
    Settlement close = lot.state.getSettlement();
    ChargeTerms terms =
        terms(sale, lot, lot.state.getChargeChanges(), lot.state.getLedBeforeTaxCode());
    boolean known =
        !lot.isRecovered()
            && total(terms, lot.state.getChargedAs(), close.getHammer()) >= close.getTotal();
    return known ? terms : null;
  }

  private int numberAt(Sale sale, Moment moment) {
    int number = sale.state.getChargeChanges();
    long since = sale.state.getChargesChangedAt();
    long edition = sale.state.getChargesEdition();
    while (number > 0 && moment.isBefore(since, edition)) {
      if (number > 1
          && sale.state.getChargeChanges() - number == WALKED_CHANGES
          && workingSet.shard.features().boundsWork()) {
        return bisect(sale, moment, number - 1);
      }
      FormerCharges former = former(sale, --number);
      since = former.getSince();
      edition = former.getEdition();
    }
    return number;
  }

  private int bisect(Sale sale, Moment moment, int last) {
    LongPredicate cameLater =
        number -> {
          FormerCharges former = former(sale, (int) number);
          return moment.isBefore(former.getSince(), former.getEdition());
        };
    return (int) Search.first(1, last, cameLater) - 1;
  }

  private static boolean isBeforeTaxCode(Lot lot, Moment moment) {
    var change = lot.state.getTaxCodeChange();
    return lot.state.hasTaxCodeChange() && moment.isBefore(change.getAt(), change.getEdition());
  }

  private ChargeTerms cheaper(
      Sale sale, Lot lot, int number, boolean formerCode, ChargedAs buyer, long hammer) {
    ChargeTerms present = lot.chargeTerms(sale.terms());
    if (number == sale.state.getChargeChanges() && !formerCode) {
      return present;
    }
    ChargeTerms atBid = withPresentClasses(sale, terms(sale, lot, number, formerCode));
    return total(atBid, buyer, hammer) < total(present, buyer, hammer) ? atBid : present;
  }

  private ChargeTerms terms(Sale sale, Lot lot, int number, boolean formerCode) {
    SaleTerms terms =
        number == sale.state.getChargeChanges() ? sale.terms() : former(sale, number).getTerms();
    var change = lot.state.getTaxCodeChange();
    return formerCode
        ? Money.chargeTerms(terms, change.getFrom(), change.getFromChargesList())
        : lot.chargeTerms(terms);
  }

  private static long total(ChargeTerms terms, ChargedAs buyer, long hammer) {
    return ChargeLines.charge(terms, buyer, hammer).getTotal();
  }

  private FormerCharges former(Sale sale, int number) {
    return workingSet.records.get(Keys.formerTerms(sale.id, number), FormerCharges.parser());
  }

  private static SaleTerms only(SaleTerms terms) {
    return SaleTerms.newBuilder()
        .addAllPremium(terms.getPremiumList())
        .setTaxBps(terms.getTaxBps())
        .addAllTaxCodes(terms.getTaxCodesList())
        .addAllCharges(terms.getChargesList())
        .addAllBuyerClasses(terms.getBuyerClassesList())
        .build();
  }
}
