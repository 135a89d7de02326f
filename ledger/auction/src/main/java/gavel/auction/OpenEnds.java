package gavel.auction;

import gavel.auction.bidding.OnCommission;
import gavel.auction.catalogue.Respellings;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import java.util.List;

/** Finds the staff commands whose answer depends on an end that has passed but may yet move. */
final class OpenEnds {
  private final WorkingSet workingSet;
  private final OnCommission onCommission;

  OpenEnds(WorkingSet workingSet, OnCommission onCommission) {
    this.onCommission = onCommission;
    this.workingSet = workingSet;
  }

  /**
   * Whether the command must wait until such an end is final or has moved.
   *
   * @param readAt when a gateway read it, if it bids, or else when the owner first had it
   */
  boolean holdUp(Sale sale, Command command, long readAt) {
    Shard shard = workingSet.shard;
    if (!shard.features().holdsStaffAtOpenEnds()
        || shard.heard(sale) >= shard.now()
        || !sale.isTimed()) {
      return false;
    }
    if (command.hasPause()) {
      // A pause stops the clock at the last final time, and so would revive a lot that ended since.
      // Ends after its arrival do not count, or a run of them could put it off for ever.
      return !sale.isPaused() && workingSet.clocks.hasEndBetween(sale, shard.heard(sale), readAt);
    }
    if (shard.features().datesClientBids() && command.hasClientBid()) {
      ClientBid bid = command.getClientBid();
      Lot lot = workingSet.findLot(sale, bid.getLot());
      return lot != null && mayBeLate(sale, lot, bid, readAt);
    }
    if (shard.features().datesClientBids()
        && command.hasClientBids()
        && !command.getClientBids().getDryRun()) {
      return new Respellings(workingSet)
          .asStored(sale, command.getClientBids()).stream()
              .anyMatch(
                  bid -> {
                    Lot lot = workingSet.findLot(sale, bid.getLot());
                    return lot != null
                        && mayBeLate(sale, onCommission.lotOfRow(sale, lot), bid, readAt);
                  });
    }
    return lotsOf(command).stream()
        .map(id -> workingSet.findLot(sale, id))
        .anyMatch(
            lot ->
                lot != null
                    && (lot.isEnding(sale, shard)
                        || (command.hasReoffer()
                            && workingSet.groups.hasOpenEnd(sale, lot, Long.MAX_VALUE))));
  }

  /** Whether a bid came after such an end, of its lot or of one that it may extend. */
  private boolean mayBeLate(Sale sale, Lot lot, ClientBid bid, long readAt) {
    return (lot.isEnding(sale, workingSet.shard) && readAt >= lot.state.getEndsAt())
        || workingSet.groups.awaitsAnEnd(sale, lot, bid.getAmount(), readAt);
  }

  private static List<String> lotsOf(Command command) {
    return switch (command.getBodyCase()) {
      case ROSTRUM -> List.of(command.getRostrum().getLot());
      case WITHDRAW -> List.of(command.getWithdraw().getLot());
      case REOFFER -> List.of(command.getReoffer().getLot());
      case RELEASE -> command.getRelease().getWithdrawList();
      case LOWER_MAXIMUM -> List.of(command.getLowerMaximum().getLot());
      case LOWER_RESERVE -> List.of(command.getLowerReserve().getLot());
      case CLIENT_BID -> List.of(command.getClientBid().getLot());
      case CLIENT_BIDS ->
          command.getClientBids().getBidsList().stream().map(ClientBid::getLot).toList();
      case PUT_LOT -> List.of(command.getPutLot().getLot());
      case PUT_LOTS -> ids(command.getPutLots().getLotsList());
      case IMPORT_STEP -> ids(command.getImportStep().getLots().getLotsList());
      default -> List.of();
    };
  }

  private static List<String> ids(List<LotSpec> lots) {
    return lots.stream().map(LotSpec::getLot).toList();
  }
}
