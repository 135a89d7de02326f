package gavel.ledger.lanes;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.ports.Region;
import gavel.protocol.wire.Watermark;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** For each gateway lane, the link with its latest watermark. Leases say which of them count. */
public final class LaneLinks {
  /** Long enough for every owner to have read a closed link's last word. */
  private static final long FORGET_MILLIS = Deadlines.LAST_WORD;

  private final Loop loop;
  private final Region region;
  private final Map<Long, LaneLink> byLane = new LinkedHashMap<>();
  private long firstHeardAt = Long.MAX_VALUE;
  private long changes;

  public LaneLinks(Loop loop, Region region) {
    this.region = region;
    this.loop = loop;
  }

  public void reported(LaneLink link, Watermark watermark) {
    firstHeardAt = Math.min(firstHeardAt, loop.millis());
    if (link.reported(watermark, byLane.get(watermark.getLane()), region, loop.millis())) {
      byLane.put(watermark.getLane(), link);
      changes++;
    }
  }

  public void tidy() {
    byLane.values().removeIf(link -> link.closed && link.heardAt + FORGET_MILLIS < loop.millis());
  }

  public Collection<LaneLink> all() {
    return byLane.values();
  }

  /** A cut closes a link too, so it takes another run of the gateway to show a death. */
  public boolean hasDied(LaneLink lane, int shard) {
    return lane.closed && byLane.values().stream().anyMatch(it -> lane.isShownDeadBy(it, shard));
  }

  public @Nullable LaneLink of(long lane) {
    return byLane.get(lane);
  }

  /** Rises with each watermark. */
  public long changes() {
    return changes;
  }

  /** When this node first heard any lane, or {@code Long.MAX_VALUE}. */
  public long firstHeardAt() {
    return firstHeardAt;
  }
}
