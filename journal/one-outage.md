# One outage, which lasts until bidders can bid again

**Problem.** At full size every server restarted in mid-storm. The hot lot closed 18 s later, and 7,612 of its 13,319 bids got `closed`, though all were made in time. Twelve were at or above the last ask.
Their bidders were queueing for TLS handshakes behind 300,000 returning pages. Separately run tests repeated that with 27,000 pages, and found two smaller faults of the same kind.

**Cause.** Three places logged a gap: the state machine at a change or stall of an owner, the owner when a way in returned, and the owner when a lease expired. Each gap had its own grace, and none knew of the doors.
So an outage was over when a port opened, and a quicker restart gave a shorter grace to a crowd that was just as large.

## The mechanism

Those three, and now the doors, only report time that was lost. The shard's state decides what that time is worth.

- **The shard keeps one `Outage`.** From format 7, a gap for every sale joins the last outage unless bidders have had 2 s since, and [its trouble began later](bugs/crowd-in-waves-moved-ends-too-far.md). `Shard.joinOutage` gives the gap the whole length.
- **A sale remembers how far the outage has moved it.** So a piece also gives back what earlier pieces passed over. `GapsTest` splits 300 outages at random, and none gives less time than the same outage in one piece, or over 2 s more.
- **A lane says when its door is jammed,** and `Doors` logs pieces meanwhile. That needs no format, so it also works in a cluster that is half upgraded.

## Options for the doors

Only the last was built. The others were weighed by reading.

| Option | Verdict |
|---|---|
| Closes wait for the queue, as they do without TLS | A stranger could delay every close for ever. And a bid that got in after the end would still be late |
| A jammed lane is no way in | No end would move until the jam was over, so bids that did get in would wait and get 503s |
| A fixed grace of minutes after any outage | A failover of 2 s would cost minutes, and a larger crowd would still outlast it |
| Count jams only after a fault | A flood with no fault would shut bidders out, and nothing would move |
| Log pieces while doors are jammed, within two bounds | Chosen |

After a fault any door counts, for two minutes, and the grace grows. With no fault, half of the ways in must be jammed, the gaps are short and [need a bid that was kept out](waiting-for-a-door.md), and there are 30 s of them in ten minutes [for each sale](bugs/early-crowd-used-up-the-doors-time.md).
A crowd that arrives before a sale jams doors too, and a growing grace would then move lots that are a minute away.

The allowance returns all at once. If it trickled back, a flood could buy a gap of 2 s with each 100 ms of it, and hold a lot for ever.

Each piece sends every page of a moved sale a `clocks` message, just when the servers are busiest. So pieces are a quarter of the outage's length apart, between 1 and 5 s. The last piece's grace covers the wait.

## Results

Each is one run, on a machine that other work kept busy. The restart and the ledgers' outage have 27,000 pages, TLS and a throttled gateway, and the bundled client with [its new retries](bugs/retries-missed-the-grace.md).

| | Before | After |
|---|---|---|
| Every server restarts: timely bids shut out, of 12 | 5 to 11 | 0 |
| Their lots' end, after the fault | 8 s | 113 s |
| The same with 18,000 pages: `gavel load`'s bids refused as `closed` | 679, and it now fails the run | 0 |
| The ledgers are away for 10 s: shut out, of 20 | 9 and 13 | 0 |
| Their lots' end | 17 s | 103 s |
| Both gateways freeze for 3 to 8 s beside a broadcaster: outages not given back whole | 10 of 12 | 0 of 4 |
| A stranger floods the only gateway with handshakes, with no fault, and does not stop | Not run | The lot's end moves by 27 s, and it closes |

In the simulator every ledger is away for 5 s from 1 s before an end, and the doors are then jammed (`JammedDoorsTest`). The end follows the outage's whole length, so lots close sooner as soon as the crowd returns sooner:

| From the fault until the last long wait at a door | The end moves by |
|---|---|
| 8 s | 21.8 s |
| 12 s | 35.3 s |
| 20 s | 44.5 s |
| 40 s | 85.2 s |

That is the outage, and its grace. Both include the 2 s for which a door still counts as jammed, and up to 5 s until the last piece. A jam with no fault that is over 5 s before the end moves nothing.

## Wrong guesses

- **That joining gaps would mend the outage of every gateway.** One outage in four was still 0.9 s short. Frozen lanes expire some milliseconds apart. The first one's gap made ends final while another still counted as a way in, so the outage seemed to begin there. It now begins when the last way in was last heard.
- **That every gap of an outage should renew its whole grace.** A dead gateway's lease expires 1.5 s after a restore. That gave the restore's 40 s to a lot that had been made since, and a simulator test of retention noticed. A gap with no length of its own now keeps the outage open, and stays short.

## Cost

- After a fault under a crowd, lots close about twice the jam's length later. That is at most about four minutes after the owners' return, and hammers wait for up to two and a half.
- A stranger who jams half of the gateways can hold a sale's lots and hammers for 30 s in each ten minutes, or about a minute in bursts. Each owner keeps its own account of that, so a change of owner renews it.
- A lane reads its clock once for each new connection, and in each turn while any waits. A bid's path is unchanged.

## What remains

- A jam that outlasts its bound shuts bidders out as before. So does its first 0.5 s.
- A connection that the kernel drops, or that a full server refuses at once, is not seen.
- A broadcaster's death counts as a fault only in the shards where it held a lease.
- Gaps for one sale still have their runs in the owner's memory, so a new owner starts their grace afresh.
