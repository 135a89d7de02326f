# A replica rebuilt on a node that was not yet upgraded differed for good

**Found by** a separately run test of the operator's tools.

**How it showed.** Four ledgers were in a rolling upgrade, and an upgraded one died. Its replicas were rebuilt on the one old
node. Once the upgrade was over and that node owned the shard, a retry of a receipt that had said `leading` at 2 said `outbid` at
301. Nothing was logged.

**Cause.** The owner checked its members' formats once, before it logged the step. Nothing checked a later member. The design
counted on an old node being sent a snapshot, which it refuses, but a young shard still has its log from entry 1. The old node
skipped the step, which it could not parse, and applied the rest by the old rules.

**Fix.** Two parts, explained in [New rules for an old log](../rule-formats.md). No shard steps until every node of the cluster
knows the format, and `FormatGate` sends no entry, heartbeat or snapshot of a newer shard to a node whose pulse says less.

**Cost.** New rules begin when the last node is upgraded, or a minute after a missing one fell silent. The gate is one comparison
for each message between upgraded nodes.

**Tests.** `UpgradeTest` in the simulator, which runs nodes that own to an older format.

**Wrong turns.** The first plan was only to refuse old nodes as learners. That is safe, but leaves a shard on two replicas for the
rest of the upgrade whenever the only spare node is old. The second was to make the step's entry fatal to old releases, with a
stamp that goes back. That would have stopped the old node's other shards too. Since appends are contiguous, looking into the
entries that go to an old node is exact, and needs neither.
