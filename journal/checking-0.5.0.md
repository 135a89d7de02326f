# Checking 0.5.0 from outside

[The earlier checks](independent-check.md) were written before leases, cells, the archive and most of the staff's commands. Their last runs raised alarms that were put down to the checkers, mostly unread.
So a check made apart from the product's code listed the promises again, extended a separately written checker to cover them, and traced every kind of alarm.

Everything here ran on one machine, with real processes on prepared builds. Each cluster had its own network namespace and cores. The runs judge answers; [benchmarks](../docs/performance.md) judge times.

## What is promised

| Source | Promise | What a record must show |
|---|---|---|
| Promise 1 | Receipts last, and a key is decided once | Each 201 or 409 is in the history once. A retry has the same bytes, and another amount gets 422. Staff's commands act once too |
| Promise 2 | Versions, prices and ends only move forward | One state for each version. No stream goes back, and no read is older than anything shown before it was sent |
| Promise 3 | One close, and no bid after it | One `closed` event, never before the end. Later bids are refused |
| Promise 4 | One settlement | One booking for each close and adjustment, always the same bytes, with the right sums. Invoices, totals and the export agree |
| Promise 5 | Explicit errors | A gateway that is running answers every request within 3 s. A bid that got only `no_quorum` has no record, and every retried bid is decided |
| Promise 6 | A fault never costs a right answer | Each history replays by [the rules](../docs/rules.md), limits and cuts included. No node stops by itself, and no power cut damages a disk |
| Promise 7 | A bid that was read in time is heard | No such bid gets `closed`. No lot ends within 2 s of a 503, or in an outage |
| [The stream](../docs/stream.md) | Screens and notices are true | Watchers end on the last state or are told that it is stale. Each notice matches the history |
| [Corrections](../docs/rules.md) | Striking, re-offers, cancelling, after-sales, clients' bids, lowered maximums | Each bid is on the re-offer once and in order, and only those named are struck. Goods that have a buyer are not offered again |
| The same | Drafts, closing groups and pieces | A draft is 404 and closes nothing. Linked lots extend together, and only with a cause. Charges and limits count every piece |
| [Houses](../docs/houses.md) | The feed, webhooks and bars | A reader that follows the feed gets exactly the histories. A webhook gets each event in its sale's order. A bar holds from its answer on |
| [Security](../docs/security.md) | Revocation | From 5 s on, the token does nothing at any gateway |
| [The archive](../docs/archive.md) | A restore has every settled close | The same histories, invoices, answers and revocations, and no new settlement |

## Which run covers each fault

An *evening* has four busy sales and up to 32 small ones, in which every command above is sent. Bids fall on both sides of every end, and 53 kinds of fault strike once each, in a random order and often together.
Each ledger has an ext4 disk of its own, so a power cut drops what was not synced. At the end every disk is destroyed, and the cluster is restored from its archive.
There are four evenings: 3 and 5 replicas, each with one cell and with two. They and the *random faults* are separately run scripts. The other runs are in this repository.

| Fault | In the evenings | Under a storm, or in a drill |
|---|---|---|
| The owner is killed | Yes | `gavel load --fault kill-owner`; `process-faults-3` and `-5` |
| The owner pauses for 8 s | Yes | `pause-owner`, on 3 replicas, 5, and two cells |
| A brief stall across the close | Of the owner, its disk or its followers | `stall-owner`, `stall-followers`, `close-owner-frozen`, `close-followers-frozen` |
| The owner is cut off, or its disk is slow or frozen | Yes | `cut-owner`; `process-faults-*`, each way |
| The owner is cut from its gateways | Yes | `close-owner-unreachable` |
| No quorum | Yes | `no-quorum`; `process-faults-*` |
| Six outages in two minutes | | `bench/outages --unbounded-retries` |
| Power is lost everywhere | Yes, and in one cell | |
| An empty, old or damaged disk, with the other copy cut off | Yes | `process-faults-*`, with the witness and without; `replica-old` |
| A majority crashes, and one node returns | Yes | `process-faults-*` |
| A further fault during a vouch or a restore | With one cell, the vouch and a survivor are killed | `restore`; `testing/archive-drills` |
| The owner dies while closing or settling; the receiver fails | Yes | `kill-owner-closing`, `kill-owner-settling`; `process-faults-*` |
| A restart with 2 million timers | | `restart` |
| Late and lost updates; a gateway dies or freezes | Yes | `kill-gateway`; `close-gateways-killed` |
| A zone is lost or frozen | Yes | |
| A clock jumps by 5 s or an hour, either way | Yes, on a ledger or a gateway | |
| Ten times the bids | | `close-overloaded`; `bench/overload` |
| A gateway flaps, lags, loses packets or keeps restarting | It flaps | Four `sick-*` drills; `bench/cells 6 4 2 sick` |
| A crowd reconnects | | `bench/arrivals vanish`; `close-gateways-killed` |
| Ledgers swap addresses; a slow balancer | Yes. A short evening has a balancer that takes 55 s | |
| A restored backup is started beside the cluster | Yes | |
| Every disk is lost; the archive stalls, fails or is damaged | All but damage | `bench/archive`; `testing/archive-drills` |
| Nodes are drained and added amid other faults | | Random faults, on 3 replicas and 5 |

