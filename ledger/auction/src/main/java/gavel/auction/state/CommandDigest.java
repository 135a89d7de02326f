package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;

/** Identifies the request that a key stands for, whichever gateway read it, and when. */
public final class CommandDigest {
  private CommandDigest() {}

  public static ByteString of(Command command) {
    if (command.hasImportStep()) {
      return command.getImportStep().getDigest();
    }
    var request = command.toBuilder().clearActor().clearBasedOn().clearReadAt().clearAsSent();
    request.clearClientSaw().clearFile();
    // The same request lacks these marks before an upgrade to format 3.
    request.clearGuardsLimits();
    if (command.hasClientBids()) {
      request.getClientBidsBuilder().clearReading();
    }
    if (command.getPutLots().getFile().getGuardsTurn()) {
      request.getPutLotsBuilder().getFileBuilder().clearGuardsTurn();
    }
    // Likewise these, before format 5.
    if (command.getPutLots().getFile().getOverlooksQuantities()) {
      request.getPutLotsBuilder().getFileBuilder().clearOverlooksQuantities();
    }
    if (command.hasClientBids()) {
      request
          .getClientBidsBuilder()
          .getBidsBuilderList()
          .forEach(bid -> bid.clearLotAsNumber().clearBidderAsNumber());
    }
    if (command.getPutBidders().getBiddersList().stream().anyMatch(BidderSpec::getUnbarred)) {
      request.getPutBiddersBuilder().getBiddersBuilderList().forEach(row -> row.clearUnbarred());
    }
    if (command.getPutBidders().getBiddersList().stream().anyMatch(BidderSpec::getHalfName)) {
      request
          .getPutBiddersBuilder()
          .getBiddersBuilderList()
          .forEach(bidder -> bidder.clearHalfName().clearHalf());
    }
    return ByteString.copyFrom(Records.sha256(request.build().toByteArray()));
  }
}
