package gavel.auction.catalogue;

import static gavel.auction.state.Spellings.DECIMAL;
import static gavel.auction.state.Spellings.DIGITS;
import static gavel.auction.state.Spellings.GUARD;
import static gavel.auction.state.Spellings.trimmed;
import static gavel.auction.state.Spellings.unguarded;
import static gavel.auction.state.Spellings.unpadded;

import com.google.protobuf.ByteString;
import gavel.auction.state.Bidder;
import gavel.auction.state.Keys;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.store.BidderRecord;
import gavel.protocol.auction.store.LotRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognises ids that a spreadsheet has respelt, as 007 to 7 or 1.10 to 1.1. Such a row is the lot
 * or bidder that the sale has if the rest of it agrees, and is otherwise refused.
 */
public final class Respellings {
  private static final Pattern GROUPED = Pattern.compile("[1-9]\\d{0,2}\\.\\d{3}");

  /** Excel keeps 15 digits of a number. */
  private static final int MAX_DIGITS = 15;

  /** Bounds the look at lots whose ids sort alike. */
  private static final int MAX_ALIKE = 8;

  private final WorkingSet workingSet;

  /** Lots that an earlier bid of the list has named. Looking for a twin takes several scans. */
  private final Set<String> withoutTwin = new HashSet<>();

