package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Registry;
import gavel.auction.catalogue.FileGate;
import gavel.auction.catalogue.Revisions;
import gavel.auction.settlement.Adjustments;
import gavel.auction.settlement.Reoffers;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Platforms;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.PlatformIds;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PlacedBids;
import gavel.protocol.auction.PlatformResults;
import gavel.protocol.auction.Result;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives the lots that a platform's paddles won to the buyers whom its results name. No amount
 * changes, and each row stands alone, so a file may be sent in parts and any number of times.
 */
public final class PlatformBuyers {
  public static final int MAX_ROWS = 100;

  private static final int NAME = BidderSpec.NAME_FIELD_NUMBER;
  private static final int EMAIL = BidderSpec.EMAIL_FIELD_NUMBER;

  /** Whether a row describes the person who has its id. */
  private enum Agreement {
    SAME,
    OTHER,
    UNKNOWN
  }

  private final WorkingSet workingSet;
  private final Registry registry;
  private final Settlements settlements;
  private final Adjustments adjustments;

  public PlatformBuyers(WorkingSet workingSet, Registry registry, Settlements settlements) {
    this.workingSet = workingSet;
    this.registry = registry;
    this.settlements = settlements;
    adjustments = new Adjustments(workingSet, registry, settlements);
  }

  public Result name(Sale sale, Command command) {
    PlatformResults results = command.getPlatformResults();
    String platform = results.getPlatform();
    String key = command.getActor().getPlatform();
    if (!key.isEmpty() && !key.equals(platform)) {
      return Code.FORBIDDEN.result("this key is another platform's");
    }
    if (Platforms.named(sale.terms(), platform) == null) {
      return Platforms.unknown(platform);
    }
    if (results.getRowsCount() > MAX_ROWS) {
      return Code.TOO_LARGE.result("a list may have " + MAX_ROWS + " results");
    }
    var placed = PlacedBids.newBuilder().setDryRun(results.getDryRun());
    var gate = new FileGate(workingSet, sale, command);
    for (PlatformResults.Row row : results.getRowsList()) {
      Result refusal = name(sale, row, command, gate, placed);
      if (refusal == null) {
        placed.setAccepted(placed.getAccepted() + 1);
      } else {
        placed
            .addRefusedBuilder()
            .setRow(row.getRow())
            .setLot(row.getLot())
            .setBidder(row.getBuyer())
            .setAmount(row.getHammer())
            .setCode(refusal.getRefusal().getCode())
            .setDetail(refusal.getRefusal().getDetail());
      }
    }
    return Result.newBuilder().setPlaced(placed).build();
  }

  private @Nullable Result name(
      Sale sale,
      PlatformResults.Row row,
      Command command,
      FileGate gate,
      PlacedBids.Builder placed) {
    var problems = new Problems();
    Lot named = gate.lot(row.getLot(), problems);
    if (named == null) {
      return Code.noSuchLot(row.getLot());
    }
    // A platform knows a lot by its number, whatever was struck.
    Lot lot = new EitherOrs(workingSet).lastOffering(sale, named.id());
    String platform = command.getPlatformResults().getPlatform();
    var spec =
        BidderSpec.newBuilder()
            .setBidder(PlatformIds.ofBuyer(platform, row.getBuyer()))
            .setName(row.getName())
            .setEmail(row.getEmail());
    problems.require(!row.getBuyer().isEmpty(), "buyer", "is needed");
    registry.check(sale, spec.build(), true, true, problems);
    Bidder twin =
        problems.any() ? null : gate.respelt(PlatformIds.ofBuyer(platform, ""), row.getBuyer());
    if (twin != null) {
      problems.require(
          agreement(sale, twin, row, gate) == Agreement.SAME,
          "buyer",
          "may be %s, respelt by a spreadsheet; retype it as text, or give their name or email"
              .formatted(SizeLimits.quote(twin.id)));
      spec.setBidder(twin.id);
    }
    String id = spec.getBidder();
    Result refusal = problems.any() ? problems.refusal() : compare(sale, lot, platform, id, row);
    if (refusal != null) {
      return refusal;
    }
    Bidder buyer = workingSet.bidder(sale, id);
    boolean isNamed = lot.buyer().equals(id);
    boolean isAnother = gate.isInForce() && agreement(sale, buyer, row, gate) == Agreement.OTHER;
    if (!isNamed && isAnother) {
      return Code.RESULT_DIFFERS.result(
          "this buyer has another name or email; give each person a Buyer of their own");
    }
    if (!isNamed && gate.isInForce() && wasTakenFrom(sale, named, id)) {
      return Code.RESULT_DIFFERS.result(
          "staff have taken the lot from this buyer; only an adjustment can give it back");
    }
    refusal = isNamed ? null : adjustments.checkMove(sale, lot, buyer);
    placed.setUnchanged(placed.getUnchanged() + (isNamed ? 1 : 0));
    if (refusal == null && !placed.getDryRun()) {
      if (!gate.isInForce()) {
        registerIfBlank(sale, buyer, spec.build(), command);
      } else if (!isAnother) {
        register(sale, buyer, row, command, gate);
      }
      if (!isNamed) {
        adjustments.move(sale, lot, buyer, command);
        new Revisions(workingSet).noteWrite(sale, lot);
      }
    }
    return refusal;
  }

