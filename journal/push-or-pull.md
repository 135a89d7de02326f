# Updates: owners push, or gateways pull

## The problem

The hot lot changes hundreds or thousands of times a second, and a gateway lane needs tens of milliseconds for one
[lap of its watchers](fan-out.md). Most states that an owner sends are replaced before most watchers are reached. Asking for
a state only when the sweep needs one might save that work, at the price of a round trip.

## Push, as in the product

An owner notes which lanes lack a lot's newest state, and serves them in turn within a budget of one write each 60 µs. States
that pass between a lane's turns are merged, and an update rides free on any reply to that lane. The owner's cost is
bounded however many gateways there are.

## Pull, as built

`experiments/pull-updates` sends one update for each `Pull` message, with no budget. Plain polling was ruled out on paper,
and each reason shaped the design:

| Trap | What the patch does |
|---|---|
| Idle lots would be polled for ever, or shown late | A pull waits at the owner until the lot changes |
| Asking once a lap shows the last watchers a state that is a lap old, so a bid can take two laps | A lane asks when any watcher is up to date, at most every 2 ms |
| An outbid notice would wait for the sweep | While a lane holds the leader, or a bidder who has just been answered, it asks again at once |
| A pull is lost with its owner | The watch request that follows a failover counts as one |

It passed the load checker with no fault and with `kill-owner`.

## Runs

On an otherwise idle VM with 32 EPYC hyperthreads that held every node and the load tool. The sides alternated, push first, with
fresh clusters and seeds. No run had a violation or an unanswered bid. Times are in milliseconds.

20,000 watchers on 8 lanes, at commit 4956760 (`experiments/pull-updates/run`):

| | Push | Pull |
|---|---|---|
| Bid-to-screen p50 | 68, 61, 69 | 57, 70, 77 |
| Bid-to-screen p99 | 222, 157, 150 | 135, 153, 166 |
| Receipt p99 | 18.4, 11.1, 10.9 | 11.3, 10.9, 14.9 |
| Outbid notice p99 | 14.1, 9.8, 10.5 | 9.2, 9.6, 14.6 |
| Close lateness | 10.5, 10.8, 11.3 | 14.3, 11.5, 9.0 |

In the first push run a load worker stalled for 105 ms, against 22-31 ms in the others.

100,000 watchers on 32 lanes, with the same change on commit b2dc1cc
(`GATEWAYS=8 bench/storm hot-lot --watchers 100000`). This size was a mistake: the lanes alone can fill the machine, so the
ledgers and the load tool waited for a core, and the host was busy too.

| | Push | Pull |
|---|---|---|
| Bid-to-screen p50 | 207, 177, 150, 139 | 173, 171, 149, 130 |
| Bid-to-screen p99 | 450, 633, 602, 460 | 764, 637, 520, 444 |
| Receipt p99 | 319, 290, 179, 94 | 233, 160, 140, 87 |
| Outbid notice p99 | 286, 216, 155, 82 | 217, 150, 115, 92 |
| CPU for the whole run, s | 332, 331, 319, 295 | 320, 326, 300, 306 |
| The VM's wait for its host, s | 7, 99, 45, 1 | 21, 59, 1, 8 |

Pull's receipts were quicker in all four pairs. But it always ran second, both sides improved steadily from run to run, and the
last pair is level.

## Decision

Push stays, on a tie. Bid-to-screen is a lap of socket writes, and how the state reached the lane does not show in it. Pull
adds a message and about 100 lines, and has a way to fail that push lacks: one forgotten pull freezes a lot on a lane
with no stale notice. It also gives up the bound on the owner's writes.

The wrong guess was that pull would be far quieter. A sweep that rolls always has someone up to date, and in a storm most lanes
hold a bidder who has just been answered, so by design a pull that keeps screens and notices fresh asks almost all the time.
The messages were not counted.

Not measured: gaps other than 2 ms (`GAVEL_JAVA_OPTS=-Dgavel.pull.micros=N`), hundreds of lanes, and a real network, where
pull's round trip costs more than on loopback.