An evening sends only about 120 bids a second, so the faults that have nothing in the last column were not met under a storm. Packets were lost and delayed, but not duplicated or reordered, which the simulator does.
The evenings' clients use neither TLS nor `join`.

## What it found in Gavel

No receipt was lost, and no lot closed or settled twice. Each of these now has a test that failed before its fix.

| Alarm | Cause | Fix |
|---|---|---|
| With two cells, eight requests to bar a bidder or create a sale took over 3 s | They [waited up to 10 s](house-records.md) for a shard to copy the house's changes | The wait shares the request's deadline |
| None; it was seen while reading that code | A retry of a new sale without a key skipped the wait, so a barred bidder could briefly bid there | It waits too |
| 119 answers said that the lease was lost, and had no `Reconnect: true` | The fast path for plain bids looked at the lease only when it read the bid | It looks again when it answers 503 |
| A restore that was killed and started again said that a cluster already existed | The command asked whether nodes were members, and then whether they were loading. One that finished in between was neither | It asks in the other order |

The last alarm has a second possible cause, and its logs were not kept. Nodes go on loading without the command, which is rightly refused once a quorum serves. The drill now allows for that.

## Alarms that were the checkers'

Each replaced rule is still judged from clients' records and the list of faults, and catches the violations that were planted for it. So does each new check of a command.

| Alarm | What the record showed | The rule now |
|---|---|---|
| A maximum was cut to the wrong amount | The rules give the price if what fits is under the ask, and the checker lacked that clause | It has the clause, and still allows one amount |
| Time was not given back | The only failed requests were two that created a sale, which then had no shard | Those do not count |
| A resume gave back too much | Both pauses [reached back](two-false-alarms.md) over a gateway's silence | It counts from the `paused_at` that clients saw, but only if a fault was in force then |
| A lot closed within 2 s of a 503 | See below | |
| A healthy gateway had no lease | All were guests, from 1.5 s into an outage of the shard until its end | That is allowed, and excuses no close |
| A power cut left a table file empty | The test had copied that node's old disk and not synced the copy | The test syncs it |
| Prices, versions and pauses were wrong after a strike or a vouch | The new model lacked documented cases, such as a raised ask that a struck bid met | It has them |
| One lot was delivered as other bytes | The drill had never met an adjustment. Each id had one body, and each lot one settlement | An adjustment may have its own id |
| A drill's cut struck no owner | The node had just been paused, and owned nothing | The same cuts begin with another node |

### A close within 2 s of a 503

The records of the 293 earlier alarms had not been kept. The unchanged checker was therefore run with the faults that had preceded them, which were frozen gateways and ledgers, and it raised 120.
In 119, a gateway that had been frozen for seconds said at once that it had lost its lease. In the other it said so after 650 ms, to a bid that was sent 246 ms after it woke, and that bid was accepted.
Both are [documented limits](../docs/promises.md) of promise 7.

The old rule also let two whole classes of lost bid pass as known bugs. The new one excuses a copy of a bid only if its own gateway was struck at least 3.4 s before the end, its probation could still have been running, and one of these holds:

- It said within 0.5 s that it had no lease, with `Reconnect: true` over HTTP.
- It had been cut from most of the shard's replicas for 1.4 s, and refused the bid as promptly.
- It was no more than 0.4 s back from a cut or a stall of 1.9 s.

A second reader found that the first version took any earlier fault at that gateway, however old, and allowed 1.9 s where the promise is 3.5 s. Both were tightened.
The rule is still weak late in an evening, when most gateways could be on probation, so that a gateway's own word is mostly believed. A bid that a clerk enters is not held to promise 7, since the rules count it from when it is logged.

**Wrong guess.** The empty table file looked like a snapshot that RocksDB had taken in without syncing. The node's log showed that it had installed none, and this machine leaves unsynced pages in memory for ten minutes.

## Runs

