# The cluster simulator, and what it found

**Problem.** The Raft core has its own simulator, but the promises also rest on what surrounds it: the
shared sync, the witness, snapshots, timers, settlement, the directory and the router. Their bugs need
several faults at once, which real processes meet too slowly and never repeat.

## Choices

**Judge from outside.** The checks use only what clients were told, what the receiver booked, and the
histories read back through the router. The exception is the last step, which compares replicas' bytes.
Checks on internal state would catch a bug sooner after its cause, but would share the code's
assumptions and break with each refactoring.

**A few kinds of fault in each run.** A seed enables a fifth, a half or all of the kinds. With all of
them always on, the cluster would spend most of a run unable to do anything worth checking.

**Patches, not switches.** A planted bug is a patch compiled ahead of the real class, so production
code has no way to turn a rule off. The price is that a patch goes stale when its line changes.

**Minorities that move.** Disks are lost on a minority of machines, but once every replica is proven
and level, it may be another minority's turn. One run can so wipe every disk in turn.

## Passing proved little

The first 2,000 seeds all passed, which said more about the simulator than about the code. Planted bugs
measured it. These are the first failing seeds; each is one sample, and moves with any change:

| Planted bug | Faults at random times | With a fault aimed at it |
|---|---|---|
| Answer before the sync | 846 | 20, 66, 4 |
| A follower acknowledges before its sync | 3,659 | 63, 715, 307 |
| Reads skip the quorum | 52, then none in 5,000 | 92 |

The first two need a crash in the millisecond or so between an answer and its sync, so one fault now
stops every node at the moment that a bid is answered. The third needs a replaced owner that has not
noticed, and a gateway that has not either; seed 52 was luck, which showed only when an unrelated
change reshuffled the seeds. One fault now builds just that.

Line coverage over 1,500 seeds, measured once with JaCoCo, was 95% of `consensus`, 94% of `ledger`, 86%
of `directory`, 85% of `routing` and 67% of `auction`. It showed that no request ever raced a sale's
creation, and that nothing read server time; both were added.

## The bug that it found in the product

**A shard could hang for good after losing one disk.** The directory marked a new shard as formed, and
ready for sales, once it had an owner. One founder's disk had stalled, and it lost power having synced
nothing of the shard. Another founder's disk was then rolled back. Recovery rightly refuses to go on
when most voters are blank, and the directory no longer told anyone to found the shard. No receipt was
lost, but the shard never had an owner again. A shard now counts as formed only when every founder is
proven and holds its log.

It turned up by accident, as the "catch" of a planted bug that could not have caused it. A planted bug
that trips an unexpected check is worth reading.

## Failures that were the simulator's own

Each was traced to its cause before the model was changed.

| Seed's symptom | Cause | Change |
|---|---|---|
| A recorded refusal was lost | Just after a blackout no replica knows a commit, which was mistaken for "all level", so both copies were rolled back | A shard that has ever had a term must have an owner to count as whole |
| A cluster never formed | Likewise before the first election: every founder lost its disk and its founding flag | The directory must have an owner |
| A shard never found an owner | Two founders elected one before the third had saved anything, and one of the two was then wiped. The directory rightly gave the shard up, with no sale in it, but the check knew only of shards given up before their first term | It also takes the directory's word, which hides no loss: only a shard that never formed is given up, and only a formed one gets a sale. Seed 3929 at 5a7a457 passes with that change alone. The remaining replica goes on asking for pre-votes, which is harmless and has been left |
| A stamp lagged true time by 2 s | Two of three nodes were up and one had a slow clock. Shard time takes the slower, by design | Stamps may lag (by under 1 s when no clock is stepped) but never lead; wrong clocks now stay wrong in half the cases, and lots must still close |
| A screen stayed behind | A late update vanished in a cut while its link lived on. TCP cannot do that, and the protocol does not repair it | It arrives after the cut, or the link breaks |
| An error with one bad machine | The owner rebooted in 150 ms and was re-elected, while the gateway waited 2.5 s on the old connection. A real machine answers with a reset | The model resets after a second |
| A healthy disk looked damaged | A deletion outlived one power cut and was undone by the next, after the node had reused the space's number | What outlives a crash is durable, as with RocksDB and no log of its own |

The last two mark real assumptions. A single connection that is silently dropped, with its owner
healthy, took up to 2.5 s to notice, which is longer than the router's 2.3 s of patience, so a
bid could get an error for it until the router learnt to [dial a second link](frozen-gateways.md). And the ledger needs whatever it reads from the state
database at start-up to be durable.

The run of 100,000 seeds was started four times: three ended on rows of this table, and the fourth passed,
at commit a681183: 1,644,517 faults, 29,057,910 bids, 5,611,179 receipts and 1,063,298 bookings, in 13 minutes
on 12 cores of a busy, shared 32-core EPYC machine. With imports and silent drops added, seeds 0 to 19,999 passed at
bbedc38. Seeds 200,000 to 253,999 passed at 0a74d33, with 891,110 faults and 15,705,363 bids.
Seeds 300,000 to 319,999 passed at e7992d8, with 329,770 faults and 5,760,786 bids.

## Snapshots that a crash can cut short

The model database made each chunk of a snapshot durable at once, and ran background reads inline. The real one gathers chunks in a
table file, which is neither readable nor durable until it is full or the last, and it has a thread each for writes, flushes, loads
and reads. The model now has those four queues. A chunk finishes a file three times in ten, a crash takes the unfinished one, and one
read in twenty is up to 0.5 s late.

