package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.catalogue.Cells;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.store.OwnBid;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Weighs the {@link Cells} of a row of clients' bids against what was lowered, cut or struck. */
final class BidCells {
  private static final int AMOUNT = ClientBid.AMOUNT_FIELD_NUMBER;

  /** No field has this number. It keeps the amounts that were cut. */
  private static final int CUT = 0;

  /** It keeps the amounts that no file gave. Others, of which nothing is known, may lie below. */
  private static final int UNLISTED = 1;

  /** It keeps the names of the client's groups that staff ended while they had the lot. */
  private static final int ENDED_GROUPS = ClientBid.EITHER_OR_FIELD_NUMBER;

  /** Bounds the walk along a lot's re-offers. */
  private static final int MAX_OFFERS = 100;

  /** How many of a client's amounts on a lot are kept. */
  private static final int MAX_AMOUNTS = 32;

  /** Stands for the amounts from before a lowering that nothing kept. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final WorkingSet workingSet;
  private final Sale sale;
  private final Bidder client;
  private final OlderLowerings lowerings;
  private final Keys key;
  private final Cells cells;

  /** The client's latest bid on the lot, or 0. */
  private final long latest;

  /** What a cut has left of that. */
  private final long standing;

  /** The client's amounts that were cut, as they were before this row. */
  private final List<Long> cut;

  /** The highest of the client's last bids that a re-offer left out, or 0. */
  private long dropped;

  /** The lot and those whose bids it has carried on. */
  private final List<Lot> offers = new ArrayList<>();

  BidCells(
      WorkingSet workingSet,
      Sale sale,
      Lot lot,
      Bidder client,
      OlderLowerings lowerings,
      OnEdits told) {
    this.lowerings = lowerings;
    this.workingSet = workingSet;
    this.sale = sale;
    this.client = client;
    offers.add(lot);
    Lot first = lot;
    for (int i = 0; i < MAX_OFFERS; i++) {
      Lot earlier = workingSet.findLot(sale, first.state.getReofferOf());
      if (earlier == null || !earlier.state.getBidsCarried()) {
        break;
      }
      first = earlier;
      offers.add(earlier);
      dropped = Math.max(dropped, own(earlier).getDropped().getAmount());
    }
    key = Keys.bidCells(sale.id, first.id(), client.id);
    cells = new Cells(workingSet.records, key, told);
    OwnBid own = own(lot);
    latest = Math.max(own.getAmount(), own.getHeld());
    standing = own.hasCut() && own.getHeld() == 0 ? own.getCut().getMaximum() : latest;
    cut = cutAmounts();
  }

  /** The lot on which the bidding for this one goes on, since a strike carried its bids over. */
  static Lot current(WorkingSet workingSet, Sale sale, Lot lot) {
    for (int i = 0; i < MAX_OFFERS && lot.state.getBidsCarried(); i++) {
      Lot next = workingSet.findLot(sale, lot.state.getReofferedAs());
      if (next == null) {
        break;
      }
      lot = next;
    }
    return lot;
  }

  /** Refuses a row that would undo a correction. One that is no higher than the client's cannot. */
  Refusal.@Nullable Builder refuseOld(long amount) {
    if (amount <= standing) {
      return null;
    }
    String earlier = wasCut(amount) || isHeldByACut() ? "cut, and is now " : "corrected to ";
    String how = standing < latest ? "cut to " : earlier;
    String gone =
        sale.terms().getSealedBook() ? "cancelled, struck or dropped" : "struck or dropped";
    String since = standing == 0 ? gone : how + sale.money(standing);
    return switch (weigh(amount)) {
      case AGREES, APPLIES -> null;
      case OUTDATED ->
          Code.EDITED_MEANWHILE.refusal(
              "the client's bid has been %s; enter this by hand if it is meant".formatted(since));
      case DOUBTFUL ->
          Code.EDITED_MEANWHILE.refusal(
              "the client's bid has been %s, which may be newer than this row; %s"
                  .formatted(since, Cells.REMEDY));
    };
  }

  /**
   * A book may have many rows for one client, so an amount is old if any file gave it. A new one is
   * safe after a strike only if the amounts from before that are all known.
   */
  private Cells.Verdict weigh(long amount) {
    List<Long> known = cells.all(AMOUNT);
    if (amount == dropped || known.contains(amount) || wasCut(amount)) {
      return Cells.Verdict.OUTDATED;
    }
    boolean above = known.stream().anyMatch(other -> other > standing && !cut.contains(other));
    boolean corrected =
        standing == 0 ? known.size() == MAX_AMOUNTS : above || wasLoweredUnrecorded();
    corrected |= cells.all(UNLISTED).stream().anyMatch(other -> other > amount);
    return corrected || isHeldByACut() || (dropped > standing && !known.contains(dropped))
        ? cells.doubt()
        : Cells.Verdict.APPLIES;
  }

  /** Nothing keeps the amounts that were entered by hand before the one that was cut. */
  private boolean isHeldByACut() {
    return workingSet.shard.features().refusesDoubtfulRows()
        && cut.stream().anyMatch(amount -> amount > standing);
  }

