package gavel.gateway.fanout;

import gavel.protocol.auction.LotView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the lots of a {@code clocks} message. A gap, a pause or a resumption changes every lot of
 * every page, and this fits a page's news in about one packet, so that it takes one lap as a price
 * does. A crowd's are alike, so the last few are kept. See journal/moved-clocks.md.
 */
final class MovedClocks {
  /** Pages that came between two gaps are alike, and a return may span this many. */
  private static final int KEPT = 12;

  private static final class Told {
    final long[] from;
    final LotView[] lots;
    final List<byte[]> frames = new ArrayList<>(1);

    Told(long[] from, LotView[] lots) {
      this.from = from;
      this.lots = lots;
      for (int first = 0, end = 1; first < lots.length; end++) {
        if (end == lots.length || !canShareAMessage(lots[first], lots[end])) {
          frames.add(
              PublicMessages.clocks(
                  Arrays.stream(from, first, end).boxed().toList(),
                  Arrays.asList(lots).subList(first, end)));
          first = end;
        }
      }
    }
  }

  private final @Nullable Told[] kept = new Told[KEPT];
  private int oldest;
  private long[] from = new long[Long.SIZE];
  private LotView[] lots = new LotView[Long.SIZE];
  private int count;

  /** Takes a lot that differs only in its clock from the version that the client was last shown. */
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs more than comparing it.
  void add(long shown, LotView lot) {
    if (count == from.length) {
      from = Arrays.copyOf(from, 2 * count);
      lots = Arrays.copyOf(lots, 2 * count);
    }
    if (lots[count] != lot) {
      lots[count] = lot;
    }
    from[count++] = shown;
  }

  /** Adds the messages, if there are any. */
  void tell(WriteBuffer buffer) {
    if (count > 0) {
      for (byte[] frame : told().frames) {
        buffer.add(frame);
      }
      count = 0;
    }
  }

  private Told told() {
    for (Told each : kept) {
      if (each != null && isAlike(each)) {
        return each;
      }
    }
    var told = new Told(Arrays.copyOf(from, count), Arrays.copyOf(lots, count));
    kept[oldest] = told;
    oldest = (oldest + 1) % KEPT;
    return told;
  }

  @SuppressWarnings("ReferenceEquality") // A feed has one object for each state.
  private boolean isAlike(Told told) {
    boolean isAlike = told.from.length == count;
    for (int i = 0; isAlike && i < count; i++) {
      isAlike = told.from[i] == from[i] && told.lots[i] == lots[i];
    }
    return isAlike;
  }

  private static boolean canShareAMessage(LotView one, LotView other) {
    return one.getPausedAt() == other.getPausedAt() && one.getSale().equals(other.getSale());
  }
}
