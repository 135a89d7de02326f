# Needless elections on a saturated machine

**Problem.** With a whole cluster and six busy loops on three cores for ten minutes, at 1,000 requests a second, there
should be no election. [The outside check](independent-check.md) saw five, and four after the timeout was made to adapt.

**The wrong guess** behind that first attempt was that the owner's thread was waiting for a core. Nobody had looked. This
time a sampler, since tidied as `experiments/loop-stalls/sample.py`, read each ledger's loop thread from `/proc` every 15 ms, and whenever it had not
run for 120 ms, noted whether it was queued for a core or asleep, and if on a mutex, which thread held it.

## The cause

It was asleep, on a mutex held by RocksDB's compaction thread. That thread had been given the lowest priority, so that it
would not disturb bids. Beside busy loops it gets about a seventieth of their share, and it keeps its locks while it
waits. Which of the locks it was (the database's, the block cache's or the allocator's) was not established. This fits
the earlier logs, in which all three ledgers were deposed within 6 s: they hold the same data, so they compact together.

The fix is to delete the line that lowered the priority.

| Ten minutes on three cores | Seed | Stalls over 120 ms | On compaction's lock | Longest | Failovers | Longest gap in receipts |
|---|---|---|---|---|---|---|
| Before (fad1142) | 946480396 | 17 | 16 | 726 ms | 0 | 808 ms |
| After (884c41b) | 946480396 | 0 | 0 | | 0 | 264 ms |
| After (f933be3) | 657638237 | 5 | 0 | 150 ms | 0 | 527 ms |

No run had a violation or an error. The old build passed this time, narrowly, so a pass alone shows little; the stalls are
the evidence. The five in the last run came in its last seconds and were waits for a core. Other work kept the rest of the
machine busy throughout. What the usual priority costs a storm during a compaction has not been measured.

The collector was the other suspect. In a harsher run its log showed no allocation stall, though one collection began
with the heap 89% full.

## The adaptive timeout stays

It was to be deleted unless it helped. In the first row, five stalls were longer than the usual 350 ms and none caused an
election. For a direct comparison, six more busy loops were added, each in its own scheduling group, which left a ledger's
loop about 5% of a core and made it wait up to 500 ms for one. These are single runs of 150 s, after the fix:

| Timeout | Stalls over 350 ms | Failovers |
|---|---|---|
| Fixed at 350 ms | 13 | At least 5 |
| Up to 700 ms | 14 | 1 |

The second run also had 256 unrelated busy loops spread over the machine's 32 cores. So starvation this deep can still
cost an owner its shards, as can a first long stall that comes with no shorter ones before it.

In most of those failovers nobody was deposed: the owner resigned, because neither follower had replied for a timeout.
Letting it wait 300 ms longer was built and dropped unmeasured. It would add the same to the gap when an owner really
cannot hear, and break the test that holds that to one timeout.

Two other ideas were already in place. Timeouts are counted in ticks, which a stalled node does not make up, and a node
reads its sockets between ticks.

The ten-minute test was repeated with seed 946480396 after the rule for [slow disks](slow-disks.md) was added, while the
whole test suite ran on the other cores. There was no election and no error in 586,593 answers, and the longest gap was
326 ms.

## A warm-up can starve its own node

The outside check later saw two owners deposed in the first 9 s of a saturated run, and none afterwards. An earlier run had passed
because its ledgers were warm before the busy loops began. Here the two were still rehearsing. Each process got a third of a core,
which its rehearsal's three private nodes, the compiler and the collector shared with the real one.

| Option | |
|---|---|
| Stop rehearsing once real bids arrive | Not built. A node that is loading catalogues would then meet its first storm cold |
| Stop when the machine is full and the process gets little of it | Not built. The JVM's figure for the machine ignores which cores a process may use |
| **Hold the rehearsal while the node is an owner and its ticks are late** | Chosen. A tick 20 ms or more late holds it for 30 times as long, and 3 s at most. Those numbers are a first guess |

Each ledger had one core, shared from 4 s after its start with busy loops in their own scheduling groups. Bids came at 1,000 a second
for 35 to 40 s. Eight clusters ran at a time, on one disk.

| Busy loops | Build | Clusters with a failover | Receipt p99, ms |
|---|---|---|---|
| Four | Before | 4 of 4 | 629 to 1,028 |
| | After | 1 of 4 | 216 to 257 |
| Two | Before | 0 of 4 | 66 to 96 |
| | After | 1 of 12 | 93 to 134 |

So it is a large gain in deep starvation, and no cure. The failover with four loops came during a collection that took 5.7 s on a
fifth of a core. The one with two left no log, and caused no gap in receipts. With two loops the old build was quicker, probably because its
rehearsal had ended before most of the bids. A node that stays starved gives up after a minute, and is warmed by real bids.

**Holding was not enough.** The outside check's next run had one failover, 20 s in, with all three rehearsals held and each process still
using its whole share. A held rehearsal's private nodes go on ticking, and it resumes whenever the ticks are on time. So it now ends once
its node has applied 500 real commands while starved. Two clusters with four busy loops then had no failover during their bids, though both
had extra changes of owner in their first 10 s, which were not looked into.

The outside check then had no early failover, but [one after 571 s](independent-check.md), which the next section takes up.

The ten-minute test on three cores was repeated with the holding and the 525 ms ceiling (f4e82c7, seed 29072061). It had no election and
no error, and the longest gap was 70 ms.

## The loop shares a third of a core with its own process

**Problem.** That last failover came with no warning, on a two-core VM with four busy loops. Its counters show the ledger using its whole
share, about a third of a core, for the 6 s around it, against a quarter before and after. No probe to the machine was late, so the host had not frozen it.

**How we knew.** A ledger now logs each stall of 200 ms, with how long its thread ran and how long it waited for a core. Three ledgers
were put on the same two cores with four or six busy loops, each process in its own scheduling group, for eleven minutes at 1,000 bids a
second. With six, each ledger was also frozen for up to 180 ms about twice a minute. One of the longest stalls was 496 ms, with 27 ms
running and 570 waiting (both include the 100 ms before it).

Linux divides a core among groups, and then a group's share among its threads. So the loop gets a fraction of a fraction when the
collector and RocksDB are both at work, and one turn of 30 ms takes half a second. After the first 20 s:

| At work in that ledger | Seconds | Stalls of 200 ms, by what ran in that second or the next |
|---|---|---|
| Neither | 2,686 | 0 |
| RocksDB's flush or compaction | 829 | 2 |
| The collector | 209 | 11 |
| Both | 56 | 20 |

The two seldom coincide, which would explain one failover in ten minutes, and why a timeout that learns from earlier stalls missed it. That
the VM's stall was of this kind is an inference: it logged no threads.

**Wrong guesses.** The collector had no allocation stall, and its longest safepoint took 89 ms. Waiting for a core accounted for the long stalls,
which leaves no room for RocksDB's locks, a sync or page faults.

| Option | |
|---|---|
| Run the collector and RocksDB at nice 5 | Tried, with ten busy loops and the longer timeout: 43 stalls against the old build's 89, and the longest 694 ms against 723. Dropped, since the longest remain, and a low priority was this page's first cause |
| Raise the loop's priority | Not built. It needs a privilege |
| Heartbeats from a thread of their own | Not built. It needs links of its own, and would hide a loop that is really stuck |
| A higher ceiling for the adaptive timeout | [Tried before](warm-up.md#cold-nodes-also-lost-elections). A storm or a cold JVM raises it too, and slows real failovers |
| Go by how long the loop waits for a core | Not built. A storm's own threads make it wait as well, and no VM had recorded the figure |
| **Go by whether other programs fill the machine** | Chosen. The cores are at most 3% idle, and this process uses under 40% of them |

The chosen rule could be tried on the counters of the outside runs. It held in all but one of 8,399 ledger-seconds of four saturated runs, and in
no second of eleven other runs, with their storms, restarts and imports. After 4 s of it a node asks its peers for 125 ms more each second, up to a timeout
of 1,475 ms. The growth is quick because the longest stalls come with the first bids, while the JVM is cold.

Each row is one run of ten minutes, with those freezes:

| Build | Layout | Stalls over 350 ms | Longest | Changes of owner |
|---|---|---|---|---|
| Before | Three ledgers and ten busy loops on two cores | 20 | 723 ms | Over ten, some of them handing back |
| After | The same | 11 | 607 ms | 0 |
| After | Six loops, and freezes of up to 400 ms | 9 | 540 ms | 0 |
| After, growing 75 ms a second | Six loops | 8 | 809 ms | 0 |
| After | Two cores and eight loops for each ledger | 0 | 273 ms | 0 |

Two more runs with ten loops never began, because their catalogues were not loaded in the 8 s that the checker allows. Timed alone on such cores, that
failed in five of six tries before the change and five of six after, so the later runs started their loops 3 s into the loading.

**The price.** A crowded owner that really is paused now costs 1,571 to 1,695 ms (six pauses, no errors). A whole cluster and a storm of 5,000
watchers on four cores did not set the rule off: a pause cost 360 ms, and 407 before. A longer or heavier storm on one machine could. The stalls themselves remain,
and bids wait through them.

## The gap for a paused owner

The goal of 300 ms needs a timeout of about 200 ms. A saturated machine produced stalls of 150 ms even after the fix, so
the default stays at 350 ms, and that goal is not met.

## The rule in 0.7.0

On a starved machine, a silent leader is more likely slow than dead. So the [election timeout](../docs/limits.md#answers-and-failover) grows in two cases.
A node lengthens it after seeing three stalls, of itself or its peers, in two minutes. A node whose cores have been filled by other programs for 4 s also asks its peers to wait longer for it.
A killed leader is then replaced as fast as ever, but a paused one can take about 1.7 s. Gavel reads the cores' use from `/proc`, which does not show a container's CPU quota.
