# A check from outside

The server, its simulator and `gavel load` were written side by side, so one misreading
of a promise could sit in all three. `checker/` was written from the promises, the docs and the OpenAPI document alone.
Its README lists what it checks, and its tests plant a violation of every check.

## Where it ran

It was meant to run on separate virtual machines, and none could be had. **Every run here was on one machine**: 32 cores
shared with builds and simulations, at a load average of 50 to 115 in runs 1 to 11, and 15 to 73 afterwards. The
verdicts do not depend on that; the times do.

Except in runs 1 to 3 and 12, each node had its own network namespace, linked by a bridge, with TLS between nodes, and its
JVM was told that it had two cores. Other settings were the defaults.

| Fault | How |
|---|---|
| Cuts, and 5% loss | Packets dropped silently at the receiver. The kernel had no netem, so none were duplicated or reordered |
| Power loss | Each disk was an ext4 loop device, shut down without a flush, so unsynced writes were lost |
| Stalled or full disk | That file system frozen, or filled |
| Wrong clock | A preloaded library shifted one process's wall clock |

The checker sent 2,000 new bids a second (1,000 in runs 3 and 12). In runs marked "storm", `gavel load hot-lot` added 6,000 a
second for the first 30 to 95 s, and its own checker found nothing either.

## Runs

**No run broke a promise:** 0 violations in 7.8 million requests and 19.2 million states. Several missed their times.

| Run | Build | Replicas | Faults | Seed | Requests |
|---|---|---|---|---|---|
| 1 | e652004 | 3 | Kill, pause, no quorum, gateway killed | 315904208 | 116,256 |
| 2 | just after it | 3 | A damaged log while the only other copy was paused | 455854998 | 120,328 |
| 3 | the same | 3 | None; CPUs saturated for 10 minutes | 946480396 | 737,012 |
| 4 | d24f1e3 | 3 | Power loss, two crashes; storm | 632450684 | 392,455 |
| 5 | d24f1e3 | 3 | Kill, pause, cuts, stall, no quorum, gateway, loss; storm | 771342549 | 610,825 |
| 6 | d24f1e3 | 3 | Clocks, a full disk | 821698241 | 413,510 |
| 7 | d24f1e3 | 3 | Empty, old and damaged disks, each with and without the witness | 973131869 | 675,049 |
| 8 | d24f1e3 | 3 | Run 5 again; storm | 771342549 | 540,716 |
| 9 | d24f1e3 | 5 | Nearly all of these, mostly on two nodes at once; storm | 786951119 | 857,043 |
| 10 | e4a7c92 | 3 | Nearly all of these; storm | 754010028 | 825,963 |
| 11 | e4a7c92 | 3 | The owner's faults only; storm | 287653990 | 248,729 |
| 12 | ad1169c | 3 | Run 3 again | 946480396 | 733,836 |
| 13 | bd7009e | 3 | Those of run 10; storm | 213428987 | 790,142 |
| 14 | bd7009e | 5 | Those of run 10; storm | 311753559 | 787,812 |

Mistakes of the checking, not of Gavel:

- A first rehearsal died of a bug in the checker's client, and left no record.
- In run 5 the paused ledger got a SIGHUP as the shell that had launched the test ended, and stopped. Each later fault
  was then a second one, which made outages of 6 to 7 s. Run 8 repeats it.
- In run 8 the cuts and the stall hit nodes that by then owned nothing, so they show only that losing a follower costs
  under 130 ms. From run 10 the busiest owner was looked up first; a start of that run was abandoned to make this change.

## Losing an owner

The longest time in ms in which a sale had a bid waiting and decided none. Bold missed the aim, and "errors" are 503s.

| The owner | Aim | Run 1 | Run 5 | Run 8 | Run 9 | Run 10 | Run 11 | Run 13 | Run 14 |
|---|---|---|---|---|---|---|---|---|---|
| is killed | 1,000 | 729 | 573 | **5,013, errors** | 483 | 721 | 212 | 136 | 159 |
| is paused, across closes | 1,000 | **3,140, errors** | 582 | **3,803, errors** | 986 | **2,506, errors** | 940 | 461 | 389 |
| is cut off | 2,000 | | | | 525 | 1,681 | 891 | 387 | 387 |
| cannot send | 2,000 | | | | 548 | 1,636 | 1,028 | 452 | 357 |
| cannot hear | 2,000 | | | | 836 | **2,214** | 1,055 | 592 | 583 |
| has a frozen disk | 2,000 | | | | 1,219 | 1,502 | 1,098 | 1,067 | 1,040 |

In runs 9 to 11, 13 and 14, waking, healing or thawing caused no second election.

