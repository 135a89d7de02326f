# Accepted bids a second on one lot

**Problem.** The target is 70,000 accepted bids a second on one lot with a receipt p99 of 50 ms, and the goal 250,000. The
released build accepted 44,000 to 48,000, with a p99 of 90 to 229 ms.

Whole clusters ran on an otherwise idle 32-vCPU AMD EPYC VM, with syncs, tokens and the checker on, for 2 s of
`gavel load all-accepted --watchers 0 --retries 0`. **Each figure is one run**, and no run that reported had a violation.
Costs of a bid are from [experiments/bid-lane](../experiments/bid-lane) on a machine that builds kept busy. They are rough:
one build moved between 10 and 20 µs.

## What can win at all

A bid is accepted only if it tops the price, and the price follows the second highest bid. So of any three bids that
arrive highest first, the last is refused, whatever their amounts. No workload can win in any order. The one exception is a
leader who keeps raising a maximum beside the others' climb. That would double the count with receipts that move no
price, and was not built.

So the figure measures order as well as cost. Whatever delays one turn of bids by more than the next loses them.

## 1. A lane's time is spread thin

Under the quick compiler a bid cost a lane about 17 µs and 5.8 KB of garbage.

| Part | Share | Done |
|---|---|---|
| Writing the receipt's JSON | 19%: 6% for two times, 4% for a new generator | Each thread keeps its generator, and recent times are remembered |
| Protobuf, both ways | 19% | |
| Reading the bid's JSON | 13% | |
| Checking its fields | 5% | |
| Netty's WebSocket decoder | 5% | |
| Hashing the lot's topic | 3% | Bids in a row on one lot share a topic |
| The histogram | 3% | Finding its two usual labels ahead saved about 1%, and exported series before any bid. Undone |
| The router's maps | 3% | It already has no timer for each call |

The medians went from 17.7 and 16.6 µs to 13.7 and 14.0, alternated, and the garbage to 4.5 KB.

**The wrong guess** was that JSON is a third of the cost and a reader without a tree would remove most of it. Of the 15%
that reading then took, 9% was Jackson's tokens and starting its parser. The other 6% is not worth
[a second definition of a valid message](bid-json.md), so that reader was not built.

## 2. The compiler

| A bid, in µs of the lane's CPU / the process's | First 20,000 bids | After 200,000 |
|---|---|---|
| Quick compiler | 15-25 / 22-38 | 15-17 / 16-18 |
| Both compilers | 26-37 / 89-135 | 3-7 / 4-16 |
| Both, the optimising one only for the bid's packages | 25 / 86-92 | 5-8 / 6-11 |
| Both, after 6 s more of rehearsal, with no bets on untaken branches | 8 / 12 | 6-7 / 7-8 |

The optimising compiler is worth more than every change to the code, and takes about 4.5 s of CPU to finish. Confining it to
the bid's packages was meant to make it affordable everywhere. It still added over a second of CPU to the first 20,000
bids, which a one-core gateway would take from its sweep.

**Chosen.** As [for ledgers](busy-owner.md), a gateway with six cores or more runs it, with a longer rehearsal and a larger
young generation. That rehearsal starts once the gateway is listening, because restart time may not be traded for speed.
Smaller gateways keep their flags. In a first storm with 10,000 watchers, on six cores shared with one ledger and the load
tool (rough), bid-to-screen p99 was 144 and 147 ms with the large flags and 179 and 156 without; receipt p99 was 15 and 19 ms
against 28 and 34. The price is memory: such a gateway holds about 320 MB when idle, against 130.

| Four gateways, 120,000 offered in turns of 8 ms | Accepted a second | Receipt p99, ms |
|---|---|---|
| Quick compiler everywhere | 60,939 | 376 |
| Optimising on the ledgers, warm | 58,710 | 53 |
| Optimising on both, warm | 117,164 | 28 |

The ledger decided the latency, and the gateway how many bids kept their order.

## 3. Order

With the quick compiler and 70,000 offered, turns of 50, 10 and 4 ms had 79%, 84% and 86% accepted. By our reading, a
long turn's first receipts come back while the lane is still reading it, and hold up the rest. A turn that fits one read has
no such limit, since lanes can then decode side by side. The load tool was changed to allow that: it sends what is due
between two answers, not between two reads, and deals turns round the gateways.

**The wrong guess** was that this would lose almost nothing. Turns of 0.5 to 2 ms lost 21 to 29% of 80,000 a second, with
4, 8 or 16 gateways. The owner had meanwhile gained link threads, each with its own queue to the node's thread. A busy
owner took all of one queue before the next, so a bid could lose to one that had arrived milliseconds later. They now
share one queue.

| Four gateways, every node told that it has 8 cores | Before that change | After |
|---|---|---|
| 150,000 offered in turns of 2 ms, a cluster's first run | 106,549 at a p99 of 87 ms | 124,915 at 70 ms |
| 200,000, its second | 148,588 at 55 ms | **154,995 at 38 ms** |

The host was short of CPU during the runs before the change, and other work landed between the two builds. So the queue is
kept because it is fairer, and is not shown to be faster. A fifth of the bids are still overtaken, for reasons not traced.

## Where it stopped

| Four gateways | Offered, and the turn | Accepted a second | Receipt p99, ms |
|---|---|---|---|
| 8 cores a node, on a host short of CPU | 130,000, 4 ms | 115,410 | 66 |
| | 170,000, 4 ms | 149,036 | 60 |
| | 260,000, 1 ms | 72,981, with `overloaded` | 1,451 |
| 4 cores a node, so the quick compiler | 85,000, 4 ms | 56,708 | 87 |
| | 100,000, 2 ms | 56,759 | 268 |
| | 100,000, 4 ms | 69,971 | 106 |
| | 125,000, 2 ms | 62,717 | 494 |

On large nodes all five runs of this build had the target's rate, and one also had its p99. It was not met on small nodes,
where the owner is full near 100,000 answers a second. The goal needs a faster owner as well as better order.

Two first runs on an earlier build printed no figures. Their error output had been discarded, and it did not recur.

## On a faster machine

Offered 280,000 a second with `GAVEL_CORES=8`, one lot accepted 242,000 to 253,000. Receipt p99 was 88, 26, 63, 29, 59 and 113 ms, so the goal
of 250,000 within 50 ms was met in two runs of six, both a cluster's second.
