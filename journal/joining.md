# Hundreds of nodes at once: the founders' one core

**Problem.** The simulator had formed 1,000 nodes, but CPU is free in virtual time. On real machines every joining node
talks first to the same three founders, and one of those also plans for the cluster on the thread that serves its bids.

`experiments/joining/run` puts that load on three real founders with one core each, over TLS. The other 399 nodes are
real agents on real links in one process, and only pretend to hold replicas. They join within 2 s, and then 402 gateways
each ask for a sale to be placed. The machine was shared (load average 30 to 48), and the 399 had two cores between them,
so the times are rough. Each line is one run.

| Found | Evidence | Change |
|---|---|---|
| Placing a sale scanned every shard | With 402 asked at once, the directory's owner lost its own four shards to an election, and 118 of the 402 links were dropped | Shards are ranked once a planning round, and a placement re-ranks only its neighbours. All 402 were then placed in 1.3 s, with no election and no link lost |
| A joining node kept pulling the directory from a seed for 10 s, and an orphan went back to the seeds | Serving pulls was about a third of each founder's thread | It moves to its parent as soon as it has one, and an orphan picks any node above itself |
| Each report that needed an order made its own quorum read of the same new facts | 12% of the owner's thread | Reports share a read |
| `gavel status` fetched the whole directory from every node | By reading: 400 copies of 400 nodes and 1,600 shards | It fetches the newest copy only, and opens 64 links at a time. It took 3.9 s on one core |
| A gateway sorted every node's clock sample after each beat | By reading | Five times a second at most, beyond 8 nodes |

The 1,609 shards were founded in 11 to 27 s over six runs, before and after alike. That is the planner's pace of 128 shards
a second and the starved stand-ins, and was left alone.

**New sales were spread by owner only.** Ties went to the lowest shard number, so three sales filled one triple of nodes
while the next had none, and the balancer then moved replicas to undo it. The ranking now counts followers too. With 48
nodes and 40 sales nothing moves. With 400 of each, 81 to 164 replicas still move in the following 8 to 12 s (virtual
time), because nodes that trickle in do not form closed triples.

**What still grows.** A gateway lane keeps a link to every replica of every sale that its clients use, and hears five
beats a second on each. If every gateway serves every sale, that is gateways times ledger nodes.
