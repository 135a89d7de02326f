# A check from outside

The server, its simulator and `gavel load` were written side by side, so one misreading
of a promise could sit in all three. `checker/` was written from the promises, the docs and the OpenAPI document alone.
Its README lists what it checks, and its tests plant a violation of every check.

## Where it ran

It was meant to run on separate virtual machines, and none could be had. **Every run here was on one machine**: 32 cores
shared with builds and simulations, at a load average of 50 to 115. The verdicts do not depend on that; the times do.

From the fourth run on, each node had its own network namespace, linked by a bridge, with TLS between nodes, and its JVM
was told that it had two cores. Other settings were the defaults.

| Fault | How |
|---|---|
| Cuts, and 5% loss | Packets dropped silently at the receiver. The kernel had no netem, so none were duplicated or reordered |
| Power loss | Each disk was an ext4 loop device, shut down without a flush, so unsynced writes were lost |
| Stalled or full disk | That file system frozen, or filled |
| Wrong clock | A preloaded library shifted one process's wall clock |

The checker sent 2,000 new bids a second (1,000 in run 3). In runs marked "storm", `gavel load hot-lot` added 6,000 a
second for the first 30 to 95 s, and its own checker found nothing either.

## Runs

**No run broke a promise:** 0 violations in 5.5 million requests and 11.8 million states. Several missed their times.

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

Mistakes of the checking, not of Gavel:

- A first rehearsal died of a bug in the checker's client, and left no record.
- In run 5 the paused ledger got a SIGHUP as the shell that had launched the test ended, and stopped. Each later fault
  was then a second one, which made outages of 6 to 7 s. Run 8 repeats it.
- In run 8 the cuts and the stall hit nodes that by then owned nothing, so they show only that losing a follower costs
  under 130 ms. From run 10 the busiest owner was looked up first; a start of that run was abandoned to make this change.

## Losing an owner

The longest time in ms in which a sale had a bid waiting and decided none. Bold missed the aim, and "errors" are 503s.

| The owner | Aim | Run 1 | Run 5 | Run 8 | Run 9 | Run 10 | Run 11 |
|---|---|---|---|---|---|---|---|
| is killed | 1,000 | 729 | 573 | **5,013, errors** | 483 | 721 | 212 |
| is paused, across closes | 1,000 | **3,140, errors** | 582 | **3,803, errors** | 986 | **2,506, errors** | 940 |
| is cut off | 2,000 | | | | 525 | 1,681 | 891 |
| cannot send | 2,000 | | | | 548 | 1,636 | 1,028 |
| cannot hear | 2,000 | | | | 836 | **2,214** | 1,055 |
| has a frozen disk | 2,000 | | | | 1,219 | 1,502 | 1,098 |

In runs 9 to 11, waking, healing or thawing caused no second election.

- In runs 1 and 8 the pause came under 2 s after another ledger had logged that it had restarted, and that one seems not
  to have been ready to help a quorum. After run 8's kill, the two survivors deposed each other twice.
- Run 10 has the longer timeout for starved machines, which was added after run 3. It is the likely cause of the slower
  takeovers: the ledgers' own logs put them 1.3 to 2.2 s after the fault. Run 11 is the same build, on a machine that
  was a little less busy, and does not cancel run 10.

## The other faults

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
| CPUs saturated for 10 minutes | **Five needless failovers**, with no errors and a longest gap of 860 ms. All six JVMs and six busy loops shared three cores, and deposed owners took 0.2 to 1.8 s to notice. Not repeated after the timeout was changed |

Not covered: separate machines, duplicated or reordered packets, a merely slow disk, a slow receiver, and restarts with
millions of timers.
