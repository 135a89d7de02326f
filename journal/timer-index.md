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
  found. That is one lot as a rule, and at worst the sale's overdue backlog and extended lots. The backlog
  is about to be read for closing anyway.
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
