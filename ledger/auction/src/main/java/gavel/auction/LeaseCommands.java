package gavel.auction;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.LeaseTable;
import gavel.protocol.auction.OwnerCommand;

/** The commands by which an owner records whom it waits for, and what time it gives back. */
public final class LeaseCommands {
  private LeaseCommands() {}

  /** Replaces the shard's table of leases. */
  public static ByteString table(LeaseTable table) {
    return OwnerCommands.command(OwnerCommand.newBuilder().setLeases(table));
  }

  /**
   * Gives back the time up to this entry's stamp.
   *
   * @param sale the only one that may have lost a bid, or "" if any may have
   * @param from no earlier than any entry has claimed to have heard
   * @param since when the trouble began, which decides whether the gap is a long one
   */
  public static ByteString gap(String sale, long from, long since) {
    var gap = OwnerCommand.Gap.newBuilder().setSale(sale).setFrom(from).setSince(since);
    return OwnerCommands.command(OwnerCommand.newBuilder().setGap(gap.setUnlimited(true)));
  }
}
