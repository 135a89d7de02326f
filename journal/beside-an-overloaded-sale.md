# A quiet sale beside an overloaded one

The aim is that a sale in the shard of an overloaded one closes within 1 s, and has a receipt p99 of 250 ms. It is still missed, by about half as much as at first.

## The problem

Three ledger nodes shared one core, and were offered 300,000 bids a second, of which a tenth were decided in time. The quiet sale's receipts were as slow through a gateway of its own (848 ms) as through
a busy one (879 ms), so the wait is at the owner. Sales take turns in a lane, but the owner had one queue of a quarter of a second's work, ahead of what it has logged.

The closes came 3.2 s after their planned ends at the median and 3.5 s at worst. I guessed at one gap and that same queue, which was wrong: no end moved, and no quiet bid was turned away.
A separately run test logged the owner's steps for ten lots, in one run, with the gateways and crowds on three more cores of a shared machine.

| Step | Median, ms | Range |
|---|---|---|
| From the end until the watermark passes it | 2,070 | 1,901 to 3,230 |
| The entry that makes the end final is applied | 235 | 115 to 379 |
| The close joins the back of the owner's queue, and is applied | 460 | 355 to 540 |

The first is the cause. A lane reported one oldest unanswered bid for a whole shard, so the quiet sale's end waited for every bid that the busy sale had read by then. The limits allow such a bid a second
for its turn at the gateway, and then its wait for credit and at the owner.

## What was built

**A refused sale's bids hold the watermark only from its last refusal.** I had thought that this needed a final time for each sale in the log. But an overloaded sale's bids are being turned away, and each refusal
already earns that sale a gap before the watermark can pass it. That gap moves every end of the sale that is not yet final, and puts its hammers off. So the lane reports each open bid as if it had been turned away with the last
one and retried at once, which promise 7 has always allowed. The bid keeps its true date. No message or record is new, and no further gap is logged. An owner of 0.4.0 is told the true time, as before.
`OverloadedNeighbourTest` has the cases, and the planted bug `pass-neighbours-bids` fails it. The Spin model has one sale and one bid, and does not cover this.
A separate review looked for a refusal whose gap moves nothing. No gap moves a paused sale, but a pause counts from the last final time, so its ends stop too. That test now has the case.

**The owner's queue shrinks while it stands.** A close makes up to four trips through it: a gap that is under way, the next gap, the entry that makes the end final, and the close. The quarter second is halved for each period
in which the queue never ran below a batch, and otherwise grows by 25 ms. A fixed 50 ms was simpler, but distant lanes and a storm's bursts need the room.
In `CreditsTest`, four lanes with a round trip of 150 ms then kept the owner only 42% busy, against 100%. Their credit was all in the network, so the owner never saw it used up and never raised it.
A lane that turns its credit over while the queue stays low now gets half as much again, which gives 86%. Round trips of up to 110 ms give 98% or more.

**Less is in flight.** A node logs 40 ms of applying ahead, where it logged 100. With a slow disk that rises to the time of a sync, up to the old 100.

## Measured

`bench/busy-sales neighbour 300000` ran on 11 cores of a 32-core EPYC VM, with other trials on the rest. The first two rows come from one VM and the others from a second, whose first run was short of CPU.
Each row adds to the one before, and each cell lists the runs. Receipts are those through the quiet sale's own gateway, from the overload's fourth second.

| Design | Close p50, s | Latest close, s | Receipt p50, ms | Receipt p99, ms | Busy bids decided in time, thousands |
|---|---|---|---|---|---|
| Before | 3.0, 3.2 | 3.4, 3.6 | 488, 585 | 934, 868 | 311, 431 |
| The watermark passes a refused sale's bids | 2.1 | 2.4 | 531 | 1,025 | 289 |
| The queue shrinks | 1.8, 1.3, 1.5 | 2.0, 1.7, 1.8 | 319, 345, 317 | 704, 709, 482 | 312, 419, 375 |
| **40 ms in flight** | 1.5, 0.7, 1.3 | 1.9, 1.2, 1.6 | 189, 173, 160 | 577, 440, 316 | 312, 385, 413 |
| 15 ms in flight (dropped) | 1.1, 0.5, 0.4 | 1.3, 1.2, 0.7 | 141, 118, 114 | 326, 330, 297 | 320, 370, 473 |

The last row is better here, and still misses. By arithmetic, it would leave an owner whose followers are 70 ms away applying for only a fifth of its time. At 40 ms that is over half. No such cluster was timed.

These single runs on the first VM had the new watermark and fixed limits:

| Offered a second | Queue and in flight, ms | Latest close, s | Receipt p99, ms |
|---|---|---|---|
| 120,000 | 250 and 100 | 2.5, and 3.4 with the old watermark | 841, and 884 |
| | 50 and 100 | 1.4 | 442 |
| | 25 and 25 | 0.7 | 356 |
| | 25 and 10 | 0.3 | 229 |
| 300,000 | 50 and 100 | 1.9 | 733 |
| | 50 and 40 | 0.7 | 284 |
| | 25 and 25 | 1.4 | 320 |
| | 25 and 10 | 0.3 | 235 |

So limits of 25 and 10 ms meet the aim on loopback. They would buy it with the capacity of every cluster whose commits or links are slower.

## What remains

- **Receipts** wait behind what is logged, which three nodes on one core take at least three times as long to apply. Telling such a node from one whose followers are far away needs the commit time of an empty pipeline, which it never sees under load.
- **Closes** are either about 0.5 s late or over 1 s. The likely cause, which was not traced, is that 75,000 bids a second also overload a one-core gateway. Its undecoded input waits for up to a second and may hold a bid in any sale, so a final time for each sale would not help.
- Taking turns in the owner's queue was not built. Stamps follow the order of arrival, so a bid that jumped the queue would make those behind it late.
- Until an overloaded sale's first refusal, its queued bids hold the shard's closes as before.
