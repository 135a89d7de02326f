# A gateway that reached only a follower and a spare node lost its bids

**Found by** the simulator, in seed 614 at `58af99d0`.

**How it showed.** A gateway and one of three replicas were cut off from the other two for 4 s. A node that had just joined could reach both sides, but a bid that the gateway read in time got `closed`.

**Cause.** Lanes were told only of nodes that hold replicas, so they never dialled that one. The first guess was that the node had not yet been admitted, and that the check was wrong to count it. The trace showed it in the directory.

**Fix.** Each list also names up to four nodes with no replica. A lane links to them while no majority of its cell answers, as it does to [nodes of other cells](no-relay-through-other-cells.md).

**Cost.** A change in those four is sent to every lane, at most once a heartbeat. It was not timed in a large cluster.

**Test.** `SpareRelayTest`, which fails without those links.