  public Respellings(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** The id of the lot that a file's row is for. */
  String lot(Sale sale, LotSpec row, Problems problems) {
    String id = row.getLot();
    if (sale.state.getLots() == 0 || !SizeLimits.isId(id)) {
      return id;
    }
    LotSpec known = CatalogueEdits.lastGiven(workingSet, sale, id);
    if (known != null && !mayBeItsTwin(row, known)) {
      return id;
    }
    LotSpec guarded =
        known == null && workingSet.shard.features().weighsCells()
            ? CatalogueEdits.lastGiven(workingSet, sale, GUARD + id)
            : null;
    if (guarded != null) {
      return asGuarded("lot", id, guarded.getTitle().equals(row.getTitle()), problems);
    }
    List<LotRecord> alike = new ArrayList<>();
    for (String spelling : row.getDistinct() ? List.of(id) : spellings(id)) {
      findAlike(sale, spelling, alike);
    }
    List<LotRecord> same =
        alike.stream().filter(lot -> lot.getTitle().equals(row.getTitle())).toList();
    if (known != null) {
      same.stream().findFirst().ifPresent(twin -> refuse("lot", twin.getLot(), problems));
      return id;
    }
    if (same.size() == 1) {
      return same.getFirst().getLot();
    }
    if (!alike.isEmpty()) {
      refuse("lot", alike.getFirst().getLot(), problems);
    }
    return id;
  }

  /** Whether a stored id still has the apostrophe that a file's reader takes off. */
  static boolean hasGuard(String stored, String given) {
    return !given.isEmpty() && stored.equals(GUARD + given);
  }

  private static String asGuarded(String field, String id, boolean same, Problems problems) {
    problems.require(
        same,
        field,
        "may be the sale's %s; write ''%s if that is meant, or else add it by hand"
            .formatted(SizeLimits.quote(GUARD + id), id));
    return same ? GUARD + id : id;
  }

  /** What is left of a removed lot that had this id, or had it with zeros before this title. */
  @Nullable LotRecord removedLot(Sale sale, LotSpec.Builder row) {
    LotRecord former = workingSet.findDeletedLot(sale, row.getLot());
    if (former != null || !sale.state.getHasDeletedLots()) {
      return former;
    }
    return bidderSpellings(row.getLot()).stream()
        .map(id -> workingSet.findDeletedLot(sale, id))
        .filter(lot -> lot != null && lot.getTitle().equals(row.getTitle()))
        .findFirst()
        .orElse(null);
  }

  /** In a sale that has 1.1 and 1.10, a row for either comes back from a spreadsheet as 1.1. */
  private boolean mayBeItsTwin(LotSpec row, LotSpec known) {
    return workingSet.shard.features().catchesRespellings()
        && !row.getDistinct()
        && !row.getTitle().equals(known.getTitle())
        && DECIMAL.matcher(row.getLot()).matches();
  }

  /** Refuses a consignor's code that has lost its zeros, which would let the seller bid. */
  static void consignor(String given, String known, Problems problems) {
    if (!given.equals(known)
        && DECIMAL.matcher(known).matches()
        && !known.endsWith(".0")
        && given.equals(trimmed(unpadded(known)))) {
      refuse("consignor", known, problems);
    }
  }

  /** The id of the bidder whom a file's row is for. Tokens tell case apart, so this does too. */
  public String bidder(Sale sale, BidderSpec row, Problems problems) {
    String id = row.getBidder();
    BidderRecord guarded =
        workingSet.shard.features().weighsCells()
                && sale.state.getBidders() > 0
                && SizeLimits.isId(GUARD + id)
            ? registered(sale, GUARD + id)
            : null;
    if (guarded != null && registered(sale, id) == null) {
      boolean same =
          agree(row.getEmail(), guarded.getEmail())
              || agree(row.getName(), guarded.getName())
              || (row.getName().isEmpty() && row.getEmail().isEmpty());
      return asGuarded("bidder", id, same, problems);
    }
    if (sale.state.getBidders() == 0
        || bidderSpellings(id).isEmpty()
        || workingSet.bidder(sale, id).isRegistered()) {
      return id;
    }
    String other = twinOfBidder(sale, id);
    if (other == null) {
      return id;
    }
    BidderRecord known = workingSet.records.get(Keys.bidder(sale.id, other), BidderRecord.parser());
    if (agree(row.getName(), known.getName()) || agree(row.getEmail(), known.getEmail())) {
      return other;
    }
    refuse("bidder", other, problems);
    return id;
  }

  /** Refuses a lot's new consignor that is a bidder's id respelt, which would let them bid. */
  void seller(Sale sale, String consignor, @Nullable LotSpec before, Problems problems) {
    if (sale.state.getBidders() > 0
        && (before == null || !before.getConsignor().equals(consignor))
        && DIGITS.matcher(consignor).matches()
        && consignor.equals(unpadded(consignor))
        && registered(sale, consignor) == null) {
      String other = twinOfBidder(sale, consignor);
      BidderRecord known = other == null ? null : registered(sale, other);
      if (other != null && known != null && known.getConsignor().isEmpty()) {
        refuse("consignor", other, problems);
      }
    }
  }

  /** A list's bids, with the apostrophes that the sale has kept in their ids since format 4. */
  public List<ClientBid> asStored(Sale sale, ClientBids list) {
    return workingSet.shard.features().weighsCells()
        ? list.getBidsList().stream().map(bid -> asStored(sale, bid)).toList()
        : list.getBidsList();
  }

  ClientBid asStored(Sale sale, ClientBid bid) {
    ClientBid.Builder stored = bid.toBuilder();
    String lot = GUARD + bid.getLot();
    if (workingSet.findLot(sale, bid.getLot()) == null && workingSet.findLot(sale, lot) != null) {
      stored.setLot(lot);
    }
    String bidder = GUARD + bid.getBidder();
    if (SizeLimits.isId(bid.getBidder())
        && !workingSet.bidder(sale, bid.getBidder()).isRegistered()
        && registered(sale, bidder) != null) {
      stored.setBidder(bidder);
    }
    return stored.build();
  }

  /** Refuses a client's bid whose lot or bidder may be another that the sale has, respelt. */
  public void bid(Sale sale, ClientBid bid, Problems problems) {
    if (bid.getLotAsNumber()
        && SizeLimits.isId(bid.getLot())
        && !withoutTwin.contains(bid.getLot())) {
      List<LotRecord> alike = new ArrayList<>();
      spellings(unguarded(bid.getLot())).forEach(spelling -> findAlike(sale, spelling, alike));
      alike.stream()
          .map(LotRecord::getLot)
          .filter(id -> !id.equals(bid.getLot()))
          .findFirst()
          .ifPresentOrElse(
              twin -> refuseReference("lot", twin, bid.getLot(), problems),
              () -> withoutTwin.add(bid.getLot()));
    }
    // A paddle says which of them is meant.
    if (bid.getBidderAsNumber() && bid.getPaddle() == 0) {
      String twin = twinOfBidder(sale, unguarded(bid.getBidder()));
      if (twin != null) {
        refuseReference("bidder", twin, bid.getBidder(), problems);
      }
    }
  }

  /** Another registered bidder, whose id a spreadsheet would make the same number of. */
  private @Nullable String twinOfBidder(Sale sale, String id) {
    return twinOfBidder("", id, other -> registered(sale, other) != null);
  }

  /** The same among a platform's buyers, whom an earlier row of this entry may have registered. */
  @Nullable String twinOfBuyer(Sale sale, String prefix, String id) {
    return twinOfBidder(
        prefix,
        id,
        other -> {
          Bidder known = workingSet.peekBidder(sale, other);
          return known != null && known.isRegistered();
        });
  }

  private @Nullable String twinOfBidder(String prefix, String id, Predicate<String> isRegistered) {
    return bidderSpellings(id).stream()
        .filter(other -> !other.equals(id))
        .map(other -> prefix + other)
        .filter(isRegistered)
        .findFirst()
        .orElse(null);
  }

  /** A number drops the zeros of 007, and the plus of a telephone's. */
  private List<String> bidderSpellings(String id) {
    boolean signs = workingSet.shard.features().weighsCells();
    String digits = signs && id.startsWith("+") ? id.substring(1) : id;
    List<String> spellings = new ArrayList<>();
    if (digits.length() <= MAX_DIGITS && DIGITS.matcher(digits).matches()) {
      for (String other = unpadded(digits); other.length() <= MAX_DIGITS; other = "0" + other) {
        spellings.add(other);
      }
      if (signs) {
        spellings.add("+" + unpadded(digits));
      }
    }
    return spellings;
  }

  private @Nullable BidderRecord registered(Sale sale, String id) {
    BidderRecord known = workingSet.records.find(Keys.bidder(sale.id, id), BidderRecord.parser());
    return known != null && known.getNumber() != 0 ? known : null;
  }

  private static void refuseReference(String field, String twin, String id, Problems problems) {
    problems.require(
        false,
        field,
        "may be the sale's %s, respelt by a spreadsheet; retype it as text, or write '%s if that is meant"
            .formatted(SizeLimits.quote(twin), id));
  }

  /** What may have been typed, if an id is a number that a spreadsheet wrote. */
  private static List<String> spellings(String id) {
    String pointed = id.replace(',', '.');
    if (!DECIMAL.matcher(pointed).matches()) {
      return List.of(id);
    }
    String number = trimmed(pointed);
    // Zeros after the point sort alike however many they are, so one look finds 1.0 and 1.00.
    var spellings =
        new ArrayList<>(
            number.contains(".")
                ? List.of(number, number + "0", number + "00")
                : List.of(number, number + ".0"));
    if (GROUPED.matcher(id).matches()) {
      spellings.add(id.replace(".", ""));
    }
    return spellings;
  }

  /** Adds the lots whose ids differ from this one only in case and in zeros that lead a number. */
  private void findAlike(Sale sale, String spelling, List<LotRecord> alike) {
    Keys prefix = Keys.lots(sale.id).lotsLike(spelling);
    String wanted = trimmed(unpadded(spelling));
    int[] seen = {0};
    workingSet.records.scan(
        prefix,
        ByteString.copyFrom(prefix.bytes()),
        (_, value) -> {
          LotRecord lot = Records.parse(value, LotRecord.parser());
          if (trimmed(unpadded(lot.getLot())).equalsIgnoreCase(wanted)) {
            alike.add(lot);
          }
          return ++seen[0] < MAX_ALIKE;
        });
  }

  private static boolean agree(String given, String known) {
    return !given.isEmpty() && given.equals(known);
  }

  private static void refuse(String field, String known, Problems problems) {
    problems.require(
        false,
        field,
        "may be the sale's "
            + SizeLimits.quote(known)
            + ", respelt by a spreadsheet; format the column as text and retype it");
  }
}
