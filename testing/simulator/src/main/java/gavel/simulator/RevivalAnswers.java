package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.auction.state.RetiredSale;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import gavel.routing.Outcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The 503 of a past sale that is being revived is fair only if the sale had finished. */
final class RevivalAnswers {
  private final Map<String, Long> firstAt = new HashMap<>();

  void note(String sale, Outcome<ByteString> outcome, long time) {
    if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)
        && (bytes.equals(RetiredSale.RETRY) || bytes.equals(RetiredSale.NO_ROOM))) {
      firstAt.putIfAbsent(sale, time);
    }
  }

  void check(String sale, List<FeedEvent> log) {
    Long answered = firstAt.get(sale);
    if (answered == null) {
      return;
    }
    Set<String> open = new HashSet<>();
    for (FeedEvent entry : log) {
      Event event = entry.getEvent();
      if (event.getType() == Event.Type.LOT_CREATED) {
        open.add(entry.getLot());
      } else if (event.getType() == Event.Type.CLOSED
          || event.getType() == Event.Type.LOT_DELETED) {
        open.remove(entry.getLot());
        if (open.isEmpty() && event.getAt() <= answered + Evidence.SKEW_MILLIS) {
          return;
        }
      }
    }
    Check.HONEST_REFUSAL.require(
        false, () -> sale + " was called a past sale at " + answered + ", with lots still open");
  }
}
