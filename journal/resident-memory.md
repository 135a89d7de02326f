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

With a full cache it still gains 1 to 2 MB a minute, while 30,000 lots and 500,000 bids are added. That was not traced. Up to three of these clusters shared the cores, and in one such minute 5,659 bids failed, the first as `overloaded`.

**The wrong guess** was the last row. The log dies in order, so I expected it to free whole regions with no copying. But cached records are promoted among its entries and outlive them, and the heap grew to its limit.

The heap's and malloc's settings were only run together. In one run to 10 million bids with both, the heap held 139 MB and malloc about 120.

**The price** is more collecting. In one cluster with a full cache, at up to 70,000 bids a second, each replica had other settings. The machine's load was over 60, so only the comparison counts.

| | Pause p50, p90, p99, ms | Marking cycles | Heap, MB |
|---|---|---|---|
| The old settings, on a follower | 10.2, 25, 48 | 4 | 627 |
| The chosen ones, on what was probably the owner, since it collected twice as often | 9.7, 28, 54 | 48 | 305 |

A cycle takes 0.1 to 0.3 s of another core. Each used to stop the node for 20 to 30 ms to look for classes to unload. That is now off, and the stop takes 0.5 ms.

**Not tried.** Halving the kept log or RocksDB's cache would reach 500 MB. The first would send a lagging replica a snapshot sooner, and the second would slow a node with millions of lots.
