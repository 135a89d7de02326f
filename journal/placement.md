# Placement: two pure functions and a lot of waiting

**Problem.** Replicas and owners must spread as nodes come and go, without bidders noticing, and a
lost zone must not set off a copy of a third of all the data. Throwaway prototypes measured before
the build ended with 58 of 64 leaders on one node when nothing steered them.

`Placement` and `Ownership` map the cluster as it is to the next few changes. Tests run them until
they have nothing left to do, and assert that they then stay still.

## The rules

| Rule | Detail |
|---|---|
| Shards | 4 for each node (`--shards-per-node`, fixed at founding). They are never merged |
| Replicas | Spread over zones first, then evenly: those with sales, then the empty ones. A node holds about 12, so it has at most about 24 peers |
| A move | Add a learner, let it catch up, promote it, remove the old voter. One node in four receives at a time, one replica each |
| Warming up | For its first 3 s, while it compiles its code, a node gets no replica for balance, and owns no sale that a warm node could |
| Flapping | A node that returns twice within a minute is given no shard for balance, until it has stayed for a minute |
| A lost owner | Its shards are shared among their other replicas |
| A new sale | Goes to the shard with the fewest live sales, away from busy nodes and from shards that a recovery holds, and stays there |
| Owners, by count | Evened out, but only for shards under 500 commands a second |
| Load | [Busy sales are parted](placement-by-load.md#the-rules), and their quiet neighbours move away |
| Quiet | A shard with sales keeps its owner for 60 s after any failover, transfer or return of a member. A busy one keeps it for 10 s |
| A stuck move | A replica that does not catch up in 2 minutes goes to another node, if there is one to spare. In a cluster of under 8 nodes, it holds up all other moves but those that replace a lost node |
| New shards | At most 128 a second |

## Replicas

- **Hashing was ruled out** on paper. It moves data whenever membership changes, and knows nothing of
  pace or of which shards are in use.
- **Counting replicas is not enough.** Double a cluster, add shards on the new nodes, and the counts
  are even while every live sale is still on the old nodes. So shards with sales are evened out first,
  and empty ones, which cost nothing to move, fill the gaps. Each step lowers one of the two spreads
  without raising the first, which is why it comes to rest.
- **Bounded peers need no mechanism.** A node holds about 12 replicas at any cluster size, so it has at
  most about 24 peers. A tie-break toward existing peers was planned and never needed: nodes that join
  together form closed triples by themselves.
- **No stampede.** If more than a fifth of the nodes that hold data are silent (and more than one),
  nothing is replaced. Silence is counted from the start of the present directory owner's term, so an
  election never makes a node look long dead.

**A wrong guess.** New shards were first limited by the total of replicas. Growing from 1 node to 12
made 85 shards instead of 48, because shards made with two replicas later grew a third. The limit now
counts shards.

## Owners

On the first real cluster, one node won all 12 elections. Transfers went one a round, some 400 ms
apart, so sales made in the first seconds could share a node. Empty shards now all move in one round.

Shards with sales are treated the other way round. They stay put for 60 s after any failover or heal,
so healing causes no second election. Counts move only idle shards and
[load](placement-by-load.md) moves only busy ones, so the two rules cannot undo each other.

The price shows after a rolling restart: six nodes owned 9, 4, 0, 8, 4 and 0 shards, and stay so until
the quiet minute is over.

## On real processes

`gavel load evening`, 12 sales, 500 bids a second, 200 watchers, one run each. The 32-core machine was
shared, with a load average of 32 to 59, so the times say little; the counts are exact.

| During the run | Took | Unanswered, violations, error replies | Receipt p99 | Longest gap |
|---|---|---|---|---|
| Nothing (first run after start) | | 0, 0, 0 | 94 ms | 48 ms |
| 3 ledgers grow to 6 | under 30 s | 0, 0, 0 | 26 ms | 48 ms |
| All 9 processes restart in turn | 71 s | 0, 0, 0 | 128 ms | 79 ms |
| One of 6 is destroyed, and replaced | 60 s, then under 20 s | 0, 0, 0 | 15 ms | 45 ms |
| One zone of three is killed | | 0, 0, 0 | 43 ms | 46 ms |

In the restart, 44 of 35,000 bids were in flight on a connection that a stopping gateway closed, and
were answered on a retry.

A rolling restart lost nothing, but as first built did not keep receipt p99 within twice its usual figure. Two
more pairs of runs, on 3 ledgers and 2 gateways, each without and then with a restart:

| Clients reach the gateways | Receipt p99 | Cut off in flight, then answered |
|---|---|---|
| Directly | 15 ms, then 59 ms | 134 of 25,000 |
| Through HAProxy with TLS | 73 ms, then 1,526 ms | 120 of 22,500 |

In the first, each ledger's hand-over cost a spike of 100-150 ms for about 300 ms, and the rest came
while the gateways restarted. In the second, all the delays above a second came then: some 2,000
connections are shed within a second, and the load tool makes their TLS handshakes. Whether the tool
or the balancer was the slow side was not established.

A move to a node that reported but could not catch up never ended. Declaring such a node lost by its
peers' word was considered, but a shard with no quorum makes all its members look the same way.
[review.md](review.md) has what was done about that, and about the restart.
