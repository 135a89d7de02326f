package gavel.directory;

import gavel.protocol.Epoch;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the houses whose facts alone are filling this node's disk. Every node has all facts, so the
 * directory's owner takes no more from a house that any node names. Lots and bids do not count, so
 * a house that is out of room for those can still bar a bidder.
 */
final class DirectoryShares {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryShares.class);

  /** A fact is under up to five keys, in the node's copy and again in a replica. */
  private static final long COPIES = 10;

  private static final int KEY_BYTES = 64;

  /** A house may have a fiftieth of a disk, however full of other things that is. */
  private static final int LEAST_SHARE = 50;

  private final DirectoryRecords copy;
  private final Map<String, Long> bytes = new TreeMap<>();
  private long countedThrough;
  private List<String> overShare = List.of();

  DirectoryShares(DirectoryRecords copy) {
    this.copy = copy;
  }

  /** Counts one more page. Nothing is saved, so a node that restarts counts again. */
  void count() {
    if (Epoch.of(countedThrough) != Epoch.of(copy.revision())) {
      bytes.clear();
    }
    Facts page = copy.since(countedThrough);
    countedThrough = page.getThrough();
    for (Fact fact : page.getFactsList()) {
      if (fact.hasHouseChange() || fact.hasSale()) {
        String house =
            fact.hasSale() ? fact.getSale().getHouse() : fact.getHouseChange().getHouse();
        bytes.merge(house, COPIES * (KEY_BYTES + fact.getSerializedSize()), Long::sum);
      }
    }
  }

  /** Once the disk is over half full, a house's share is half of what is left. */
  void review(long free, long size) {
    long share = free < size / 2 ? Math.max(free / 2, size / LEAST_SHARE) : Long.MAX_VALUE;
    List<String> houses =
        bytes.entrySet().stream()
            .filter(it -> it.getValue() > share)
            .map(Map.Entry::getKey)
            .toList();
    if (!overShare.containsAll(houses)) {
      LOG.atWarn()
          .addKeyValue("houses", houses)
          .log("these houses' bars, settings or sales are filling the disk, so they may add none");
    }
    overShare = houses;
  }

  List<String> overShare() {
    return overShare;
  }
}
