# Measuring 0.5.0 as finished

[The manual](../docs/performance.md) has the figures and commands. This entry judges them against the aims, and gives what the manual leaves out. [The cost of a bid](cost-of-a-bid.md) has the causes and the trials.

## Method

The first round, the restarts and the run with 10 million bids used 59213fce. The other two rounds used d70e7ac9, and the features and the idle clusters f2cbd9ed. Between those, only a notice at a close and some operators' commands changed in the servers.
The new build, 0.4.0 (327b6cc) and Valkey or [the baseline](baseline.md) ran side by side on an otherwise idle 32-vCPU machine, and changed cores between rounds. The host kept the processors waiting for 7, 3 and 3 s in rounds of 420 s, and 37 s during the features.
The new build's ladders began five rates higher (`--skip 5`). Each idle cluster shared its nine cores with one of the other version.

## Each aim

Ratios are of medians, with each round's own in brackets.

| | Least aim | Goal | Result | |
|---|---|---|---|---|
| Bids a second on the stream, one lot | Twice Valkey | 4 times | 3.6 times (2.5, 3.6, 4.3) | Met |
| In 40 uneven sales | Twice Valkey | 4 times | 3.6 times (4.3, 3.0, 3.6) | Met |
| Over HTTP | 2.5 times 0.4.0 | Twice Valkey | Over 7 times 0.4.0, and 3.4 times Valkey | Goal met |
| 32 bids in a write | 3 times Valkey | 10 times | 2.98 times (2.98, over 2.98, 5.2) | **On the line.** The ladder's steps are a fifth |
| Replicas' CPU at 30,000 a second | 0.4 of 0.4.0 | Half of Valkey | Warm, 0.37 (0.40, 0.33, 0.46), and 0.75 of Valkey. In a new cluster's third load, 0.52 | Met when warm, in the median |
| At 6,667 a second | 0.5 of 0.4.0 | 0.7 of Valkey | Warm, 0.32, and 0.80 of Valkey. In the first storm, 1.7 | Met when warm, **missed** when new |
| A first storm's receipt p99 | 0.35 of 0.4.0 | Valkey's | 0.15 (0.15, 0.23, 0.06) | Met |
| Capacity with 10 million stored, restarted | 80% | 95% | 83%, in [the one whole run](#three-more-runs-with-10-million-bids) | Met |
| Disk written for a bid by then | 400 bytes | 150 | 399, 420, 403, 373 | **Missed** in two runs of four |
| Close lateness p99 of 20,000 lots | 0.8 s | 0.3 s | 0.74, 0.61, 0.57 s | Met |
| A ledger's start | Half of 0.4.0 | 2 s | 0.33, which is 3.0 s | Met |
| Its idle CPU | Half of 0.4.0 | 1% | 0.93 after half a minute, or 0.56 without the compiler. Straight after all the loads, 6.0, 6.6 and 2.8%, against 12.2, 5.1 and 6.9 | **Missed** that early. [Quiet shards](quiet-shards.md) has the other runs |
| Its memory | Flat, under a bound | 250 and 500 MB | 216 MB when ready, 581 at minute 30 and 584 at 42 | Under 650. [The live heap is flat, and the process nearly](resident-memory.md#the-slow-rise) |

## Three more runs with 10 million bids

These ran side by side on f3302ead, while the host kept the processors waiting for 502 s in 247. Two missed the first rate of 89,500 when fresh, and the third's line was lost, so they give no ratio.
After the restart they took 107,400, 89,500 and 107,400 a second. On the way to 10 million they wrote 401, 389 and 395 bytes for a bid, where the first run wrote 436.

Their restarts took 7.3, 4.0 and 7.5 s, and the first run's 4.1. In the first storm after the one of 4.0 s, **3,486 bids failed,** the first as `overloaded`. So [the slow first seconds](cost-of-a-bid.md#the-first-seconds-after-a-restart) can still come on a machine that is short of CPU.

## What is worse

- **Restarting every node is slower than in 0.4.0.** The first receipt came after 3.8 to 5.0 s, against 2.6 to 3.0, and the backlog closed over 2 s later. A start has also grown from the 2.0 s [measured earlier](cost-of-a-bid.md) to 3.0.
  We found this after the code was frozen, and did not profile it. The suspects are the [eager compiling](warm-up.md) that a starting node does, and that a gateway waits for.
- **A small audience waits longer when the owner is killed.** With 2,000 watchers, bid-to-screen p99 was 119, 119 and 152 ms, against 76, 81 and 76 in 0.4.0. It was not run without the kill, so the cause may not be the failover.

## Beside the baseline

74c995e has no TLS and cannot serve today's pages, so both sides of the storm had silent clients, and gateways that were not pinned.

    TLS=0 GAVEL_CORES=4 GATEWAYS=2 bench/storm hot-lot --watchers 25000 --bids 1667 --clients silent

| | 0.5.0 | 74c995e |
|---|---|---|
| Bid-to-screen p50, ms | 59, 62, 56 | 70, 68, 66 |
| p99 | 157, 152, 153 | 160, 150, 143 |
| Receipt p99, ms | 14, 13, 15 | 34, 23, 23 |
| Cores that the gateways used | 3.8, 3.9, 3.9 | 5.3, 5.7, 5.1 |

With cores to spare and clients that cost nothing, the p99 to the screen is no better than the baseline's, on 28% less CPU.
In the manual's failovers, but with silent clients and no TLS, the baseline's gap was 67, 61 and 62 ms for a kill, and 427, 420 and 395 for a freeze.
