# Steering pages to broadcasters

**Problem.** The slowest [broadcaster](broadcaster.md) sets a sale's p99, and equal machines differ up to threefold. Each holds [a lease by sale](bidding-at-a-broadcaster.md), so a sale should be on few.
A million pages may come to one lot at 50,000 a second, while what the directory knows is up to 10 s old at 1,000 nodes. Weighted lists had [jammed at that size](ten-evenings.md).

**Decision.** The directory makes one pool of the broadcasters that are well. A gateway chooses for each page, by consistent hashing with bounded loads, and counts its own choices until the pool reflects them.
Shares differ only on clear evidence of speed. A broadcaster with too many pages asks some to move.

## Who chooses

| Option | Verdict |
|---|---|
| A weighted list of all, as for gateways | Every sale is on every broadcaster, and each page gets a list of hundreds. It was the first version |
| A short list for each sale, sized by its audience | Not built. The audience is as old as the list, so 500,000 pages would come to the first entry. The directory's work would also grow with sales |
| The first in the sale's order that has room, by the pool's figures | Herds. In `PoolTest` one broadcaster got 96,000 to 197,000 pages, at over 40,000 a second. That run also had the first rule for speeds, and no probation |
| **The same, with each lane's own choices counted, times the number of lanes** | No lane can use more than its share of any room. One that is asked more than others only spreads a sale wider |

`PoolTest` runs the real directory with its caches, `Seating` and `Fitness`. It models the pages, the drills and the moves, and one of its pages stands for 16 that choose alike.
There are 40 ledger nodes and 80 gateways. Speeds differ threefold, and 2% of broadcasters flap, stutter or crash, quickly or every 15 s. 1.5 million pages come to 400 sales, and then a million to one lot, all at 50,000 a second.

| Broadcasters | Most pages on one | Most arrivals in a second | Slowest lap, ms | With ideal shares | Pages moved | A sale of 3,750 is on | Sent to the sick |
|---|---|---|---|---|---|---|---|
| 880 | 3,776 | 848 | 108 | 53 | 0 | 13 | 0 |
| 260 | 12,208 | 736 | 264 | 180 | 48,944 | 24 | 0 |
| 260, with the million asking 8 gateways | 12,128 | 704 | 263 | 180 | 43,184 | 24 | 0 |

**Those sales are on far more broadcasters than would carry them.** When a whole pool fills in 30 s, the limits on rate and fullness keep turning a sale away from its first choice. In a gentler test 12,000 pages are on four to six of 22, and 40 small sales beside a crowd of 270,000 are on about one each.
Small sales are not kept on gateways: gateways would then have to report every sale's audience, and two of them cannot hold an evening of middling sales.

The test found two faults in the first design, which moved 2.6 million pages of 2.5 million.

- A fast machine's share was more than its places, so all the others seemed overfull for ever. Capacities are now cut to places first. With that, and a wider tolerance, 1.4 million moved.
- Every lane rounded its share up, so hundreds of lanes overfilled the same broadcaster together, which then passed pages on. Each lane now rounds at random, and 14,800 moved.

## Measuring a machine

[A later measure and rule](sharing-by-speed.md) replaced those of this section.

| Measure | Verdict |
|---|---|
| A loop on the processor | On four real machines it ran from 34 to 89 million turns a second, with no visible relation to their storms. It sees no network |
| Ordinary beats | They fit in the network's queue, and [made full gateways look fast](ten-evenings.md#steering-failed-when-the-cluster-was-full) |
| Writes to itself over loopback | Not built. They would miss the tunnel, which is the largest cost |
| **A drill: laps of beats to its own pages, for 250 ms, through the real sweep and pacer** | It meets the tunnel and the quota. Storms add samples of the same kind |

### The first version made real machines slower

It drilled while pages arrived, and shared by the median of five samples. These are single first storms of 300,000 pages on 22 two-core broadcasters, in [a separately run test](broadcasters-on-separate-machines.md).

| | Pages on one | Bid-to-screen p50, p99, ms |
|---|---|---|
| By the median | 5,400 to 16,500, after 160,000 moves | 247, 823 |
| **By the range, with no drill while pages come or go** | 11,300 to 14,400 | 193, 624 |

The second build also had a quicker sweep, so the gain in time is not steering's alone.

Drills said 4,700 to 15,300 where storms differed twofold, with a correlation of about 0.5. Moves cause handshakes, handshakes slow a drill, and a slow drill causes moves. The p99 was set by a machine that had measured fast, was given 16,255 pages, and then was the slowest.
I had modelled the noise as a tenth, though the counters of an earlier trial showed more. With threefold noise, sharing by the median moves 555,000 pages of 300,000 in the model, and sharing by the range moves none.

The risk is not symmetric. Too few pages on one machine cost the others a little each, and too many cost the whole p99. So a share falls only if the best of seven samples is slow, and rises only as far as the worst is over 1.4 times the median.
**No measure foresees a host that starts to steal in the storm itself,** and such machines now set the p99.