  /** Whether the buyer has had the goods, at this offering or a later one. */
  private boolean wasTakenFrom(Sale sale, Lot named, String buyer) {
    return new Reoffers(workingSet)
        .chain(sale.id, named.id()).stream()
            .dropWhile(id -> !id.equals(named.id()))
            .map(id -> workingSet.findLot(sale, id))
            .filter(Objects::nonNull)
            .flatMap(lot -> lot.state.getAdjustmentsList().stream())
            .anyMatch(adjustment -> adjustment.getBuyer().equals(buyer));
  }

  /** An email says more than a name. A cell that staff have since corrected still agrees. */
  private static Agreement agreement(
      Sale sale, Bidder buyer, PlatformResults.Row row, FileGate gate) {
    boolean byEmail = !row.getEmail().isEmpty() && !buyer.state.getEmail().isEmpty();
    String cell = byEmail ? row.getEmail() : row.getName();
    String known = byEmail ? buyer.state.getEmail() : buyer.state.getName();
    if (cell.isEmpty() || known.isEmpty()) {
      return Agreement.UNKNOWN;
    }
    return cell.equalsIgnoreCase(known)
            || gate.wasGiven(Keys.bidderCells(sale.id, buyer.id), byEmail ? EMAIL : NAME, cell)
        ? Agreement.SAME
        : Agreement.OTHER;
  }

  /** It fills each blank, such as a recovery leaves, but undoes no correction or erasure. */
  private void register(
      Sale sale, Bidder buyer, PlatformResults.Row row, Command command, FileGate gate) {
    var spec = BidderSpec.newBuilder().setBidder(buyer.id);
    if (!gate.isErased(buyer)) {
      Keys key = Keys.bidderCells(sale.id, buyer.id);
      spec.setName(gate.filling(key, NAME, row.getName(), buyer.state.getName()))
          .setEmail(gate.filling(key, EMAIL, row.getEmail(), buyer.state.getEmail()));
    }
    if (!buyer.isRegistered() || !(spec.getName() + spec.getEmail()).isEmpty()) {
      registry.save(sale, spec.build(), command);
    }
    gate.keepCells();
  }

  /** Before format 7, only a buyer who had neither a name nor an email got a row's. */
  private void registerIfBlank(Sale sale, Bidder buyer, BidderSpec row, Command command) {
    BidderSpec spec =
        workingSet.houses.hasErased(sale, buyer.id)
            ? row.toBuilder().clearName().clearEmail().build()
            : row;
    var known = buyer.state;
    boolean isBlank = known.getEdited() == 0 && (known.getName() + known.getEmail()).isEmpty();
    if (!buyer.isRegistered() || (isBlank && !(spec.getName() + spec.getEmail()).isEmpty())) {
      registry.save(sale, spec, command);
    }
  }

  /** Refuses a row that disagrees with the sale. */
  private @Nullable Result compare(
      Sale sale, Lot lot, String platform, String id, PlatformResults.Row row) {
    if (!lot.isSold()) {
      return Code.NOT_SOLD.result(
          lot.isClosed() ? "the lot is not sold" : "the lot has yet to close");
    }
    if (!Platforms.of(sale, lot.buyer()).equals(platform)) {
      return Code.RESULT_DIFFERS.result("the lot is not sold to this platform");
    }
    long hammer = settlements.view(lot).getAmounts().getHammer();
    if (hammer != row.getHammer()) {
      return Code.RESULT_DIFFERS.result(
          "the row says %s, but the lot is sold for %s"
              .formatted(sale.money(row.getHammer()), sale.money(hammer)));
    }
    int paddle = Platforms.paddleOf(sale, lot.buyer());
    if (paddle == 0 && !lot.buyer().equals(id)) {
      return Code.RESULT_DIFFERS.result(
          "the buyer has been named as %s; only an adjustment can change that"
              .formatted(SizeLimits.quote(lot.buyer())));
    }
    return paddle != 0 && row.getPaddle() != 0 && row.getPaddle() != paddle
        ? Code.RESULT_DIFFERS.result(
            "the row says paddle %s, but the lot is sold to paddle %s"
                .formatted(row.getPaddle(), paddle))
        : null;
  }
}
