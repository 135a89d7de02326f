# A gateway never dialled a node that joined during its cut

**Found by** the simulator, in [one of 2,000 seeds](gateway-that-looks-dead.md) with only pauses and partitions.

**How it showed.** A gateway and a follower were cut off from the other replicas. A node that joined meanwhile could reach both sides, but a bid that the gateway read in time was lost.

**Cause.** A ledger tells lanes of the nodes in its copy of the directory, [spares included](no-relay-through-a-spare.md). A follower that is cut off gets no news of the directory, though the newcomer has dialled it.

**Fix.** A ledger also names, as spares, up to four nodes that are linked to it and that its copy lacks. A lane dials spares only while no majority of its cell answers.

**Cost.** A node that joins changes the list that lanes are sent twice more. One that has dialled no ledger on the gateway's side is still unknown there.

**Test.** `SpareRelayTest`, whose second case failed before.
