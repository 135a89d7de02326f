# Evidence for an end: no count or timeout closes a lot

The roll and standing down were later replaced by [leases](leases.md).

[Closing on time](closing-on-time.md) made an owner wait for its gateways, and then bounded the wait in six ways: three
short gaps, ten pieces, 10 s behind, five minutes unheard, no link yet, and an empty roll. Each bound was there so that
something could not hold a lot open. Separately run tests showed each of them selling a lot to the wrong bidder.

## The invariant

An end at T becomes final in only two ways. Either every lane on the roll has said that all bids it read before T, less
80 ms, were answered and none turned away, and one of those lanes was taking clients. Or a committed gap has moved the end.
A lane leaves the roll by notice, or by staying silent through a gap. `Hearing` states this, and its thresholds now choose
only between waiting and a gap.

## What replaced the bounds

| The fear | Before | Now |
|---|---|---|
| A lane lags | A gap every 1.5 s, three at most; ignored at 10 s | The close waits for it, and no end moves |
| A lane keeps refusing | Ignored after ten gaps | It stands down, and so has nothing to refuse |
| A lane cannot reach the owner | Ignored after one gap | Its link goes through another node |
| No gateway needs this node | Closes after five minutes | Every lane links to every node |
| Owners flap | Three gaps | Lots stay open |

A bid whose date is in doubt is the one case that neither waiting nor refusing settles. The owner logs a short gap, so that
the bid counts and its rivals can answer.

## What cannot be fixed

- **A gateway that reaches no ledger node.** The owner sees exactly what it would see of a dead one, and a rule that waits
  for the dead never closes a lot. Its bidders get one gap in which to move.
- **A gateway on the minority side of a split,** [for the same reason](bugs/minority-side-gateway.md).
- **Time before the socket.** A bid that the bidder's network delayed and one that was sent late are the same bytes at the same time.
- **A token that cannot be checked.** Time given back for it would be given to any forger.
- **Most of a shard's clocks wrong the same way.** The shard has no other source of time.

## What it costs

A healthy close still waits for nothing: `InTimeTest` holds it within 10 ms of simulated time, with no end moved. Under faults,
a close is as late as the slowest lane that still speaks, where it used to be about 10 s at most.

`gavel load` with 10,000 bids and 500 watchers was alternated twice with 0.3.0, on 32 cores that other work kept at a load of
70 to 105. That noise is larger than any difference, and the new build has other changes too.

| | 0.3.0 | Now |
|---|---|---|
| `hard-close --closing 200`: close lateness p50 | 58, 160 ms | 93, 71 ms |
| `evening --seconds 15`: close lateness p50 | 16, 12 ms | 28, 13 ms |
| Its p99 | 127, 28 ms | 147, 45 ms |
| Its lots extended by a gap | 0, 0 | 0, 0 |

## How each gap is measured

[The rules](../docs/rules.md#gaps) say what a gap does to a sale. This is how version 0.5.0 finds its length. The gaps in the first table concern every running sale in the shard, since any may have lost a bid.

| Gap | Its length |
|---|---|
| A change of owner | From the last time that the old owner had made final to the new one's first entry. So it includes any wait for a slow gateway just before |
| A frozen owner | Any 2 s between two entries, because an owner with open timed lots logs one every second |
| No gateway reaches the owner for 1.5 s, or all that do are starting or stopping | Until one that takes clients does |
| The clocks [dispute the shard's time](../docs/timing.md#time) | Until they agree |
| A gateway's [lease](../docs/timing.md#leases) expires, as after 1.5 s of silence | It counts as under 2 s |

These concern only the bid's own sale:

| Gap | Its length |
|---|---|
| Bids get a 503 from a gateway that holds the lease | From the first until the last. It is recorded each second while it lasts, so the ends move ahead of it. Once the lease is revoked, each further 503 counts as under 2 s |
| A bid is accepted in a lot's last 2 s, and took 0.5 s to commit or 1.5 s in all. Each price counts once | It counts as under 2 s |
| A bid may have come before its lot's end or after it, because its gateway stalled or has a slow link | It counts as under 2 s |

Any other delay moves no end: the close waits for it instead. A gateway that is stopped in good order is no gap while another runs.

Gaps that are less than 100 ms apart add up, and the one that takes their sum to 2 s counts as long. If a gateway is silent when staff pause, the time lost counts from the start of its silence.
Behind over 1,000 overdue or extended lots, a sale [may get more time back](timer-index.md#bounding-the-fold) than it lost, but never less.

A bid that was read before the end and delayed past it is stamped 1 ms before the end. One that was read after the end is refused only once no such bid can still extend the lot.
