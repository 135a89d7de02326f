# A move that did not end held up the repair of other shards

**Found by** the simulator, and a reading of the placement rules.

**How it showed.** A cluster of under 8 nodes makes one move at a time. A newcomer that reported but did not catch up held that place for two minutes, and for twice as long each time
after. Meanwhile a lost node's replicas were not rebuilt.

**Cause.** Repairs and planned moves shared one allowance. The usual reason for such a move was [snapshot after snapshot](snapshot-after-snapshot.md).

**Fix.** Replacing a lost voter waits only for other such repairs.

**Cost.** Up to twice as many moves at once.

**Test.** `PlacementTest.aMoveThatDoesNotEndHoldsUpNoRepair`.

**Two more cases.** A repair also waited if its own shard was the one moving, or if its best target was receiving a planned move. It now calls its shard's move off, prefers a
target that is free, and shares one that is not (`aRepairCallsOffItsOwnShardsMove` and the test after it). A move that is called off loses what it had copied. A voter
that reports but never catches up is [now replaced](voter-never-caught-up.md).
