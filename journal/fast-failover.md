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

## Two of five at once

**Problem.** [The outside check](independent-check.md) paused two owners of five, soon after all five had restarted, and saw a gap
of 1,296 ms. In the ledgers' logs the one quick shard's token rose by one, and nearly every slow shard's by two. So the votes had split.

**Why.** All three survivors are needed. Each had its own adaptive timeout, so two stood while the third still held its lease on
the old leader, and then both got its pre-vote at once. The stronger tried again after a heartbeat, as designed. But the third had voted for
the weaker, and backed it for a whole timeout. With three replicas there is no third, so this never showed. A paused heir was the
wrong guess: it costs one heartbeat.

The experiment now has rough machines, with timeouts of 350 to 525 ms and stalls of up to 80 ms. Two of five paused, 2,000 seeds:

| | p50, p99, longest | Runs that took a second term |
|---|---|---|
| Before | 570, 1,229, 1,754 ms | 416 |
| A voter backs its candidate for only 150 ms | 570, 887, 1,039 ms | 416 |
| Whoever gives a stronger rival its pre-vote calls no vote for 200 ms | 559, 870, 1,652 ms | 37 |
| Both | 559, 800, 956 ms | 37 |
| **Both, with 300 ms counted from winning its own pre-vote** | 558, 738, 848 ms | 0 |

The short backing changes nothing in the last row. It stays because it bounds the splits that remain. The wait has a
price: a stronger candidate that can send but not hear delays the others by 300 ms. Refusing weaker rivals outright was not built,
since a candidate that can reach only some voters could then block the rest for good.

**On real processes**, five ledgers had a core each and 1,500 bids a second. Pairs were killed and restarted in turn, and then pairs were paused. The old build's
worst gap was only 558 ms, until each ledger was also frozen for 10 to 110 ms about twice a second. Each run has 18 pauses and 18 kills, and two ran at a time on a shared machine.

| Build | Runs | Worst gap of each run, paused | Pauses over 1 s | Terms that had no owner, a run |
|---|---|---|---|---|
| Before | 2 | 1,971, 1,116 ms | 10 of 36 | 135, 139 |
| 300 ms counted from giving the pre-vote | 3 | 1,285, 982, 1,461 ms | 2 of 54 | 11 to 27 |
| The same, with short turns | 2 | 1,327, 1,026 ms | 2 of 36 | 27, 37 |
| Counted from winning the pre-vote, long turns | 1 | 900 ms | 0 of 18 | 0 |
| **The same, with short turns** | 2 | 890, 859 ms | 0 of 36 | 0 |

The median is about 640 ms, most of it the timeout that the freezes have raised. In the first of the old build's runs and in the next two rows, a pair's kills were a
moment apart, which also leaves terms without an owner. Those runs showed two more things.

- **A restarted node was deaf while it caught up.** One turn of 256 KB took it up to 870 ms, and every shard needed its vote. A follower's
  turn is now what the node can apply in 30 ms. Side by side, stalls over 350 ms fell from 49 to 2, and the worst gap after a kill from 1,250 to 730 ms. Pauses gained
  nothing measurable. At 80,000 bids a second on one lot, receipt p99 was 132, 36, 49 and 30 ms, against 44, 33, 47 and 27 before.
- **A candidate that was killed after collecting votes was waited for**, for a whole timeout. Its broken link now counts as a leader's does.

## A winner that could not serve

**Problem.** The outside check's whole timetable was rehearsed on one machine, with five ledgers on a core each, under 11,000 requests a second.
When two were killed 5 s after two others had returned, the hot sale had no owner for 1.9 s. After two full disks, one had none for 5.9 s.
Nobody had seen this on separate machines, whose ledgers have two cores.

**Why.** A node that returns copies its log in a moment, and then needs seconds to apply it: up to 4 MB in one shard. Its log is as good as any, so it
wins by its name, and it may not serve until it has applied everything. A warm replica stood by meanwhile.

| Option | Verdict |
|---|---|
| A replica with a backlog stands last | Not built. With a bare quorum it must still win whenever its log is the longest, by one entry |
| It resigns | Not built. The next election could choose it again |
| **It hands over to a voter that has applied more** | Heartbeat replies now say how much. It costs a second election |
| **Followers put off applying during an election**, for 750 ms at most | An election needs about six turns of every voter, and those of a node that was catching up took 50 to 160 ms each |

Pairs were killed in turn, six times at intervals of 8 s, and then paused three times. Each line is one run, and a pair of lines ran side by side on a busy machine.

| Build | The hot sale's longest gap | Its errors | The checker's gap at each fault, ms |
|---|---|---|---|
| Before | 4,072 ms | 15,623 | 176, 689, 414, 328, 2,245, 470; 820, 623, 561 |
| Hands over if one turn behind | 1,156 ms | 0 | 195, 960, 659, 248, 1,352, 605; 1,043, 621, 582 |
| | | | |
| Hands over if eight turns behind in all | 2,030 ms | 223 | 234, 1,156, 704, 607, 1,681, 587; 1,260, 775, 732 |
| **That, and applying waits** | 1,141 ms | 0 | 255, 474, 828, 189, 1,170, 357; 848, 499, 605 |

One turn was too eager: a leader with 64 KB to apply handed over, which cost 350 ms. The third line's build gave 1,380 ms in another run, so single runs differ
by about as much as the two thresholds do. The fifth kill still takes over a second on such cores. By then two of the three survivors are on their second cold start in 30 s.

**A trap.** A hand-over gives no time back, because it is no gap. One from a leader that never served hides the gap before it, and would have let a lot close
in an outage of under 2 s. So it now counts as planned only if the previous term logged a command. The first test of that passed without the rule, because its outage was long
enough to be recorded anyway.

The weaker candidate's wait, above, first failed its own test's bound by one tick, and the bound was eased. A separate reading caught that. The bound is back, and the wait is a tick shorter.

**What these changes cost** could not be told from a busy host's noise. Builds 3709822 and 3e78d70 ran alternately, with three replicas:

| | Before | After |
|---|---|---|
| Gap with 50,000 watchers: owner killed; paused, ms | 104, 87; 373 | 118, 105; 376 |
| First receipt after a restart, s | 3.2, 2.5 | 2.4, 3.7 |
| Receipt p99 at 80,000 bids a second on one lot, ms | 35, 50, 45, 32 | 61, 56, 45, 31 |

Earlier and on its own, the new build gave 252, 207 and 419 ms for a kill, 382 and 410 for a pause, and 4.1, 3.5 and 3.2 s for a restart with 2 million timers. Other work ran
on the machine for some of that time. A third pause gave no result, and its error output had been discarded.