### With uneven quotas

`BROADCASTERS=3 GATEWAYS=1 PIN=gateways QUOTAS='0.3 0.6 0.9' bench/storm hot-lot --watchers 24000 --bids 1000`, with `--not-before` 80 s ahead. Both sides ran at once, three times, on an otherwise idle 32-core machine, with TLS and no tunnel. The control's broadcasters had no `--advertise`. No run had an error or a violation.

| | Pages on the slowest | Bid-to-screen p99, ms | Receipt p99, ms |
|---|---|---|---|
| Drawn evenly | 4,603; 5,111; 4,717 | 713, 690, 606 | 166, 186, 129 |
| **Steered** | 4,568; 4,650; 3,762 | 642, 579, 467 | 100, 94, 58 |

That is a gain of 10 to 23%, where I expected half. The control is far from even, probably because pages whose dial is slow go on to the next address. The drills ranked the machines rightly each time, but caution leaves the fastest with little more than the middle one.

## Sickness

A broadcaster is in the pool while it is [fit](bidding-at-a-broadcaster.md#what-the-leases-cost). That alone misses one that crashes or freezes every 15 s, so after two short runs it must outlast twice the last.
Cold broadcasters were seen to turn unfit as their first pages came. If most are unfit but lately were well, all therefore stay in the pool, or the few that were left would get the whole crowd.

## Moves

`reconnect` would send a page down the line-up that it got when it loaded, which for an early page is short and old. So `move` names the destination, and the page keeps its stream until the new one is open.
A page's security policy must then allow the whole pool. Above 32 addresses it names their domains. Allowing all of `wss:` was simpler, but weaker.

## An owner under many broadcasters

`BROADCASTERS=true experiments/many-links/run` gave each lane a real router, a watch and a lease by sale. Three ledgers and all the lanes shared three cores of a busy machine, so **only the processor times mean anything.** Each is one run.

| Lanes | The owner's thread at 6,667 bids a second | When idle |
|---|---|---|
| 80 | 63% | 8% |
| 160 | 63% | |
| 240 | 68%, and 56% in another run | 11% |

All bids were answered. A lane heard of a bid within 52, 74 and 183 ms at p99, and within 978 ms when the 240 began cold, which is no measure of an owner with its own cores.

The work is nearly flat, because an owner [makes one update write every 60 µs](push-or-pull.md) however many listen. What grows is the round: 14 ms at 240 lanes, and 53 ms at 880, by arithmetic.
**No relays were built.** At 240 they could save a part of 14 ms and would add a hop, and [the earlier ones](relay.md) were slower at this rate even with 480 lanes. Each broadcaster's lease needs its own link to the owner anyway. Beyond about 500 lanes on one lot the question is open.

## What else grows with the cluster

These are counted from the code, and not timed.

| What | At 880 broadcasters and 80 gateways | Done |
|---|---|---|
| The policy of each page that is served | A pattern match for every broadcaster | It is made once for each pool |
| Choosing for a page | Three passes over the pool | Left |
| Offers to the directory's owner | 200 a second at any size, so each is up to 5 s old | As before |
| The pool | About 40 kB every 5 s, down the tree of ledger nodes, and only to lanes that are asked | The owner's work does not depend on sales or pages |
| A page's list | Six addresses | |
| `gavel status` | One line, and at most 20 broadcasters that are left out | |
| A hot sale's ledger nodes | A link and its heartbeats for each lane that carries the sale | Left |

## A sale's first pages

**Problem.** In [a trial with three evenings](ten-evenings.md#before-the-full-size), one lot's 2,000 bidders came before its crowd, and so sat on two broadcasters. One of them got 9,342 bids in 3 s beside 17,000 pages, and answered in 497 ms on average.
Its pages took it for frozen, and their copies swamped the cell's gateways. I had judged [earlier](sharing-by-speed.md#the-options) that this never sets the tail, from storms whose bidders and watchers came together.

**Decision.** Until a sale has had 4,000 arrivals, it deals hands of 250 in turn to the first eight of its order that have room.

| | Before | After |
|---|---|---|
| Most of one lot's bids on one broadcaster, of about 13,400 on streams | 9,342 | 2,488 |
| Their mean time to a receipt there, ms | 497 | 66 |
| Broadcasters that carry a sale of under 250 | 1 | 1 |
| One of 12,000, in a light pool | 4 to 6 | 8 |
| Bid-to-screen p99 [on one machine](measuring-0.7.0.md#changes-that-had-not-been-timed-against-their-parents), ms | 230, 211, 235 | 212, 210, 197 |
| One of 3,750, while 260 fill in 30 s | 22 | 50 |

The first two rows are single storms on different machines, and the rest are `PoolTest`. **The price is paid by middling sales,** whose closes wait for more broadcasters, and which more deaths give a gap.
Seating by who has bid before would spare them, but the list is asked for without a token.
