# What a ledger keeps resident

**Problem.** A ledger started at 210 MB, and held 674 to 958 MB after a few minutes of bids. [Its budgets](memory-budgets.md) bound what is live, and nothing bounded the rest.

**Where it went.** One follower, after 3 million bids, had 633 MB resident.

| Part | MB | Needed |
|---|---|---|
| Heap | 299 | About 90, of which 64 is the log that is kept for lagging replicas |
| malloc, in an arena for each thread | About 180 | 64 for RocksDB's cache, and its write buffers |
| The recording for the compiler | 68 | All |
| Libraries, compiled code and the collector's tables | About 85 | All |

So there was no leak. G1 keeps 40 to 70% of its heap free, and grows it whenever pauses take 8% of the time. With the cache of records full too, about 150 MB is live, which puts the floor near 450 MB.

## Options

Each row is the largest replica's memory under `bench/bids --soak`, with all processes on four cores of a busy machine.

| Settings | The cache of records | MB |
|---|---|---|
| **15 to 35% of the heap free, two arenas, and malloc trimmed every 10 s** | Nearly empty | 446 at minute 8, and 448 to 463 until minute 30 |
| The same | Full | 530 at minute 8, 545 at 20 and 576 at 30. In a second run, 532, 549, and 556 at 27 |
| 25 to 45% free, and only regions under 40% live are collected | Full | About 900 from minute 11 |

