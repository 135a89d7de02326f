package gavel.ledger.leases;

import gavel.ports.Deadlines;
import gavel.ports.Distance;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of one gateway lane, as it concerns one shard. Times are the node's.
 *
 * @param firstHeardAt when the node first heard the lane
 * @param heardAt when it last did
 * @param laggedAt when the lane last answered a heartbeat late, or {@link #NEVER}
 * @param heartbeat the last heartbeat that it has answered, or {@link #NEVER} if that did not name
 *     the shard
 * @param answeredElsewhere every bid that it read before this has had an answer, but for the next
 *     two
 * @param unanswered by sale, when it read the oldest bid that has had none
 * @param unread by house, when the oldest input came that it has yet to decode
 * @param turnedAway by sale, or {@link Gap#EVERY_SALE}, when a bid was last turned away
 * @param keptOpen likewise for bids that are owed time through no fault of the lane's
 * @param leaseLost whether it tells the shard's bidders to go elsewhere
 * @param suspect whether it has lost the lease of any shard
 * @param isGuest whether it is at home in another cell
 * @param hasDied whether there is more than silence to show that its process has gone
 * @param doorJammed whether clients who may be this shard's bidders wait long to connect to it
 * @param keptOutUntil an end before this may have come while that kept a bid out, or {@link #NEVER}
 * @param salesInUse the sales that its bidders are using
 * @param salesRead those that others have lately read there, if it is in another region
 * @param onlySales those that its lease covers, or null for all
 */
public record LaneReport(
    long lane,
    String gateway,
    Stage stage,
    long firstHeardAt,
    long heardAt,
    long laggedAt,
    Distance distance,
    long heartbeat,
    long answeredElsewhere,
    Map<String, Long> unanswered,
    Map<String, Long> unread,
    Map<String, Long> turnedAway,
    Map<String, Long> keptOpen,
    boolean leaseLost,
    boolean suspect,
    boolean isGuest,
    boolean hasDied,
    boolean doorJammed,
    long keptOutUntil,
    List<String> salesInUse,
    List<String> salesRead,
    @Nullable List<String> onlySales) {
  /** Far enough back to be added to. */
  public static final long NEVER = Long.MIN_VALUE / 2;

  /** Where a lane is in its life. */
  public enum Stage {
    /** It has read no bid, and wants no lease. */
    STARTING,
    /** It is at home in another cell, and wants no lease, having no bidders in this shard. */
    ELSEWHERE,
    /** New bidders are sent to it. */
    WAY_IN,
    /** It serves those who come, but a balancer may send none. */
    ASIDE,
    /** It gave notice, and closed its link. */
    STOPPED
  }

  /** Every bid that it read before this has had an answer. */
  long answered() {
    long decoded = unread.values().stream().reduce(answeredElsewhere, Math::min);
    return unanswered.values().stream().reduce(decoded, Math::min);
  }

  boolean isJammed(long now) {
    return doorJammed && now - heardAt < Deadlines.SILENCE;
  }

  boolean covers(String sale) {
    return onlySales == null || onlySales.contains(sale);
  }

  long answered(String sale, UnaryOperator<String> houseOf) {
    long own = Math.min(answeredElsewhere, unanswered.getOrDefault(sale, Long.MAX_VALUE));
    return unread.isEmpty() ? own : Math.min(own, unread.getOrDefault(houseOf.apply(sale), own));
  }

  /** For a lane that the log names, and that this node does not know. */
  static LaneReport unheard(long lane, String gateway) {
    return new LaneReport(
        lane,
        gateway,
        Stage.ASIDE,
        NEVER,
        NEVER,
        NEVER,
        Distance.NONE,
        NEVER,
        NEVER,
        Map.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        false,
        false,
        false,
        false,
        false,
        NEVER,
        List.of(),
        List.of(),
        null);
  }
}
