package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Registry;
import gavel.auction.catalogue.Revisions;
import gavel.auction.settlement.Adjustments;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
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
import org.jspecify.annotations.Nullable;

/**
 * Gives the lots that a platform's paddles won to the buyers whom its results name. No amount
 * changes, and each row stands alone, so a file may be sent in parts and any number of times.
 */
public final class PlatformBuyers {
  public static final int MAX_ROWS = 100;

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
    for (PlatformResults.Row row : results.getRowsList()) {
      Result refusal = name(sale, row, command, placed);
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
      Sale sale, PlatformResults.Row row, Command command, PlacedBids.Builder placed) {
    if (workingSet.findLot(sale, row.getLot()) == null) {
      return Code.noSuchLot(row.getLot());
    }
    // A platform knows a lot by its number, whatever was struck.
    Lot lot = new EitherOrs(workingSet).lastOffering(sale, row.getLot());
    String platform = command.getPlatformResults().getPlatform();
    String id = PlatformIds.ofBuyer(platform, row.getBuyer());
    var spec =
        BidderSpec.newBuilder()
            .setBidder(id)
            .setName(row.getName())
            .setEmail(row.getEmail())
            .build();
    var problems = new Problems();
    problems.require(!row.getBuyer().isEmpty(), "buyer", "is needed");
    registry.check(sale, spec, true, true, problems);
    Result refusal = problems.any() ? problems.refusal() : compare(sale, lot, platform, id, row);
    if (refusal != null) {
      return refusal;
    }
    Bidder buyer = workingSet.bidder(sale, id);
    boolean isNamed = lot.buyer().equals(id);
    refusal = isNamed ? null : adjustments.checkMove(sale, lot, buyer);
    placed.setUnchanged(placed.getUnchanged() + (isNamed ? 1 : 0));
    if (refusal == null && !placed.getDryRun()) {
      register(sale, buyer, spec, command);
      if (!isNamed) {
        adjustments.move(sale, lot, buyer, command);
        new Revisions(workingSet).noteWrite(sale, lot);
      }
    }
    return refusal;
  }

  /** It fills a blank, such as a recovery leaves, but undoes no correction or erasure. */
  private void register(Sale sale, Bidder buyer, BidderSpec row, Command command) {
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
