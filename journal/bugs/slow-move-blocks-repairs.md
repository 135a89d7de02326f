# A move that did not end held up the repair of other shards

**Found by** the simulator, and a reading of the placement rules.

**How it showed.** A cluster of under 8 nodes makes one move at a time. A newcomer that reported but did not catch up held that place for two minutes, and for twice as long each time
after. Meanwhile a lost node's replicas were not rebuilt.

**Cause.** Repairs and planned moves shared one allowance. The usual reason for such a move was [snapshot after snapshot](snapshot-after-snapshot.md).

**Fix.** Replacing a lost voter waits only for other such repairs.

**Cost.** Up to twice as many moves at once.

**Test.** `PlacementTest.aMoveThatDoesNotEndHoldsUpNoRepair`.

**What remains.** A repair still waits if its best target is the node that is not catching up, or if its own shard is the one moving, until that move is judged to have stalled. A voter
that reports but never catches up is [now replaced](voter-never-caught-up.md).
