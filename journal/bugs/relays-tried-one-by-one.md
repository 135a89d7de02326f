# A gateway found its way to the owner too late

**Found by** tracing the simulator's `IN_TIME` failures under `FAULTS=PAUSE,PARTITION`, which had all been put down to [gateways that look dead](gateway-that-looks-dead.md).
Seed 789 at `0afc140` was not one. A separately run test of the record then found it by itself on real processes, with nine ledgers and one link between zones down.

**How it showed.** A gateway and two ledger nodes lost the owner, while a third reached both sides. The gateway stayed ready, and a bid that it read 2.9 s before the end
got two 503s and then `closed`.

**Cause.** A lane tried one node at a time as a relay, for 1.2 s each. The owner gives it 3.5 s in all, and the nodes that were cut off with it came first.

**Fix.** It tries four at a time, beginning with the silent node's fellow replicas, most of which reach it for as long as it owns a shard.

**Cost.** While a node is silent, each lane sends eight small messages every 0.6 s instead of two. A node with many fellows can still take a second round.

**Test.** `BridgedSplitTest`, one of whose four cases failed before.
