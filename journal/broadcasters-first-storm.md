# A broadcaster's first storm

**Problem.** [On separate machines](broadcasters-on-separate-machines.md) a broadcaster's first storm took 560 to 650 ms, against an aim of 350 and a bare loop's 205 to 245. In [the rig](throttled-rig.md) at a quota of one core, the aim was 1.4 times that loop.
Five changes gain about a tenth in the rig, and about two fifths more writes on the median real machine. **Both aims are still missed:** the rig is at 1.6 to 1.65 times its floor, and 24 machines took 487 to 788 ms.

| The rig, alternated. p99 in ms | Before, `f48e65cf` | After, `01431f6f` |
|---|---|---|
| `hot-lot`: bid-to-screen | 352, 347, 336 | 321, 307, 322 |
| Its receipts | 42, 41, 40 | 49, 49, 53 |
| Its closes | 12, 10, 13 | 17, 13, 19 |
| The bare loop just afterwards, on a quieter machine | 208, 203, 211 | 197, 191, 195 |
| `first-bids`: bid-to-screen | 380, 317, 427 | 335, 315, 352 |
| Its receipts | 45, 44, 46 | 63, 52, 49 |
| `bench/arrivals crowd`: until a newcomer is current | 3,639, 2,959, 3,490 | 2,959, 2,581, 3,011 |
| The compiler in `hot-lot`, s | 0.16, 0.16, 0.15 | 0.04 in each |

The floor's runs moved by 6% as well, for no reason that I know, so the ratio to it hardly changed. A broadcaster with 18,900 pages now peaks at 358 MB in one run, where it had 301.

## Method

Each run is a new cluster's first storm: `SMALL=broadcaster bench/throttled`, with 12,500 pages and 833 bids. Four rigs ran side by side on an idle 32-core machine, and the variants changed rigs from round to round.
The rig is always at its quota, so the packets that it sends in its busiest 2.8 s show a gain more steadily than the p99 does. No run broke a promise.

## What gained in the rig

| | Bid-to-screen p99, ms | Thousands of packets | Compiler, s | Receipt p99, ms |
|---|---|---|---|---|
| Before | 367, 363, 342 | 123, 121, 129 | 0.12 to 0.13 | 44, 44, 40 |
| Prepared, with bids ahead of the slice | 377, 301, 322 | 126, 137, 140 | 0.06 to 0.10 | 41, 41, 41 |
| And sealed in batches | 344, 314, 308 | 132, 140, 142 | 0.05 to 0.07 | 44, 40, 42 |

The last two rows also read newcomers in batches, which by itself gains nothing here.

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
- **A and B aim at costs that the rig lacks.** A redial takes the lane about 0.4 ms here and 2.2 on a small machine, presumably on cold caches. So they were also timed there, as the next section tells.
- **I also suspected uneven laps.** But 41,000 states a second make a lap of 305 ms, and a bid's own way adds 35, which is the whole p99.

## What gained on separate machines

One storm on [22 broadcasters](broadcasters-on-separate-machines.md) had the settings mixed. All were prepared. Before that, the median machine had written 116,000 times.

| | Thousands of writes, by machine | Median |
|---|---|---|
| The three changes above | 108, 113, 137, 142, 152, 160, 167, 168 | 147 |
| And A | 73 on a host that took 0.87 of a core, 141, 144, 159, 171, 174, 197 | 159 |
| And B | 140, 160, 169, 171, 175, 179, 189 | 171 |

Both are now a broadcaster's defaults, as `Batches` and `Bursts.LONG`. Gateways keep their settings. It is one storm and the ranges overlap, so A's own gain is likely and not proven.

- **B is a trade.** It adds about 10 ms to receipts in the rig. With B on every machine, receipts took 90, 157 and 72 ms and closes 170, 412 and 107, against 84 and 265 when mixed. Those hosts vary too much to show its cost.
- **B differs from [the bursts that were turned down](broadcasters-on-separate-machines.md#longer-bursts-are-a-trade).** Its queue is 8 pings and not 12 or 32. A full one drains before the sweep goes on, where each pong used to release 64 writes. And a bid no longer waits out a slice before it leaves.
- **A costs a newcomer up to 50 ms at each step** while the sweep is behind, and a guest as much for a join, read or ping. Streams that may bid never wait for it.
- **The p99 gained less than the median machine did,** since it is set by the machine whose host takes most.

## What the time goes on now

One profile of a prepared broadcaster in the rig, before B and with the first recording, whose p99 was 319 ms. The tunnel takes as much again.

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

The bare loop has only the first row and the tunnel. No other row is over about a twentieth of the machine, so 1.4 times that loop needs many small savings, or bids and reads on other machines, which [costs receipts far more](bidding-at-a-broadcaster.md).

**On separate machines the larger cost looks like the tunnel's wake-ups.** Before these changes a broadcaster's machine switched threads 60,000 times for 120,000 writes, and the bare loop's 50,000 times for 275,000.
Fitting their other time to those two counts gives about 20 µs a switch and 7 a packet, which roughly predicts the unpaced runs too. So over a quarter of a broadcaster's machine goes on waking the tunnel for a few packets at a time.
The bare loop escapes that by keeping the tunnel behind, and that queue is [what receipts cannot afford](broadcasters-on-separate-machines.md#longer-bursts-are-a-trade). This is a fit to two points, and [experiments did not bear it out](ways-to-send.md).

A crowd that moves to the next lot took 348 ms in one run of `lot-to-lot`, with the load tool's pages. Their joins were a sixth of the lane, and half of that was parsing. Nothing was changed for it.
