# A broadcaster's first storm

**Problem.** [On separate machines](broadcasters-on-separate-machines.md) a broadcaster's first storm took 560 to 650 ms, against an aim of 350 and a bare loop's 205 to 245. In [the rig](throttled-rig.md) at a quota of one core, the aim was 1.4 times that loop.
Three changes gain about a tenth in the rig. **Both aims are still missed.**

## Method

Each run is a new cluster's first storm: `SMALL=broadcaster bench/throttled`, with 12,500 pages and 833 bids. Four rigs ran side by side on an idle 32-core machine, and the variants changed rigs from round to round.
The rig is always at its quota, so the packets that it sends in its busiest 2.8 s show a gain more steadily than the p99 does. No run broke a promise.

## What was kept

| | Bid-to-screen p99, ms | Thousands of packets | Compiler, s | Receipt p99, ms |
|---|---|---|---|---|
| Before | 367, 363, 342 | 123, 121, 129 | 0.12 to 0.13 | 44, 44, 40 |
| Prepared, with bids ahead of the slice | 377, 301, 322 | 126, 137, 140 | 0.06 to 0.10 | 41, 41, 41 |
| And sealed in batches | 344, 314, 308 | 132, 140, 142 | 0.05 to 0.07 | 44, 40, 42 |

The last two rows also read newcomers in batches, which by itself gained nothing and was left out.

1. **`gavel prepare` records a broadcaster,** with the quick compiler alone at a tenth of its thresholds. A crowd's arrival had compiled only the code for arriving, so the first bids met the interpreter and their compiling spent the quota.
   It costs 60 MB of disk, and a broadcaster listens later, as [a gateway does](warm-up.md#a-crowd-met-the-interpreter).
   The first recording, which these runs used, held no bid: its pages bid before the owner had heard of their sale, and were all sent to a gateway. A storm still compiled 420 methods. The training now waits for the invitation, and a test checks that.
2. **A batch's frames are made first, then sealed, then sent.** Sealing was mostly cache misses along BoringSSL's pointers. A short loop now asks each connection two harmless questions first, and a JVM flag takes the fence out of native calls, so that those misses can overlap.
   It gained 1 to 4% in each round. Sealing is now about 1 µs a write, where an earlier profile had 2.
3. **A slice of the sweep waits for the tasks that input has left.** A bid was read, and then queued for the owner behind the next slice. With slices of 1 ms that is within the noise: receipt p50 was 11.4, 7.3, 10.5 and 10.1 ms, against 11.9, 11.7, 11.2 and 8.3.
   It stays because slices grow to 50 ms on a lane that is behind.

## What gained nothing here

These are from an earlier series, in which each row adds to the one that it names.

| | Bid-to-screen p99, ms | Thousands of packets | Compilers, s | Receipt p99, ms |
|---|---|---|---|---|
| Before | 341, 323, 351, 342 | 126, 136, 127, 127 | 0.09 to 0.10 | 39 to 41 |
| A: newcomers read every 50 ms | 357, 308, 330, 323 | 121, 134, 129, 129 | 0.08 to 0.12 | 39 to 45 |
| B: A, with bursts of 256 that resume on a drained queue | 341, 318, 368, 329 | 126, 144, 127, 136 | 0.09 to 0.12 | 50 to 67 |
| B, prepared | 337, 358, 329, 297 | 131, 134, 138, 153 | 0.05 to 0.06 | 50 to 69 |
| B, prepared for the optimising compiler | 358, 414, 304, **662** | 126, 136, 141, 136 | 0.12 to 0.19 | 51 to 78 |
| The same, going straight to that compiler | 329, 369, 338, 334 | 134, 125, 133, 149 | 0.12 to 0.22 | 48 to 68 |

- **My wrong guess was that optimised code would halve the fixed work.** It took a tenth off the lane, and the compiler spent that again in the storm, though it had the recording and the crowd's arrival to work from.
- **A and B aim at costs that the rig lacks.** A redial takes the lane about 0.4 ms here and 2.2 on a small machine, presumably on cold caches. The patch is in [experiments/gathered-input](../experiments/gathered-input).
- **I also suspected uneven laps.** But 41,000 states a second make a lap of 305 ms, and a bid's own way adds 35, which is the whole p99.

## What the time goes on now

One profile of a prepared broadcaster in the rig, whose p99 was 319 ms. The tunnel takes as much again.

| Share of the process | |
|---|---|
| `send` | 39% |
| Sealing | 9% |
| Waking the audience, and the sweep's own code | 9% |
| Reading bids and reads, and passing them on | 11% |
| The ledgers' answers | 7% |
| Handshakes and joins | 4% |
| First states, receipts, pongs, beats, closes and polls | 9% |
| Other threads: the compiler, and the profiler itself | 12% |

The bare loop has only the first row and the tunnel. Nothing else is over a twentieth of the machine, so 1.4 times that loop needs many small savings, or bids and reads on other machines, which [costs receipts far more](bidding-at-a-broadcaster.md).

**On separate machines the larger cost looks like the tunnel's wake-ups.** A broadcaster's machine switched threads 60,000 times for 120,000 writes, and the bare loop's 50,000 times for 275,000.
Fitting their other time to those two counts gives about 20 µs a switch and 7 a packet, which roughly predicts the unpaced runs too. So over a quarter of a broadcaster's machine goes on waking the tunnel for a few packets at a time.
The bare loop escapes that by keeping the tunnel behind, and that queue is [what receipts cannot afford](broadcasters-on-separate-machines.md#longer-bursts-are-a-trade). This is a fit to two points, and no experiment has confirmed it.

A crowd that moves to the next lot took 348 ms in one run of `lot-to-lot`, with the load tool's pages. Their joins were a sixth of the lane, and half of that was parsing. Nothing was changed for it.
