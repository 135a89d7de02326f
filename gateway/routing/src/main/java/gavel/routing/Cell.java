package gavel.routing;

import gavel.ports.CellNames;
import gavel.ports.Deadlines;

/**
 * Where a gateway is at home.
 *
 * @param name empty if it is at home in every cell
 * @param visitMillis how long it stays a guest elsewhere after a bidder last needed that
 * @param byInvitation whether it is a broadcaster. Its links go by its cell, but it is a guest in
 *     every shard, and takes only the bids that it has {@linkplain Invitations invited}
 */
public record Cell(String name, long visitMillis, boolean byInvitation) {
  public static final Cell NONE = named("");

  public static Cell named(String name) {
    return new Cell(name, Deadlines.VISIT, false);
  }

  public static Cell ofBroadcaster(String name) {
    return new Cell(name, Deadlines.NOTICE, true);
  }

  /** Whether it wants leases on such a node's shards only while bidders need them. */
  boolean isGuestAt(String nodesCell) {
    return byInvitation || !isHome(nodesCell);
  }

  boolean isHome(String nodesCell) {
    return CellNames.meet(name, nodesCell);
  }
}
