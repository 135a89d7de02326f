# Two shards' snapshots starved a third

**Found by** the simulator's seed 1000001850, whose ledgers keep only 564 bytes of log in memory.

**How it showed.** A minute after the last fault, one shard still had no run in the archive, so staff's commands that wait for the archive got 503.

**Cause.** A node uploads one snapshot at a time, and chose the first of the shards that wanted one most. Two earlier shards wanted one again and again, probably because their logs dropped entries that were unsent. The trace shows them alternating, and the third getting no turn.

**Fix.** Among equals, the shard whose last snapshot began longest ago goes first.

**Cost.** None.

**Test.** The seed fails without the fix and passes with it. There is no scripted test yet, so a change that draws the seeds afresh leaves this unchecked.
