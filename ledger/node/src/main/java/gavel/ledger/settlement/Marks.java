package gavel.ledger.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.auction.state.Records;
import gavel.protocol.Epoch;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;
import java.util.HexFormat;

/**
 * A recovery's mark is a settlement that charges nothing, for a receiver that has only the webhook.
 * Booking it shuts the lost owners out, so an export that has it lacks nothing of theirs.
 */
public final class Marks {
  /** What a shard says once the receiver has booked its mark. */
  public static final String AWAITS_EXPORT =
      "the receiver has shut the lost owners out, but the bookings were exported before that";

  /** Part of what it says while a house's former system has not. */
  public static final String AWAITS_FORMER = "to book the recovery's marks";

  static final String PREFIX = "rcv_";

  private Marks() {}

  public static boolean isMark(Settlement booking) {
    return booking.getId().startsWith(PREFIX);
  }

  /** Two recoveries in one epoch give one id two bodies, so the receiver refuses the second. */
  public static Settlement of(BooksGiven recovery, int shard) {
    return Settlement.newBuilder()
        .setId(PREFIX + recovery.getEpoch() + "_" + shard)
        .setSequence(Epoch.start(recovery.getEpoch()))
        .setHouse("gavel")
        .setSale("recovery")
        .setLot(shard + "-" + HexFormat.of().toHexDigits(recovery.getId()))
        .setOutcome(LotStatus.VOID)
        .setCurrency("XXX")
        .setClosedAt(recovery.getAt())
        .build();
  }

  /**
   * The same for a house's own receiver, which other houses may share. Each URL has its own, so
   * that no system's export can pass for another's.
   */
  static Settlement of(BooksGiven recovery, int shard, String house, String url) {
    Settlement mark = of(recovery, shard);
    String tag = tag(url) + tag(house);
    return mark.toBuilder().setId(mark.getId() + tag).setLot(mark.getLot() + tag).build();
  }

  public static boolean isFor(String house, Settlement mark) {
    return mark.getId().endsWith(tag(house));
  }

  static String tag(String house) {
    return "_h" + HexFormat.of().formatHex(Records.sha256(house.getBytes(UTF_8)), 0, 8);
  }

  /** The mark with which a shard tries the receiver's fence. See {@link FenceProbe}. */
  static Settlement probe(BooksGiven restore, int shard) {
    Settlement mark = of(restore, shard);
    return mark.toBuilder().setId(mark.getId() + "_probe").setLot(shard + "-probe").build();
  }
}