- In runs 1 and 8 the pause came under 2 s after another ledger had logged that it had restarted, and that one seems not
  to have been ready to help a quorum. After run 8's kill, the two survivors deposed each other twice.
- Run 10 has the longer timeout for starved machines, which was added after run 3. It is the likely cause of the slower
  takeovers: the ledgers' own logs put them 1.3 to 2.2 s after the fault. Run 11 is the same build, on a machine that
  was a little less busy, and does not cancel run 10.
- Runs 13 and 14 cap that timeout at twice the usual. They also had a quieter machine, with a load of about 30 to 65 and
  20 to 36 during these faults, so they do not show how much of the gain is the cap's.

## The other faults

In runs 1 to 11:

| Fault | Result |
|---|---|
| No quorum | Nothing was decided, no lot ended in an outage, and every retry resolved. Only `no_quorum` and `outcome_unknown` were given, but **not always within 3 s**: the slowest in a phase was usually 2.75 to 3.4 s, 3.9 s in run 5, and 5.2 s in run 8, where 434 requests also had no answer in 5 s. These times include the client's own delays |
| Power loss on every ledger | Every receipt survived. From the restart to the slowest sale's first decision: 7.5, 10.2 and 6.1 s without the witness (runs 4, 9, 10), and 9.4 s with it, when tokens rose by up to five before an owner held on |
| Power loss on the accounts receiver | One booking for each lot; gaps of 103 to 295 ms |
| An empty, old or damaged replica while the only other copy is cut off | In all twelve cases nothing was decided while it was cut off, and no receipt was lost. Bidding resumed by itself within about 2 s of healing |
| Two of three crash and one restarts | Bidding resumed 4.5 s (run 4) and 2.0 s (run 10) after the restart |
| A gateway is killed | No version went back; moving watchers were current again within 234 ms |
| Clocks moved by 5 s and 1 h either way, on an owner, a follower that then took over, a restarting node and a gateway | No lot closed early; the latest was seen closed 993 ms after its end, across a failover |
| A full disk | The node named the cause and exited with 70; a gap of 547 ms; it rejoined once there was room |
| 5% packet loss | Gaps of 186 to 302 ms and no election (699 ms and elections in run 5, with only two ledgers) |
| CPUs saturated for 10 minutes | **Five needless failovers**, with no errors and a longest gap of 860 ms. All six JVMs and six busy loops shared three cores, and deposed owners took 0.2 to 1.8 s to notice. Run 12 repeats it |

### Saturation again: still missed

Run 12 had the same script and seed as run 3, and the capped longer timeout. It had **four needless failovers**, where the
aim is none. Three came within 6 s, about six minutes in, and deposed each ledger in turn; the fourth came in the last
20 s. No bidder got an error, but the longest gap was 1,429 ms (860 in run 3), a close was seen 2,067 ms late (886), and
watchers got 275 `stale` notices (none). Four against five, from one run each, is no evidence that the longer timeout helps.

The machine's load was 19 to 73, and other work was not kept off the three cores. That does not explain the miss by
itself: nothing happened at the peak, and the first three failovers came at a load of 20.

### The last two runs

Each was run once, and met every time that it measures. Run 13 overlapped the end of run 12, and its last minute the
start of run 14.

| | Run 13, 3 replicas | Run 14, 5 replicas |
|---|---|---|
| Load average | 20 to 68 | 15 to 56 |
| Slowest error in any phase (aim 3,000 ms) | 2,449 ms | 2,467 ms |
| Power off on every ledger for 2 s, witnesses gone: longest gap | 5,184 ms | 4,597 ms |
| Power loss on the accounts receiver: longest gap | 42 ms | 23 ms |
| Empty, old and damaged disks: decisions while the other copy was cut off | none | none |
| The same: from healing until every shard had an owner | 0.7 to 1.5 s | 0.8 to 1.8 s |
| A quorum crashes: from the restart until every shard had an owner | 2.0 s | 2.9 s |
| A gateway is killed: moving watchers current again | 74 ms | 27 ms |
| Clocks of some ledgers and a gateway moved by 1 h either way: early closes; latest close | none; 24 ms | none; 42 ms |
| 5% packet loss: longest gap, with no election | 233 ms | 272 ms |

In run 13 the ledger whose clock moved owned none of the checker's sales at the time. In run 14 the logs show planned
hand-overs being retried about eight times a second towards a dead or frozen ledger. Those shards held none of the
checker's sales, so what that costs bidders was not measured.

Not covered: separate machines, duplicated or reordered packets, a merely slow disk, a slow receiver, and restarts with
millions of timers.
