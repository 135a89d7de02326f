package gavel.gateway.fanout;

import java.util.ArrayList;
import java.util.List;

/** Gathers the lots of a {@code same} message. A crowd's are alike, so the last frame is kept. */
final class UnchangedLots {
  private List<String> lots = new ArrayList<>();
  private List<String> last = new ArrayList<>();
  private byte[] frame = {};

  void add(String lot) {
    lots.add(lot);
  }

  /** Adds the message, if there are any. */
  void tell(WriteBuffer buffer) {
    if (lots.isEmpty()) {
      return;
    }
    if (!lots.equals(last)) {
      frame = PublicMessages.same(lots);
      List<String> spare = last;
      last = lots;
      lots = spare;
    }
    lots.clear();
    buffer.add(frame);
  }
}
