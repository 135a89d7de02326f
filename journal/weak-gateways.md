# Gateways that are short of CPU

**Problem.** [On separate machines](separate-machines.md) a dead gateway's pages took 8.5 s to be current, where one machine had predicted 0.1 s. Receipts and closes were slow too.
Those gateways kept about two thirds of a core in a storm, and no benchmark here had been that poor.

**Two rigs** now are. `PIN=starved bench/storm` puts a gateway's two lanes on one core beside a busy loop. [experiments/tunnel](../experiments/tunnel) passes its packets through a process on its own two cores.
"Idle" below is an otherwise idle 32-vCPU EPYC virtual machine. "Shared" is six cores of a very busy Xeon machine, so those figures are hints. None of these changes was timed alone on separate machines.

## The roofline

A starved gateway spends about 3 ms of CPU on each page of a crowd, its sweep's share included. So 543 pages need 2.5 s of two thirds of a core, and **no order of work meets 1.5 s there.**
These are 8 s of a crowd of 8,000 on the shared machine, in which the gateway got 4.1 s of CPU:

| Part | Share |
|---|---|
| The sweep | 17% |
| Accepting, and closing dials that were given up | 10% |
| The two compilers | 10% |
| Handshakes | 8% |
| Answers and updates from the ledger | 7% |
| Tokens | 6% |
| Joins, first states and receipts, the collector | 5%, 4%, 3% |

The rest was flatter still. No one cut is worth a tenth, so the work went into the ways in which overload fed itself.

## A dead gateway's pages went to its neighbours

The first guess was that arrivals got too little of a sweeping lane. In the tunnel rig 543 pages were current in 335 ms at p99, beside a sweep that filled the network, so that was not the main cause.

The real run's counters had a clue. Three of the 23 survivors were too busy to serve their metrics, and all three were among the four that followed the dead one in the list. By chance that happens once in 440.
A page drew only its first two gateways, and then went down the list. A crowd's dials wait for over 600 ms, so many pages settle on their second choice, and all of those shared a third. **Every place is now drawn.**

| Idle: one of 8 starved gateways with 5,000 pages dies | Current again p50, s | p99, s | Dials |
|---|---|---|---|
| Two places drawn | 3.9, 4.1, 2.7 | 10.3, 10.8, 7.7 | 19,478, 22,141, 15,133 |
| **All drawn** | 4.6, 3.4, 2.7 | 9.1, 7.9, 7.3 | 21,007, 17,657, 15,655 |

That is a small gain. This rig has only seven survivors, and fewer pages wait at each door as it fills, so it does not prove the cause. A run with twice the pages did not finish in its time.
The first run of the second row, on a host that was short of CPU, reported three violations. This fault counts each `overloaded` as one, and that run had three. Its traces were not kept. The other five runs had neither, and a harsher run on the shared machine had 102 of each.

## A slow gateway made its own crowd

With a third of a core and 12,500 pages, a gateway collapsed though no page had been cut off. The load tool has every page send a second `join` just before the bids, as real pages do after a close.

1. Those joins shared the bidders' line, where a sender who has been quiet even has a head start.
2. A watch that had no answer for 2 s counted as out of touch, so its page sent a scout. That made 11,000 dials.
3. A page whose scout succeeds joins afresh, and the join's later lots waited for a lap of the sweep. If that took over 2 to 4 s, it scouted again. By reading, this is how a starved crowd could never get in.

Now onlookers' joins have their own line, which still holds closes back, since TLS hides what a read holds. A page gives an unanswered watch 8 s, because a gateway that is really out of touch says so. All of a join's first states go ahead of the sweep.

| Shared, one run each, with 543 newcomers | Receipt p50, p99 | Errors | Connected pages' dials | Close lateness p99 | Newcomers' p99 |
|---|---|---|---|---|---|
| Before | 22 s, 26 s | 1,698 | 11,056 | 2.9 s | 17 s |
| All three, but with joins in the arrivals' line | 115 ms, 5.9 s | 294 | 309 | 27 ms | 18 s |
| **All three** | 125 ms, 3.5 s | 0 | 262 | 25 ms | 8.2 s |

Sharing the arrivals' line was the first try. A new connection passes through it three times, so bids on new connections timed out.

On the idle machine, with half a core, the three builds ran side by side, three times. The collapse came only in the first round.

