package gavel.auction;

import com.google.protobuf.ByteString;
import gavel.auction.state.FormatFeatures;
import gavel.protocol.Epoch;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Settlement;
import java.util.Collection;
import java.util.List;

/** Encodes the commands that only a shard's owner may log. {@link OwnerDuties} applies them. */
public final class OwnerCommands {
  private OwnerCommands() {}

  /** A new owner's first command. Unless planned, the time since the last entry is a gap. */
  public static ByteString takeOver(boolean planned) {
    return takeOver(planned, 0);
  }

  /** The same. A shard that an earlier build took to this format gets that format's later rules. */
  public static ByteString takeOver(boolean planned, int format) {
    return command(withLaterRules(format).setTakeOver(planned));
  }

  private static OwnerCommand.Builder withLaterRules(int format) {
    var features = FormatFeatures.of(format);
    return OwnerCommand.newBuilder()
        .setListReserves(features.guardsEditsFromFiles())
        .setLevel(features.hasLevels() ? FormatFeatures.LEVEL : 0);
  }

  /** Applies later entries by the rules of the newest format. Every replica must know them. */
  public static ByteString upgrade() {
    return upgrade(FormatFeatures.NEWEST);
  }

  public static ByteString upgrade(int format) {
    return command(withLaterRules(format).setUpgrade(format));
  }

  /** Closes up to {@code max} lots whose ends were final at the previous entry. */
  public static ByteString closeDue(int max) {
    return command(OwnerCommand.newBuilder().setCloseDue(max));
  }

  /** See {@link AuctionMachine#hasStepsLeft}. */
  public static ByteString carryOn(String sale) {
    return command(OwnerCommand.newBuilder().setCarryOn(sale));
  }

  /** Records that the accounts system has taken the settlements with these sequences. */
  public static ByteString settled(List<Long> sequences) {
    return command(
        OwnerCommand.newBuilder()
            .setSettled(OwnerCommand.Settled.newBuilder().addAllSequences(sequences)));
  }

  /**
   * After a restore from backup: pauses every sale, and lifts every version above those of earlier
   * epochs. It does nothing unless the epoch is above the stored one.
   *
   * @param epoch below 2^21, and above any that this shard has had, in the backup or since
   */
  public static ByteString restored(long epoch) {
    if (epoch < 1 || epoch > Epoch.MAX) {
      throw new IllegalArgumentException("an epoch is from 1 to " + Epoch.MAX);
    }
    return command(OwnerCommand.newBuilder().setRestored(epoch));
  }

  /**
   * After {@link #restored} or a vouch: the accounts system had booked this settlement or
   * adjustment. The lot closes, or is adjusted, exactly as booked, and it is not delivered again.
   * Give a lot's settlement before its adjustments. The Result is empty, a refusal, or the
   * undelivered settlement or adjustment that the booking has overruled.
   */
  public static ByteString booked(Settlement settlement) {
    // A shard that is still in format 3 then leaves a lost void as it is.
    var word = OwnerCommand.LostReoffer.getDefaultInstance();
    return command(OwnerCommand.newBuilder().setBooked(settlement).setLostReoffer(word));
  }

  /** In place of that, for a close that a retired sale has already. */
  static ByteString bookedAsPacked(Settlement close) {
    return command(OwnerCommand.newBuilder().setBooked(close).setBookedAsPacked(true));
  }

  /**
   * Before any booking or resend, and before any bid that may meet a close which one will overrule.
   */
  public static ByteString overruleFully() {
    return command(OwnerCommand.newBuilder().setOverruleFully(true).setFollowLostLots(true));
  }

  /** After the last of a sale's bookings: ends the restore's pause if no lot is left to sell. */
  public static ByteString reconciled(String sale) {
    return command(OwnerCommand.newBuilder().setReconciled(sale));
  }

  /** After the last of all bookings: lets staff go on after a vouch in this epoch or before it. */
  public static ByteString booksRead(long epoch) {
    return command(OwnerCommand.newBuilder().setBooksRead(epoch));
  }

  /** The same, but these houses stay held. Before format 4, all others then do too. */
  public static ByteString booksRead(BooksGiven recovery, Collection<String> houses, int format) {
    if (!FormatFeatures.of(format).holdsHousesApart()) {
      return houses.isEmpty() ? booksRead(recovery.getEpoch()) : booksGiven(recovery);
    }
    var hold = recovery.toBuilder().clearHouses().addAllHouses(houses);
    return command(OwnerCommand.newBuilder().setHoldHouses(hold));
  }

  /** After the last of these houses' bookings, which were gathered in this epoch. */
  public static ByteString releaseHouses(BooksGiven hold, long epoch, Collection<String> houses) {
    var shown = BooksGiven.newBuilder().setId(hold.getId()).setEpoch(epoch).addAllHouses(houses);
    return command(OwnerCommand.newBuilder().setReleaseHouses(shown));
  }

  /** Instead of {@link #booksRead}, which the owner then logs once the receiver has been fenced. */
  public static ByteString booksGiven(BooksGiven given) {
    return command(OwnerCommand.newBuilder().setBooksGiven(given));
  }

  /** {@link #booksGiven} for a restore, which decides no bid until it is confirmed. */
  public static ByteString restoreHeld(BooksGiven given) {
    return booksGiven(
        given.toBuilder().setRestored(true).setHoldsBids(true).setHoldsBidsInAVouch(true).build());
  }

  /**
   * Delivers the settlements of some of a sale's lots again. The Result has a page of no lots.
   * Unless its {@code next} is empty, go on after that.
   */
  public static ByteString resend(String sale, String after) {
    return resend(OwnerCommand.Resend.newBuilder().setSale(sale).setAfter(after));
  }

  public static ByteString resend(OwnerCommand.Resend.Builder resend) {
    return command(OwnerCommand.newBuilder().setResend(resend.setLostVoidsFirst(true)));
  }

  public static ByteString command(OwnerCommand.Builder owner) {
    return Command.newBuilder().setOwner(owner).build().toByteString();
  }
}
