package gavel.ledger.archive;

import gavel.ledger.archive.ObjectNames.SegmentName;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Finds a stream's last segment by bisection, since a store lists only forwards. That takes about
 * 20 short listings for the 432,000 segments of a busy day. Every call blocks.
 */
record StreamEnd(ObjectStore store, ObjectNames names, String stream) {
  private static final int FEW = 16;

  /** Of those from this number on. It is at least as late as the last was when the call began. */
  Optional<SegmentName> from(long first) throws IOException {
    List<SegmentName> firstFew = list(first, FEW);
    if (firstFew.size() < FEW) {
      return firstFew.reversed().stream().findFirst();
    }
    SegmentName found = firstFew.getLast();
    long beyond = Long.MAX_VALUE;
    while (beyond - found.number() > FEW) {
      long guess =
          beyond == Long.MAX_VALUE
              ? first + FEW * (found.number() - first)
              : (found.number() + beyond) / 2;
      List<SegmentName> next = list(guess, 1);
      if (next.isEmpty()) {
        beyond = guess;
      } else {
        found = next.getFirst();
      }
    }
    return Optional.of(list(found.number(), FEW).reversed().stream().findFirst().orElse(found));
  }

  private List<SegmentName> list(long from, int most) throws IOException {
    return store.list(names.stream(stream), names.beforeSegment(stream, from), most).stream()
        .map(SegmentName::of)
        .toList();
  }
}
