package gavel.ledger.owning;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.auction.state.BidRequest;
import gavel.ledger.proposing.Proposer;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.bids.FlatBid;
import java.util.HashSet;
import java.util.Set;

/**
 * Stops a house before it fills a quorum's disks, which would stop every house. To refuse a bid in
 * a running sale could sell its lot to the wrong buyer, so the sale is paused first.
 */
final class HousesOutOfRoom {
  Set<String> houses = Set.of();

  private final Proposer proposer;
  private final AuctionMachine auction;
  private final Set<String> pausing = new HashSet<>();
  private long pauses;

  HousesOutOfRoom(Proposer proposer, AuctionMachine auction) {
    this.proposer = proposer;
    this.auction = auction;
  }

  /** Whether a client's command may not be logged. If its sale is running, that is paused. */
  boolean refuse(ByteString encoded) {
    if (houses.isEmpty()) {
      return false;
    }
    Command command;
    try {
      var flat = new FlatBid();
      command =
          FlatBid.is(encoded) && flat.wrap(encoded) ? flat.toCommand() : Command.parseFrom(encoded);
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
    String house = command.getActor().getHouse();
    if (!houses.contains(house) || isAnswered(command)) {
      return false;
    }
    boolean isRunning = auction.houses().isRunning(house, command.getSale());
    if (isRunning && pausing.add(command.getSale())) {
      pause(house, command.getSale());
    }
    return !isRunning;
  }

  private boolean isAnswered(Command command) {
    return command.hasBid()
        ? auction.answered(new BidRequest().read(command, 0)) != null
        : auction.houses().isAnswered(command);
  }

  private void pause(String house, String sale) {
    var pause = Command.newBuilder().setSale(sale);
    pause.setKey("out-of-room-" + proposer.fencingToken() + "-" + ++pauses).getPauseBuilder();
    pause
        .getActorBuilder()
        .setHouse(house)
        .setSubject("gavel")
        .setRole(Actor.Role.CLERK)
        .setReason("the ledgers' disks are nearly full; tell the operator");
    proposer.enqueue(pause.build().toByteString(), (_, _) -> pausing.remove(sale));
  }
}
