package gavel.auction.settlement;

import static gavel.auction.state.ReofferIds.SUFFIX;

import gavel.auction.state.Lot;
import gavel.auction.state.ReofferIds;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotStatus;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Which lot re-offers which. A booking names no other lot, so a void that is known only from its
 * booking has no known re-offer. Entries of format 3 took it to be the lot with the usual id.
 */
public final class Reoffers {

  private final WorkingSet workingSet;
  private final KeptBookings kept;

  public Reoffers(WorkingSet workingSet) {
    this.workingSet = workingSet;
    kept = new KeptBookings(workingSet);
  }

  /**
   * The closed lots that one which is known only from the books may offer again. Unlike a void, a
   * closed lot always gives its re-offer the usual id.
   */
  List<String> possibleEarlierOffers(String sale, String id) {
    List<String> earlier = new ArrayList<>();
    for (String stem = id; stem.endsWith(SUFFIX) && !stem.equals(SUFFIX); ) {
      stem = stem.substring(0, stem.length() - SUFFIX.length());
      earlier.add(stem);
    }
    if (earlier.isEmpty() || !workingSet.shard.features().resendsToOneReceiver()) {
      return List.of();
    }
    Lot lot = find(sale, id);
    earlier.removeAll(chain(sale, id));
    return lot == null || lot.isRecovered() ? earlier : List.of();
  }

  /** Whether the books have a lot with the id that this one's second offer would have had. */
  boolean hasLostSecondOffer(String sale, String id) {
    String usual = ReofferIds.usual(id);
    Lot next = find(sale, usual);
    return next == null
        ? SizeLimits.isId(usual) && !kept.of(sale, usual).isEmpty()
        : next.isRecovered();
  }

  /** The lot whose second offer would have had this id, unless the sale has a lot with the id. */
  @Nullable Lot firstOfferOfLost(String sale, String id) {
    return id.endsWith(SUFFIX) && find(sale, id) == null
        ? find(sale, id.substring(0, id.length() - SUFFIX.length()))
        : null;
  }

  /** The lot that this one re-offers, or "". */
  String voidOf(String sale, String id) {
    Lot lot = find(sale, id);
    if (lot != null && !lot.state.getReofferOf().isEmpty()) {
      return lot.state.getReofferOf();
    }
    String stem = id.endsWith(SUFFIX) ? id.substring(0, id.length() - SUFFIX.length()) : "";
    return !stem.isEmpty() && reofferOf(sale, stem).equals(id) ? stem : "";
  }

  /** The lot that re-offers this one, or "". */
  String reofferOf(String sale, String id) {
    Lot lot = find(sale, id);
    if (lot != null && !lot.state.getReofferedAs().isEmpty()) {
      return lot.state.getReofferedAs();
    }
    return workingSet.shard.features().guessesReoffers() ? guess(sale, id, lot) : "";
  }

  private String guess(String sale, String id, @Nullable Lot lot) {
    if (!(lot != null && lot.state.getReofferLost()) && !isKeptVoid(sale, id)) {
      return "";
    }
    String usual = ReofferIds.usual(id);
    Lot next = find(sale, usual);
    boolean fits =
        next == null ? !kept.of(sale, usual).isEmpty() : next.state.getReofferOf().isEmpty();
    return fits ? usual : "";
  }

  /** The lot among all that offered the same goods, first to last. */
  public SequencedSet<String> chain(String sale, String lot) {
    SequencedSet<String> chain = new LinkedHashSet<>();
    for (String id = lot; !id.isEmpty() && !chain.contains(id); id = voidOf(sale, id)) {
      chain.addFirst(id);
    }
    for (String id = reofferOf(sale, lot); !id.isEmpty() && chain.add(id); ) {
      id = reofferOf(sale, id);
    }
    return chain;
  }

  /** Whether no lot of the chain is its first, as when a re-offer was given a lost void's id. */
  boolean isCircular(String sale, String lot) {
    return !voidOf(sale, chain(sale, lot).getFirst()).isEmpty();
  }

  @Nullable Lot find(String saleId, String lot) {
    Sale sale = workingSet.findSale(saleId);
    return sale == null ? null : workingSet.findLot(sale, lot);
  }

  private boolean isKeptVoid(String sale, String lot) {
    return kept.of(sale, lot).stream().anyMatch(it -> it.getOutcome() == LotStatus.VOID);
  }
}