  private boolean wasCut(long amount) {
    return cut.contains(amount)
        || (standing != 0
            && offers.stream().anyMatch(lot -> lowerings.wasCut(lot, client.id, amount)));
  }

  /** These are kept apart from the others, since in format 5 they put no new amount in doubt. */
  private List<Long> cutAmounts() {
    List<Long> cut = new ArrayList<>(cells.all(CUT));
    List<Long> since =
        offers.stream()
            .map(this::own)
            .flatMap(OwnBids::cutAmounts)
            .filter(it -> !cut.contains(it))
            .toList();
    // A cut that the cells lack came after all their amounts, and took the lower ones with it.
    long highest = cut.size() < MAX_AMOUNTS ? since.stream().reduce(latest, Math::max) : latest;
    cut.addAll(since);
    cells.all(AMOUNT).stream().filter(it -> it > standing && it <= highest).forEach(cut::add);
    return cut;
  }

  /** Before format 5 only a lot's history says that staff lowered the client's maximum. */
  private boolean wasLoweredUnrecorded() {
    return standing != 0
        && cells.all(AMOUNT).isEmpty()
        && offers.stream().anyMatch(lot -> lowerings.mayInclude(lot, client.id));
  }

  /** Reads on in that history, and returns whether all that a row needs of it is known. */
  boolean readHistory() {
    return standing == 0
        || !cells.all(AMOUNT).isEmpty()
        || offers.stream().allMatch(lowerings::areKnown);
  }

  /** Tells a row that only repeats the client's bid from one that was meant to lower it. */
  Refusal.Builder explain(Refusal.Builder refusal, long amount, boolean differsInPlusOne) {
    boolean byAmount =
        refusal.getCode().equals(Code.ALREADY_LEADING.word())
            || refusal.getCode().equals(Code.ALREADY_HELD.word())
            || refusal.getCode().equals(Code.TOO_LOW.word());
    if (!byAmount || amount > standing) {
      return refusal;
    }
    String same =
        differsInPlusOne
            ? "the client's bid of this amount differs in plus one; to change that, cancel or strike it, and enter it by hand"
            : "the client has this bid already";
    return Refusal.newBuilder()
        .setCode(refusal.getCode())
        .setDetail(
            amount == standing
                ? same
                : "the client's bid of %s still stands, for a file lowers none; lower it by hand if that is meant"
                    .formatted(sale.money(standing)));
  }

  /** Call before staff lower the client's maximum, which may not have come from a file. */
  void rememberStanding() {
    remember(latest);
  }

  /** Remembers an amount that the client has bid. */
  void remember(long amount) {
    if (wasLoweredUnrecorded()) {
      cells.add(AMOUNT, UNKNOWN, MAX_AMOUNTS);
    }
    if (workingSet.shard.features().gatesFiles()
        && latest != 0
        && !cells.all(AMOUNT).contains(latest)) {
      cells.add(UNLISTED, latest, 2);
    }
    cut.forEach(each -> cells.add(CUT, each, MAX_AMOUNTS));
    cells.add(AMOUNT, amount, MAX_AMOUNTS);
    workingSet.records.put(key, cells.toKeep());
  }

  /** Call when staff end a group that has the lot. */
  static void rememberEndedGroup(
      WorkingSet workingSet, Sale sale, Lot lot, Bidder client, String name) {
    if (workingSet.shard.features().gatesFiles()) {
      var lowerings = new OlderLowerings(workingSet, sale);
      var bid = new BidCells(workingSet, sale, lot, client, lowerings, OnEdits.REFUSE_FILE);
      bid.cells.add(ENDED_GROUPS, mark(name), MAX_AMOUNTS);
      workingSet.records.put(bid.key, bid.cells.toKeep());
    }
  }

  /** Refuses a row that would put the lot back in a group that staff have ended. */
  Refusal.@Nullable Builder refuseEndedGroup(String name) {
    boolean hasItAgain =
        client.state.getEitherOrsList().stream()
            .filter(group -> mark(group.getName()) == mark(name))
            .flatMap(group -> group.getLotsList().stream())
            .anyMatch(
                id ->
                    new EitherOrs(workingSet)
                        .lastOffering(sale, id)
                        .id()
                        .equals(offers.getFirst().id()));
    return hasItAgain
            || !cells.all(ENDED_GROUPS).contains(mark(name))
            || cells.doubt() == Cells.Verdict.APPLIES
        ? null
        : Code.EDITED_MEANWHILE.refusal(
            "the client's group %s has been ended, which may be newer than this row; %s"
                .formatted(SizeLimits.quote(name), Cells.REMEDY));
  }

  private static long mark(String group) {
    return Cells.mark(group.toLowerCase(Locale.ROOT));
  }

  /** Whether a row was refused only because the client has bid as much. */
  boolean isCovered(long amount) {
    return amount <= standing;
  }

  private OwnBid own(Lot on) {
    OwnBid own = OwnBids.find(workingSet.records, sale, on, client);
    return own == null ? OwnBid.getDefaultInstance() : own;
  }
}
