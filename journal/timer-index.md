# Timers in sale time, and outages that fold in lazily

**Problem.** An outage must give lots their time back, and a node must restart as quickly with 20
million timers as with 2,000. Rewriting every affected timer at a takeover is work in proportion to the
timers, at the moment when bidders are already waiting. Soft close adds a second load: in a storm nearly
every accepted bid moves the lot's end.

## Options

Only the last was built. The others were rejected on paper, so they have no measurements.

| Option | Why not |
|---|---|
| One index by real deadline, rewritten at each outage | The takeover's entry grows with the timers |
| One index by real deadline, each timer filed again when it fires early | After a five-minute outage, every timer due in those minutes fires and is rewritten before any true close is reached. A paused sale's timers need somewhere to wait |
| Exact timers, rewritten once per entry | Simple, but a two-minute soft close at 1,000 entries a second leaves 120,000 deleted keys for the next scan to step over |
| **Two levels of lower bounds** | Chosen |

## The design

Each sale files its lots under *sale time*: the end minus the sum of the sale's shifts. A pause adds to
that sum and so moves every timer with no write. The shard files each sale once, under the real time of
its first timer. Both levels are lower bounds. Extensions and outages only delay things, so they touch
neither, and a timer that fires early is filed again. Each level stores its first key, so a scan starts
past the deleted ones.

An outage is one record in the shard. When a sale is next used it decides whether the outage concerned
it, and if so appends a clock change; a lot applies the sale's clock changes when it is next used, one
version for each. Nothing changes a sale or a lot before it has folded, so folding late gives the same
result as folding at once. Reads fold in memory and never write.

Three things were harder than they looked.

- **Overdue lots move with the rest.** A lot whose time was up before the gap must not be shifted, but
  its timer is in sale time and is. It would close up to a grace late. The sale therefore remembers the
  sale time through which timers must be examined at once.
- **A filed time cannot say whether a lot was due in the gap**, because the lot may have been extended
  since. The fold reads lots, from the first timer until no later timer can be earlier than the best end
  found. That is one lot as a rule. I thought the worst case harmless, since a backlog is about to be read
  for closing anyway. It was [not](#bounding-the-fold).
- **Failovers add up.** Only three short gaps extend a lot, so owners falling one after another would
  sell a lot on which nobody could bid. Gaps less than 100 ms apart now count as one for the 2 s test and
  for the grace. The 100 ms is a judgement, not a measurement: an owner that flaps with more service than
  that between falls still gets only three extensions.

A sale with a backlog is filed again at the back of the queue after each batch, so it cannot make another
sale's closes late.

## Measured

`experiments/rules-speed/run.sh restart` and `closes`: one thread over the real RocksDB store, with no log
or network, on a 32-core machine that other builds held at a load of over 30. These are rough.

| Case | Result |
|---|---|
| 2 million timers in 2,000 sales, a new machine, a five-minute gap: the first answer | 28 ms (one run) |
| The same: 1,000 sales folded and 100 overdue lots closed | 319 ms |
| 20,000 sold lots due together, none in memory, in batches of 256 | 851, 641, 533, 552, 410 ms, in order in one JVM |

The last row misses the goal of 500 ms in four rounds of five. Its profile is flat: each close reads a lot
and a buyer and writes or deletes six keys. `CostTest` pins the counts that do not depend on the machine:
starting and recording an outage is one read and two writes.

## Bounding the fold

Closing reads a backlog 200 lots at a time. The fold read it in one entry and kept every lot, on every replica and at
every restart. `experiments/full-heap` shows it with default heaps, on a machine under other load:

| Case | Before | After |
|---|---|---|
| 300,000 long titles fall due; pause and resume | All three ledgers ran out of memory, and again at the next start | The resume took 0.12 s, and no shard changed owner |
| 400,000 lots fall due; 3 s without a quorum | About 300 changes of owner in 65 s, and the sale could not be read. Each fold took long enough to cause the next gap | 9, for a freeze of two of the three ledgers |

The first case did not crash with plain letters, which Java stores in one byte each: it went like the second. One `€` in
each title did it. The 0.12 s is from a run with plain letters.

| Option for finding the first running lot | Why not |
|---|---|
| Read them all, but keep none | It cures the crash and not the stall: 4.5 s of CPU for 300,000. Old entries get this, since their answers must not change |
| Exact timers, or an index of extended lots | More writes for bids, and a large sale can have any number of extended lots |
| Make the resume wait for the backlog | An outage cannot wait, because bids need the new ends |
| Read 1,000, then assume the worst | Any outage during a backlog would move the sale's other lots, even those due next year |
| **That, but first step over the backlog if none of it can be running** | Chosen |

The sale keeps one number, the latest end of any lot that is ahead of its timer. It is rounded up to a second, so a storm
saves it once a second. If that time has passed, the scan starts after the overdue timers and the answer is exact. If not,
some lot really is in its soft close, or was just held, and assuming that it is due at once is not far wrong. A sale made
before the upgrade lacks the number. On the crashed folder, which the new version started in 70 s at a load of 130, that moved
a lot due in 2099 by a minute.

Folding is lazy, so asking for the shard's present format would let a read before the upgrade and a replica after it
disagree. The shard records how many outages came before the upgrade, and each is folded by the rules of its day.

Three other walks had no bound. The figures are records read, from `FoldingCostTest` and `BacklogCostTest`.

| Walk | Before | Now |
|---|---|---|
| A sale through 3,000 gaps | 3,003 | Under 10. It bisects for the first gap within a grace of its first timer, and restores are chained |
| A lot through 3,000 pauses | 6,003 | Under 10. Each clock change carries the totals of those before it, and how far they reached |
| A batch of 100 closes, behind 5,000 lots that were filed among the overdue after a shift | 10,207 | Under 250. They count toward the batch, and the sale notes how far it got |

Changes that come while a lot is due are still applied one by one, as are those saved before the upgrade. A throwaway
program gave the old classes and these the same 240,000 random entries in format 1. Every answer, view and stored byte was
equal, leaving aside the outage records of runs with a restore.

## How it is checked

`TwinTest` runs random evenings against a twin that rewrites every lot at every outage. It also applies
the same log to a second machine that caches nothing and is rebuilt at random, and compares their bytes.
The tests passed on their first run, which proved little, so seven bugs were planted. Five were caught
within three evenings: overdue timers moving with a shift, closing by the entry's own stamp, counting
overdue lots as the first due, trusting a filed time, and not releasing an outbid leader's limit. Two
survived, and both times the removed code was a guard against something that cannot happen: a sweep whose
cutoff precedes a shift's start, and a cache affecting a lot between its change and its save. Those guards
were deleted.

The default run is 400 evenings. With `-Dgavel.auction.evenings=50` it is 20,000, which passed both before
and after that deletion.