It exposed no bug in the product: seeds 0 to 9,999 passed at c2fb1a8, with 164,823 faults, 2,886,814 bids, 555,532 receipts and 120,682
bookings. So did 6,500 seeds before the late reads were added. The 20 earlier planted bugs are still caught, the slowest at seed 516.

| New planted bug | Caught |
|---|---|
| A snapshot is installed before its last file is finished | Seed 4 |
| A start overlooks a half-loaded space, and gives its number out again | Seed 39 |
| A stream closes its cursor on the loop, ahead of a waiting read | **Not in 5,000 seeds** at first, with late reads or without. Now seed 5 |

Reads after the last pair never reach the database's cursor, so the third needs a stream that is given up while a read waits. No
fault is aimed at that. Instead the model now refuses the close itself, if the cursor has been read off the loop and jobs still wait
there. That is stricter than RocksDB, since the waiting job may be another cursor's, but the product closes behind them all. At 43fc112
all 23 bugs were caught, the slowest at seed 520, and 10,000 seeds from 7,200,000 passed.

## A second run of 100,000

At f4e82c7, seeds from 400,000 stopped at 415307, and then at 445630. Each gave a bidder an error though only one machine was faulty,
because [an outage was declared too soon](long-outages.md#every-retry-was-held-for-23-s). Runs of 10,000 and 20,000 seeds had missed it. With that
fixed, at d3ce1b1, all of 400,000 to 499,999 passed: 1,648,833 faults, 28,951,241 bids, 5,654,498 receipts and 1,208,532 bookings.

## A third run of 100,000

After the changes to elections and slow disks, seeds from 8,200,000 stopped at 8211127: a bidder got `outcome_unknown` though only one machine was faulty. An owner
lost power, came back and won its shard again. The gateways' old links were reset while it was briefly paused, so their redials went unanswered. A router dialled a
second link only beside one that had worked, so they waited out the dial's 2 s. The flaw was not new; the changes had reshuffled the seeds. A lost SYN would do the same for 1 s.

A router now dials again every 600 ms beside any unanswered link to a node that it has ever heard. A node that it has never heard is spared, since a thousand
machines starting together can make a first handshake slow. All of 8,200,000 to 8,299,999 then passed at a66894f: 1,648,551 faults, 28,983,539 bids, 5,670,836
receipts and 1,211,848 bookings.

## Planted bugs after leases and many gateways

Two planted bugs now survived about 700 seeds, and seven more survived the first 36.

`change-without-version` had become a patch to dead code. It dropped the version of an `UNLIMITED_HOLD`, and format 4 makes a
`SHIFT` in its place. Its scripted test still failed, so only the seeds noticed. It now drops the version of a `SHIFT`, and seed 1 catches it.

`dial-only-directly` needs one gateway cut from an owner that stays in office while a lot ends. Random partitions seldom build that:
with `FAULTS=PARTITION` the first failure was seed 296. The new fault `BROKEN_PATH` builds just that. It occurs only when named, so
the default seeds did not change.

| Planted bug | Faults | Seeds that fail with it |
|---|---|---|
| `dial-only-directly` | `BROKEN_PATH` | 4 of 42; none of 150 without it |
| `forget-leases`, which had no seed | `HAND_OVER,BROKEN_PATH` | 2 of 100; none of 200 without it. None of 100 with `HAND_OVER,UNREACHABLE` |
| `expire-without-gap`, which had no seed | `UNREACHABLE,PARTITION` | 3 of 82; one other of 100 without it. None of 100 with `SICK_GATEWAY` |
| `acknowledge-before-sync` | `CRASH_AT_ANSWER` | 3 of 70 |
| `failure-means-settled` | `RECEIVER_TROUBLE` | 5 of 9 |
| `ignore-silent-gateways` | `UNREACHABLE` | 3 of 56 |
| `read-without-quorum` | `OLD_OWNER_WAKES` | 4 of 8 |
| `trust-old-disk` | `DISK_ROLLBACK,CRASH_AT_ANSWER` | 3 of 18. None of 80 with rollbacks alone |
| `share-old-confirmation` | `BAD_WEATHER` | 1 of 80. None of 80 each with `HICCUP` and `GATEWAY_PAUSE` |
| `release-on-revoking`, which still has no seed | `SICK_GATEWAY` | None of 100 |

Most of the time went on warming up a JVM for each bug. On a busy machine, a cold one took 86 s of CPU for 60 seeds, or 49 s with only
the quick compiler. A warm one ran 60 in about 4 s on six cores. So one JVM now runs every bug's seeds, and swaps the patched class
in and out. The price is a limit on what a patch may change, and a deprecated JVM option for patches that add or remove a lambda.

The first whole run took 6 min 20 s on six busy cores, and none of its 5,000 seeds caught `reuse-half-loaded-space`, though one of 200 had
on an earlier commit. A start now numbers its spaces from the wall clock, so an overlooked space wastes room but is hardly ever given out
again. That comes from reading the code; the earlier catch was not traced. No check looks for wasted room, so only its script catches it.

## 1,000 ledger nodes

Before the simulator had many gateways, the large test ran at 1,000 ledger nodes with two lanes and a heap of 12 GB. Two seeds, of about 130 faults and 28,000 bids each, broke no promise.
At that size it now has 500 sales on 250 gateways, in cells of 21 ledger nodes, and has not been run so.
