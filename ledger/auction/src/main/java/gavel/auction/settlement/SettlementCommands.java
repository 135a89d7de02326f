package gavel.auction.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.state.AccountsAddresses;
import gavel.protocol.auction.BooksPosition;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.OwnerCommand.HouseReceiver;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.EarlierMoves;
import gavel.protocol.house.HouseChange;
import java.util.List;

/** What an owner logs of its receiver. */
public final class SettlementCommands {
  /** In an older format, every replica ignores what is new here. */
  public static final int FORMAT = 4;

  public static final HouseReceiver CLUSTERS_RECEIVER = HouseReceiver.getDefaultInstance();

  private SettlementCommands() {}

  /** {@code OwnerCommands.settled}, with where the books stood. */
  public static ByteString settled(
      HouseReceiver at,
      List<Long> sequences,
      List<BooksPosition> reached,
      List<BooksPosition> passed) {
    var settled = OwnerCommand.Settled.newBuilder().addAllSequences(sequences);
    return command(about(at).setSettled(settled.addAllReached(reached).addAllPassed(passed)));
  }

  /** The receiver has answered 422 to this pending settlement. */
  public static ByteString refused(long sequence) {
    return command(OwnerCommand.newBuilder().setRefused(sequence));
  }

  /** A resend of every sale begins, or all of it has been queued. */
  public static ByteString resending(boolean begins, List<Settlement> handOvers) {
    return command(OwnerCommand.newBuilder().setResending(begins).addAllHandOvers(handOvers));
  }

  /** The same for a house's own receivers. */
  public static ByteString resendingTo(HouseReceiver to, boolean begins) {
    return command(about(to).setResending(begins));
  }

  /** {@code changes} gave the house its addresses before format 5. */
  public static ByteString earlierMoves(String house, List<HouseChange> changes) {
    var moves =
        EarlierMoves.newBuilder()
            .setHouse(house)
            .setAddresses(AccountsAddresses.afterUnchecked(changes));
    return command(OwnerCommand.newBuilder().setEarlierMoves(moves));
  }

  private static OwnerCommand.Builder about(HouseReceiver receiver) {
    var command = OwnerCommand.newBuilder();
    return receiver.getHouse().isEmpty() ? command : command.setHouseReceiver(receiver);
  }

  /** The restore of this epoch may not have shut out the shards that its backup lacks. */
  public static ByteString fenceDoubted(long epoch) {
    return command(OwnerCommand.newBuilder().setFenceDoubted(epoch));
  }

  /** No webhook from before this epoch can be booked any more. */
  public static ByteString fenceShown(long epoch) {
    return command(OwnerCommand.newBuilder().setFenceShown(epoch));
  }

  private static ByteString command(OwnerCommand.Builder owner) {
    return Command.newBuilder().setOwner(owner).build().toByteString();
  }
}