| Build | Runs | Alarms |
|---|---|---|
| 801308ec | Three evenings, while their checker was being written; two of the old checker; `process-faults-3`; `close-owner-frozen` | The first three faults of Gavel's above, and most of the checkers' |
| 801308ec | Eight storms | Not counted. The script kept only the last one's verdict, which was clean |
| 6b276f4e | 21 of the runs above | The killed restore, the two resumes, the raised ask, and `close-overloaded` |
| 617764b4 | `process-faults-3` and `-5`, and the evening of 5 replicas in two cells | **All three failed.** See below. Six more were stopped, as were the first three on the next build, to take in a late fix |

**`close-overloaded` reported 49 violations of promise 7 on six cores, and does not count as a pass.** The load tool's workers stalled for up to 3.8 s. No request that was written after 4.2 s got a 503, and the lot ended at 8.1 s.
But one worker read some 503s at 6.9 s, and its checker takes a 503 to be at most 0.5 s old. A second client on the same gateways had its last 503 at 4.25 s, and none slower than 1.9 s. The check is unchanged, and that run now has 14 cores.

**The runs on 617764b4 were starved,** with the whole machine 99% busy. The evening's client stalled for 89 s in all, against 3 s before, and a gateway took 21 s to start. The drills missed over 150 aims, with gaps of up to 13 s after a failover.
No check of receipts, closes or bookings failed, but for the adjustments above. Their other alarms were these:

| Alarm | What the record and the logs showed |
|---|---|
| 16 requests with no final answer | A storm began late, and so ended among the next one's outages. The one bidder who was traced was still retrying a backlog, one bid at a time, when the tool gave up |
| Two lots had under 2 s after a failover | The logs show no failover. A starved owner had logged nothing for 310 ms |
| One end moved 281 ms too far after an outage of 14 s | Not traced |
| 37 closes within 2 s of a 503, at a gateway that had no lease | It had been revoked for lagging. At least one bid there got `closed` |
| One such answer had no `Reconnect: true` | The next answer was a decision, so the lease had probably just come back. That is now allowed |
| A bidder's list had the wrong maximum | The model forgot a cut on the lot before the re-offer |

## The last run

Every run in the table of faults was played, on 21 to 32 cores of a machine that was otherwise busy. Six were on 426c6f30, and the rest on 5a6da3e8, whose servers differ in one constant of steering. Three more lines of steering came afterwards, and were not run. A cluster that a stopped drill had left behind shared three of the cores.
**No record shows a broken promise outside the documented limits, and no retried request was left undecided. But the run was not clean:** 23 of its 29 parts raised no alarm, and these six did.

| Run | Alarms | Cause |
|---|---|---|
| The evening of 3 replicas in two cells, seed 116191 | A bid that was read in time got `closed`; two closes came within 2 s of a 503; a lowered maximum | The bidder stayed on a gateway that had been cut off 3.5 s before the end, after being told to reconnect. That is a documented limit, which the rule had put too narrowly. The last was the model's. The same record now passes |
| The evening of 3 replicas in one cell, seed 907261 | The checker failed | An outage had kept a lot from being made. The same record now passes |
| The evening of 5 replicas in two cells, seed 318614 | 29 bids were never decided, and a gateway lacked leases for 70 s | Their bidders ignored `Reconnect` until the test stopped them. Each new owner counts a probation's spell of health afresh |
| The same seed, with bidders who move on at the end | Three answers had no `Reconnect: true`; a bidder's list | The three came as a guest was regaining its lease, and **still raise the alarm**. The list was [a known mistake of the checker's](two-false-alarms.md) |
| `process-faults-5` | No violation in 1,780,690 requests, but **33 missed aims**, with gaps of up to 8.7 s | At the worst, two restarted ledgers took 5 s to start, so four of five were down. Pauses of two cost 1.5 to 3.2 s, which was not traced. Five bids that were written in time were read 140 to 290 ms later, and got `closed` |
| `bench/outages` | No violation or unanswered bid in 933,380, but **an error took 7.9 s** | The load tool stalled for 3.1 s at a time, which is the likely cause. It was not repeated |
| `restore`, on three cores and then on seven | No violation, but **9 and then 2 missed aims** | On three, the command took 42 s against 1.8 s. In both, bids got the documented 503 `recovering`, which the drill's aim does not list. Five and nine bids from after the backup met it, and were next sent after their lots had closed |

`process-faults-3` met every aim in 1,751,627 requests. `close-overloaded` passed on 14 cores, but no bid was refused there, so it did not test an overload.

Two parts that raised no alarm missed their times. At ten times its capacity a gateway decided 55% of that capacity, and 64% in the earlier run, against an aim of 80%.
After a restart with 2 million timers, the first receipt took 7.2 s and 6.3 s on six cores, against 5 s.

Several rules were changed after they had raised these alarms, each to match a sentence of the documents or the behaviour described above. The second reader's objections came before those changes.
The planted violations were all still caught, but none was planted for the late changes themselves.