| Each adds to the one before | Receipt p50, ms | Receipt p99, ms | Errors | Connected pages' dials | Newcomers' p99, s |
|---|---|---|---|---|---|
| First states go ahead | 5,292, 47, 33 | 10,109, 119, 131 | 911, 0, 0 | 3,710, 250, 248 | 10.4, 4.6, 3.3 |
| No scouts for a slow answer | 1,742, 51, 41 | 5,489, 581, 681 | 321, 0, 2 | 296, 246, 243 | 7.6, 4.4, 3.8 |
| **Onlookers have their own line** | 64, 40, 30 | 188, 129, 87 | 0, 0, 0 | 246, 250, 248 | 4.9, 3.6, 2.8 |

Nobody scouted in the later rounds, so there the first two rows differ only by chance.

Sending first states ahead gained nothing measurable alone: on the idle machine the newcomers' p99 was 3.8 and 5.2 s against 4.0 and 3.6. It stays because it removes step 3 and a second queue.

## One lane beside a tunnel

The real machines' one run with one lane had the best receipts and closes of ten, and as many writes. The tunnel rig agrees. These have 12,500 pages, and a tunnel that takes 13 µs a packet. The second build also has the last two changes above.

| Idle, side by side | Bid-to-screen p99, ms | Receipt p50, ms | Receipt p99, ms | Thousands of writes |
|---|---|---|---|---|
| Two lanes | 508, 527, 487 | 31, 32, 28 | 94, 137, 105 | 116, 124, 121 |
| **One** | 517, 424, 422 | 26, 25, 24 | 45, 45, 52 | 111, 119, 119 |

Each of these rows is a pair of runs of one build, on the shared machine:

| Two lanes, one lane | Bid-to-screen p99, ms | Receipt p50, ms | Receipt p99, ms | Thousands of writes |
|---|---|---|---|---|
| A tunnel of top priority that takes 13 µs a packet | 427, 394 | 31, 25 | 56, 46 | 117, 131 |
| 6 µs, and half of both cores stolen | 583, 476 | 25, 23 | 126, 52 | 125, 122 |
| That, at ordinary priority | 582, 539 | 36, 29 | 98, 84 | 100, 106 |

So **a two-core gateway whose address is on a TUN or TAP device now has one lane.** The price is that it has one core for handshakes between storms, which was not measured.
Parking a lane while the machine is throttled would cover more cases, but a connection cannot change lanes.

The rig did not reproduce the real machines' late closes: its worst was 14 ms. Nor is the lane the whole story there. In the runs with the slowest receipts, the hosts often also took half a core from each ledger.

## The compiler

The optimising compiler takes a tenth to a fifth of a gateway's CPU in its first storm. The sweep's own code was no longer thrown away. Two things failed:

| Tried | Result |
|---|---|
| `gavel prepare` with 4,000 arrivals in place of 576, and audiences large enough to be swept | The compiler's share of the storm did not fall. On the idle machine, two runs of three ran out of time, against one of its parent's, and the third was twice as slow |
| The compiler's thread in Linux's idle class, so that a waking lane prefers its core to the tunnel's | Receipt p99 313, 484, 955 ms against 65, 232, 592, alternating on a shared machine that grew busier |

JDK 25 has no supported way to have recorded methods optimised before they are called, short of [interpreting them until then](warm-up.md).

## Capacity

`gavel_gateway_capacity` timed only the slices of a sweep, and before a storm only beats, which fit in the network's queue. It said 22,600 where a storm reached about 5,500 watchers in 200 ms.
It now goes by the clock while a lane has a crowd waiting, and is 0 until then. In the tunnel rig it said 6,670, at about 35,000 writes a second. Steering keeps the old figure, since it needs one before any storm and mostly compares gateways.

## A separate test

Both parts ran on real processes, on four cores of a very busy machine.

In each of 12 rounds, 6,000 signed-in streams on one lane sent one to three joins of 50 lots, just before an end. Two more streams sent their first bids 0.2 s before it. All 24 bids won their lots.
Those of about 85 bytes had receipts in 0.01 to 0.13 s. Those of about 336 bytes, with the longest key allowed, waited with the onlookers for 0.4 to 3.3 s. In four rounds the end moved, by 3.4 to 5.1 s.

A gateway that is out of touch does say so. With every ledger frozen, or just the followers, each of 16 new watches was told `stale` within 2.3 s, even in a sale that the gateway had never looked up.

## Still open

- Eight of 24 gateways cannot die under 300,000 pages where a process may open 20,000 files. The other 16 have 304,000 places.
- A join states all its lots, so the one after a close costs as much to parse as the first. Each arrival also has its 49 topics confirmed one by one.
- A bid on a new connection can still wait seconds behind a crowd's dials.
- [Strangers can still take one sale's room for watches](admitting-a-crowd.md#still-open).
