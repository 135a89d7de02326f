package gavel.gateway.fanout;

import gavel.protocol.auction.LotView;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers the lots of a {@code clocks} message. A gap, a pause or a resumption changes every lot of
 * every page, and this fits a page's news in about one packet, so that it takes one lap as a price
 * does. A crowd's are alike, so the last frame is kept. See journal/moved-clocks.md.
 */
final class MovedClocks {
  private final List<Long> from = new ArrayList<>();
  private final List<LotView> lots = new ArrayList<>();
  private List<Long> lastFrom = List.of();
  private List<LotView> lastLots = List.of();
  private byte[] frame = {};

  /** Takes a lot that differs only in its clock from the version that the client was last shown. */
  void add(long shown, LotView lot, WriteBuffer buffer) {
    if (!lots.isEmpty() && !canShareAMessage(lots.getFirst(), lot)) {
      tell(buffer);
    }
    from.add(shown);
    lots.add(lot);
  }

  /** Adds the message, if there are any. */
  void tell(WriteBuffer buffer) {
    if (lots.isEmpty()) {
      return;
    }
    if (!from.equals(lastFrom) || !lots.equals(lastLots)) {
      frame = PublicMessages.clocks(from, lots);
      lastFrom = new ArrayList<>(from);
      lastLots = new ArrayList<>(lots);
    }
    from.clear();
    lots.clear();
    buffer.add(frame);
  }

  private static boolean canShareAMessage(LotView one, LotView other) {
    return one.getPausedAt() == other.getPausedAt() && one.getSale().equals(other.getSale());
  }
}