With a full cache it still gained 1 to 2 MB a minute, while 30,000 lots and 500,000 bids were added. That is [traced below](#the-slow-rise). Up to three of these clusters shared the cores, and in one such minute 5,659 bids failed, the first as `overloaded`.

**The wrong guess** was the last row. The log dies in order, so I expected it to free whole regions with no copying. But cached records are promoted among its entries and outlive them, and the heap grew to its limit.

The heap's and malloc's settings were only run together. In one run to 10 million bids with both, the heap held 139 MB and malloc about 120.

**The price** is more collecting. In one cluster with a full cache, at up to 70,000 bids a second, each replica had other settings. The machine's load was over 60, so only the comparison counts.

| | Pause p50, p90, p99, ms | Marking cycles | Heap, MB |
|---|---|---|---|
| The old settings, on a follower | 10.2, 25, 48 | 4 | 627 |
| The chosen ones, on what was probably the owner, since it collected twice as often | 9.7, 28, 54 | 48 | 305 |

A cycle takes 0.1 to 0.3 s of another core. Each used to stop the node for 20 to 30 ms to look for classes to unload. That is now off, and the stop takes 0.5 ms.

**Not tried.** Halving the kept log or RocksDB's cache would reach 500 MB. The first would send a lagging replica a snapshot sooner, and the second would slow a node with millions of lots.

## The slow rise

Two more soaks ran on four shared cores, for 50 and 42 minutes, with no failed bid. Each minute we read every ledger's mappings and the JVM's own account of its memory. Every five we counted one ledger's live objects, which forces a full collection on that one.

| Part | Growth of each ledger from minute 10 to 40, MB | Why | What bounds it |
|---|---|---|---|
| Heap | 5 to 16 | Key filters take the lots' room in the cache, and G1 seldom gives back what a bad moment made it take | The cache's budget, and 35% of free heap |
| malloc | 7 to 22 | Not traced further. Nearly all of it came before minute 25 | Presumably RocksDB's 160 MB. It had reached about 135 |
| Compiled code and the JVM's tables | 2 to 4 | Rarer methods reach the optimising compiler | It slows, and had nearly stopped |

**One part was a fault.** A lot's weight in the cache errs high, at about 815 bytes for 575, while a filter's was exact. Filters grow by 1.3 MB a minute here, so a cache that was always "full" held more and more. A filter now weighs 1.4 times its bytes.
The price is that the cache has room for the filters of 30 million keys, where it had 40.

| MB | Minute 10 | 20 | 30 | 40 | Last |
|---|---|---|---|---|---|
| Live heap, before | 181 | 186 | 186 | 190 | 192 at 45 |
| Live heap, after | 176 | 176 | 177 | 172 | |
| The largest ledger's resident memory, before | 546 | 550 | 557 | 565 | 581 at 50 |
| After | 540 | 551 | 581 | 580 | 584 at 42 |

**The live heap is now flat, but the process was no smaller.** I had expected it to be. Between minutes 20 and 30, while other clusters starved the same cores, G1 grew two heaps by about 20 MB and kept that.
From minute 30 to 42 the largest gained 3 MB. No leak was found, and nothing ran for hours. The stated bound is 650 MB: the 584, with room for RocksDB's budget and for another such step of the heap.

## Two hours of mixed load

`testing/soak` ran on `612c510a` for 120 minutes, on four cores that builds and other tests often starved. Each of its 98 rounds had 12,500 checked requests from pages, 500 lots that closed and settled together, and an import of 500 lots. A clerk read every route meanwhile.
No promise was broken, and no process stopped.

| Resident MB at minute | 20 | 40 | 60 | 80 | 100 | 120 |
|---|---|---|---|---|---|---|
| The largest ledger | 366 | 465 | 500 | 514 | 533 | 563 |
| The clerk's gateway | 498 | 492 | 500 | 515 | 511 | 515 |
| The other gateway | 528 | 542 | 549 | 573 | 592 | 618 |
| The receiver | 231 | 232 | 233 | 233 | 233 | 233 |

Files and threads were level throughout: 119 to 128 and 39 to 41 in a ledger, and 95 to 97 and 25 to 27 in a gateway.
**Memory was not.** One ledger and one gateway gained about 1 MB a minute in the second hour. I did not count live objects, so this does not tell a leak from a heap that grew while it was starved.

## Counting what is live

The same load ran for 36 minutes on `f5570da8`, on three cores, with a count of live objects every 500 s. Each count is a full collection, so the resident figures may be a little low.

| MB at minute | 8 | 17 | 25 | 33 |
|---|---|---|---|---|
| A gateway, live | 27 | 27 | 18 | 19 |
| The same, resident | 361 | 400 | 402 | 402 |
| A ledger, live | 40 | 72 | 103 | 128 |
| The same, resident | 301 | 349 | 386 | 431 |

The gateway leaks no objects. What grows most in the ledger is log entries, and decoded lots and bidders. Those have budgets of 64 and 128 MB, which had not filled, so this run is too short to show them level.

## Two hours with counts

The load ran for 122 minutes on `1d16beab`, on two cores that the gate shared for half an hour, with a count every 890 s. Its 86 rounds broke no promise, and no process stopped.

| MB at minute | 30 | 60 | 90 | 120 |
|---|---|---|---|---|
| The counted ledger, live | 97 | 151 | 152 | 152 |
| The same, resident | 390 | 487 | 507 | 512 |
| The other two ledgers, resident | 399, 398 | 506, 508 | 541, 530 | 564, 553 |
| The counted gateway, live | 22 | 21 | 17 | 18 |
| Both gateways, resident | 457, 485 | 463, 481 | 469, 493 | 469, 486 |
| The receiver, resident | 214 | 216 | 213 | 213 |

Files and threads were level: 117 to 129 and 41 to 49 in a ledger, and 89 to 91 and 24 to 27 in a gateway.
A ledger's live objects level off within the hour, so it leaks none. The two ledgers that were never counted still gained about 0.8 MB a minute. That may be old garbage which nothing yet forces them to collect, but I did not show it.

## Shortly before 0.7.0

Finished sales are now packed, and I hoped that this would make the ledgers level. `testing/soak` ran on `60963252` for 113 minutes, on three cores that the gate and builds shared for about half an hour. Nothing was counted, so no collection was forced.
Its 97 rounds broke no promise, and no process stopped.

| Most resident MB in the ten minutes up to minute | 20 | 40 | 60 | 80 | 100 | 113 |
|---|---|---|---|---|---|---|
| The three ledgers | 395, 403, 393 | 502, 504, 512 | 553, 543, 568 | 569, 551, 580 | 586, 578, 585 | 595, 583, 586 |
| The gateways | 499, 444 | 502, 476 | 503, 491 | 506, 497 | 516, 519 | 524, 519 |

In the second hour the ledgers gained 0.3 to 0.8 MB a minute, and one was flat for the last half hour. That is a little less than before, but it is not level, and I still have not shown why.

## What rises

The soak ran on `ef269d6e` for an hour at nearly four times the load, so that the caches were full within 20 minutes. It ran at low priority on a machine with a load average near 80, and broke no promise.
Every two minutes we read each ledger's mappings, the JVM's own account, and malloc's. This is a ledger in which no collection was ever forced.

| MB at minute | 10 | 20 | 31 | 41 | 50 | 60 |
|---|---|---|---|---|---|---|
| Resident | 518 | 612 | 650 | 653 | 668 | 693 |
| Of that, the heap | 187 | 250 | 280 | 282 | 286 | 311 |
| malloc's arenas | 118 | 143 | 149 | 148 | 158 | 157 |
| In use in those | 120 | 131 | 133 | 134 | 138 | 135 |
| Compiled code | 75 | 81 | 83 | 85 | 87 | 88 |

**It is the heap's free space, and no leak was found.** In another ledger, live objects came to 180.6, 179.7 and 179.8 MB at minutes 31, 50 and 61. G1 takes more in steps of 10 to 40 MB, and gives it back only when over 35% is free.
So the heap wanders: the third ledger's went from 274 to 310 and back to 289, and the counted one's from 264 to 332. Over an hour that looks like a slope, which is what I had taken it for. I had also suspected RocksDB and malloc, and they were level from minute 20.

The heap cannot pass 640 MB, and all else came to under 390. So a ledger stays near 1 GB at worst, within the advised 2 GiB. The bound of 650 MB that is stated above does not hold on a starved machine.
Nothing was changed. A smaller free share would collect more often, to save memory that is already allowed for. Compiled code still gained 0.2 MB a minute, within its own limit, and nothing has run for a day.

One gateway rose in the same steps, to 763 MB. Its heap was then 600 MB, of which 46 were live.
