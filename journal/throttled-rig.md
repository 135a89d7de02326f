# A rig for throttled machines

**Problem.** On loopback a two-core gateway shows a price to 12,500 pages in 150 ms at p99, and on small separate machines it took 875 to 1,155. In [the first tunnel](../experiments/tunnel)
the bare loop itself took about 600 ms, because the clients' TCP ran on the gateway's cores, and that hid the gap.

**Chosen.** [`bench/throttled`](../bench/throttled.d/README.md) gives the tunnel's far end a core of its own, and freezes gateway and tunnel together past a quota.
Its prototype's floor had a p99 of 219, 201 and 224 ms at a quota of 1, like the real machines'. This version has so far run only on three busy cores, which shows that it works and gives no figure.

The prototype played its pages with a C program that checked no promise. That was left out, so a figure always comes from `gavel load`.

**The fleet's floor** wrote to one machine, while a gateway's pages are on many. On three small machines a bare loop made 77 to 106 thousand writes a second to one machine, and 55 to 64 to twelve,
or 83 to 99 in order of address. So each loop now writes to all its evening's watchers' machines, in either order. That has been rehearsed in network namespaces, with two writers and three readers.

## What the load tool costs

With 25,000 pages on two gateways, its workers kept 2.8 to 3.3 cores busy in [six runs](cost-of-making-room.md), and none stalled for over 25 ms. Those runs did not count writes, so `states_per_s` now does.
One profile of a watchers' worker, on a busy machine, was flat: 48% Java, 32% the kernel and 15% BoringSSL, with no symbol over 2.3%.

## What pages read in a storm

**The wrong guess** was that a page makes two reads after each bid. By the code, a refusal causes none, and about one bid in twenty is accepted. Those six runs had 3,710 to 3,910 reads for 1,667 bids.
By arithmetic, most are not the bidders': 25,000 pages that read their registration once a minute make 420 a second, and the flaky pages' 500 redials make two each.

## Three savings, timed

Each build adds one patch to the one above it. The four ran side by side on an otherwise idle 32-core machine, with eight cores each, and changed places after each round. Every run is a new cluster's first storm
of 12,500 TLS pages at a quota of one core. The bare loop's p99 was 195 to 220 ms in all 24, and no run broke a promise.

| Build | Bid-to-screen p99, ms | Mean | Reads | The tool's µs for each state |
|---|---|---|---|---|
| `bc16ae8e` | 429, 403, 392, 409, 377, 456 | 411 | 1,878 to 2,014 | 27, 27, 26, 28, 25, 27 |
| A cheaper reading of updates in the load tool | 435, 397, 388, 412, 481, 381 | 416 | 1,868 to 1,957 | 28, 27, 26, 28, 30, 26 |
| The optimising compiler kept on the lane's core | 408, 397, 349, 430, 445, 348 | 396 | 1,897 to 2,022 | |
| **A page reads less** | 357, 396, 359, 347, 344, 342 | **358** | 1,500 to 1,577 | |

- **Only the last is in the product.** A receipt's version spares a page its read of `my/bids`, and that list carries the registration. I had expected least from it. It saves a fifth of the reads, and about a tenth of the p99, though the ranges overlap.
- **The curb** cut the compilers' time from 1.0 s to 0.7, but left the p99 inside its parent's range. The prototype's bursts of over a second never came in these 24 storms, so there was nothing for it to prevent. The last patch was timed only on top of it.
- **The tool's cost did not move.** Both patches are in [experiments/storm-waste](../experiments/storm-waste).

## Bun in the rig

The first comparison with Bun used a C client and a protocol of its own, so it could not run beside `gavel load`. The relay now speaks as much of the stream as guests need, and the load tool checks it like any server.
It has no limits, leases or pacing, and its rate is chosen with hindsight. It passes each of the 84 bidders' streams on to a gateway. These are first storms of 12,500 guests at a quota of one core, side by side on a busy host, at `5d46a7f7`.

| | Bid-to-screen p99, ms | Receipt p99, ms | Thousands of states a second |
|---|---|---|---|
| The bare loop, just before | 198, 208, 209 | | 68, 63, 65 |
| Bun 1.5 at 45,000 writes a second | 375, 345, 322 | 90, 41, 37 | 38, 37, 38 |
| At 60,000 | 417, 336, 329 | 122, 53, 47 | 41, 41, 44 |
| The broadcaster | 413, 412, 368 | 64, 53, 62 | 35, 35, 37 |

So the broadcaster took 1.10, 1.22 and 1.14 times Bun's best, and 1.8 to 2.1 times the floor.

They ran again at `7fe5c3e4`, side by side on an idle machine, with the newest Bun at 60,000 writes a second and no other rate.

| | Bid-to-screen p99, ms | Receipt p99, ms | Peak memory, MB |
|---|---|---|---|
| The bare loop, just afterwards | 190, 190, 189 | | |
| Bun, with guests | 271, 264, 276 | 27, 25, 24 | 212, 228, 233 |
| The broadcaster, with guests | 292, 279, 262 | 69, 51, 46 | 300, 277, 279 |
| With signed-in pages | 286, 286 | 51, 51 | 301, 303 |
| With 18,900 of those | 434 | 48 | 369 |

That is 1.08, 1.06 and 0.95 times Bun, and 1.5 times the floor with signed-in pages.

## The load tool's limit

The table above charges the tool 27 µs a state, but about half of that is its workers' polling while they wait. One worker with 6,250 TLS pages read 56,000 states a second on 0.73 of a core, which is 13 µs each: 46% the kernel, 37% Java and 14% BoringSSL.
The two workers of 12,500 pages should so take about 150,000 a second, and nothing was changed. **That is arithmetic.** The most that one server has given them is 64,000 to 72,000, with no quota and a free tunnel, on 1.3 cores with the bidders included.
