package gavel.routing;

import gavel.ports.Link;
import gavel.protocol.wire.Node;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a router knows of one shard. */
final class ShardRoute {
  final int id;
  final Window window = new Window();
  final ShardBids bids = new ShardBids();
  final TurnedAway turnedAway = new TurnedAway();
  final Lease lease = new Lease();
  final Set<Subscription> subscriptions = new LinkedHashSet<>();

  /** The highest fencing token seen. Whatever bears a lower one is refused. */
  long fencingToken;

  /** The link to the holder of {@link #fencingToken}, while it is taking requests. */
  @Nullable Link owner;

  /** The format that an owner last stated. */
  int format;

  /** The last token whose holder said that it takes flat bids. */
  long flatUnder = -1;

  /** The bids that {@link BidBatches} has yet to send. */
  BidBatches.@Nullable Batch unsent;

  /** How often {@link #owner} has been set anew. */
  int route;

  /** When that last happened. */
  long routedAt;

  /** Its commands that have no outcome yet. */
  int commands;

  /** Its time, once an owner has told it. */
  @Nullable ClockBounds clock;

  /** From its owner's last answer. The clock may lag behind it by a heartbeat's delay. */
  long stamp;

  List<Node> replicas = List.of();

  /** When an owner last claimed the shard. */
  long claimedAt;

  /** Its watchers have been told that the owner is silent. */
  boolean stale;

  /** Neither an owner nor most replicas have been heard for so long that a lease would expire. */
  boolean isCutOff;

  /** A sale in it, by which to ask where its replicas are now. Null while it is not in use. */
  @Nullable String sale;

  long usedAt;

  /** That of the node which last claimed it. */
  String cell = "";

  /** Whether it is among the lane's {@link Visits}, since when, and when that was last renewed. */
  boolean isVisited;

  long visitedSince;
  long visitedAt;

  /** The sales that bidders are using now, each with its last visit. */
  final Map<String, Long> salesInUse = new LinkedHashMap<>();

  /** When the gateway's other lanes are next told of a visit. */
  long passOnAt = Long.MIN_VALUE;

  ShardRoute(int id) {
    this.id = id;
  }
}
