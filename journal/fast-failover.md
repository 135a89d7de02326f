# Fast failover

**Problem.** While a shard has no owner, bids wait. In throwaway prototypes measured before the
build, the best library left a gap of 348-403 ms after a kill, with a 300 ms timeout. But a killed
process's sockets close at once, so the timeout is only needed for a pause or a partition.

**Chosen.** A broken link to the leader ends that follower's lease and starts its pre-vote. The
others still refuse while they hear the leader, so one broken link deposes nobody. Voters stand in
name order, a heartbeat apart. Three details remove the waits that would be left:

- A follower keeps the last pre-vote that it refused for the lease, and answers it again when its own
  link breaks. Otherwise the quicker follower waits a heartbeat to ask again.
- A follower with a longer log than the one who asks stands at once, out of turn.
- A leader that steps down says so, and that counts as a broken link. Otherwise one that can send but
  not hear costs two timeouts.

**Options for the order.** `experiments/raft-failover/run` times the real core in simulated time,
from the failure to the successor's first commit: 2,000 seeds, three replicas, an idle log, 1-2 ms
for a message or a sync, and a 350 ms timeout. These are not times on real machines.

| Who stands first | Killed: p50, p99 | Paused: p50, p99 | Killed: runs that took a second term |
|---|---|---|---|
| By name | 16, 19 ms | 326, 359 ms | 0 |
| Random, up to one more timeout | 96, 318 ms | 421, 632 ms | 27 |
| Everyone at once | 48, 72 ms | 324, 397 ms | 1,074 |

With five replicas and syncs of up to 30 ms, the order by name took a second term in 1 run of 2,000.
The random row uses the usual range for a timeout; a narrower one was not tried.

"Everyone at once" does as well as it does because of the rule for a split vote: of two candidates
in one term, the one with the longer log or the earlier name tries again after a heartbeat.

The order's cost is that a dead node's shards go to the first name in each group, until they are
balanced again by transfers.

**What failed.** Standing out of turn first applied to any refused request. The storm found a duel in
16 of its first 10,000 seeds with three replicas. A deposed leader refused its successor's real vote
for a shorter log and stood at once; the successor, still a candidate, granted that pre-vote; and the
two swapped places for ever, 2,000 terms without a tick. Safety held and nothing committed. Now only a
refused pre-vote starts a follower early, and a candidate refuses pre-votes from all but a rival in
its own term. The first 500 seeds, the default at the time, had all passed.
