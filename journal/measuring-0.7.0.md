# Measuring 0.7.0 as finished

[The manual](../docs/performance.md) has the main figures and their commands. This entry has the runs that it leaves out, judges them against the aims, and lists what each change gained.

## Method

Everything ran on a 32-vCPU machine that ran nothing else, in four sittings. The release is `9801b61c`. Rigs ran side by side on cores of their own, each in its own network namespace, and shared the disk and the memory's bandwidth.
The release's load tool drove every version.

| Sitting | Build | What | The host kept the processors waiting |
|---|---|---|---|
| 1 | `60963252` | Features beside 0.6.0, and far closes against their parent | 96 s in 614 |
| 2 | `39efbd20` | Age, and three more changes against their parents | 14 s in 842 |
| 3 | The release | Storms, arrivals, bids and failovers, in three rounds | 46 s in 1,183, of which 26 in the first round's storms |

## What the manual leaves out

| ms | Screen p50 | Receipt p50 | Cores that the pages' servers and any gateway used |
|---|---|---|---|
| Whole cores: broadcasters | 68, 70, 70 | 5.9, 6.0, 5.9 | 3.9, 3.8, 4.0 |
| Gateways | 70, 61, 71 | 5.1, 4.8, 4.7 | 3.7, 3.6, 3.5 |
| 0.6.0 | 72, 65, 66 | 5.6, 5.2, 5.2 | 3.6, 3.5, 3.6 |
| Throttled: a broadcaster | 151, 146, 148 | 22, 18, 18 | |
| With guests | 150, 159, 160 | 22, 17, 18 | |
| Bun, whose bids go to a gateway on other cores | 152, 153, 155 | 7, 7, 7 | |
| 0.6.0 | 167, 162, 163 | 18, 18, 16 | |
| 300,000 silent watchers | | 480, 40, 47 | |
| The baseline | | 903, 716, 994 | |

- The bare loop ran just before each throttled storm, on its cores. Its twelve p99s were 199 to 219 ms. Bun ran only at its default rate. In a trial on a quieter machine it took 247 ms, guests 260 and the loop 194.
- **The baseline's first run had one violation,** whose kind was not kept. No run of 0.6.0 or the release had any, or left a bid unanswered.
- In two of three crowds at a gateway, of either version, one or two bids lost their connection and were sent again. None did at a broadcaster.
- Half the newcomers were current after 1.6, 1.2 and 1.5 s at a broadcaster, 5.4, 5.4 and 4.9 at a gateway, and 5.3, 5.3 and 4.6 in 0.6.0.

| `bench/bids`, µs a bid | The release | 0.6.0 | Valkey |
|---|---|---|---|
| Replicas, second storm | **494, 494, 484** | 437, 452, 435 | 152, 147, 148 |
| Pipelined | **45.1, 43.6, 44.7** | 41.6, 39.9, 44.3 | 53, 51, 49 |
| Warm and pipelined | 57, 41, 56 | 40, 35, 57 | 52, 50, 49 |
| Gateway, first storm | **157, 152, 155** | 141, 151, 149 | |
| Warm storm | 86, 89, 84 | 87, 78, 81 | |
| Warm and pipelined | 11.0, 10.9, 10.4 | 11.4, 10.0, 10.2 | |
| A warm storm's receipt p99, ms | 9, 10, 8 | 13, 6, 8 | 42, 8, 5 |

Bold rows were worse in every round. The release's run of 43,200 bids a second missed the next rate with a p99 of 110 ms.

## Changes that had not been timed against their parents

    GAVEL_CORES=4 BROADCASTERS=3 GATEWAYS=1 PIN=gateways QUOTAS='0.3 0.6 0.9' bench/storm hot-lot --watchers 24000 --bids 1000 --not-before TIME

That is the first row's rig, alternated on 14 cores with the bids 85 s after the start, beside the runs on age. The others ran `hot-lot --sales 40` on broadcasters, side by side: two with 25,000 pages on 16 cores for far closes, and one with 12,500 on eight for reads.

| p99, ms | Screen, before | After | Receipts, before | After | Closes, before | After |
|---|---|---|---|---|---|---|
| [Sharing by speed](sharing-by-speed.md), `2f975d6f` | 435, 629, 389 | 348, 423, 437 | 128, 175, 148 | 162, 170, 175 | 11, 36, 11 | 10, 10, 20 |
| [Far closes](real-links.md), `2fcaeb94`, with no distance | 289, 512, 272 | 257, 311, 214 | 47, 40, 38 | 100, 50, 35 | 107, 37, 49 | 99, 29, 40 |
| [Batched reads](a-crowds-own-reads.md), `3859bda5` | 472, 443, 661 | 484, 581, 438 | 112, 151, 242 | 86, 111, 210 | 128, 124, 267 | 151, 176, 220 |
| Counting a batch in the watermark, `5ca9d268` | 427, 640, 321 | **531, 694, 694** | 154, 191, 120 | 92, 154, 102 | 108, 132, 108 | **112, 212, 137** |

- **Sharing by speed shows no gain that three runs can tell from noise,** and no loss. Steady quotas are the case that the older rule already handled.
- **Far closes cost a near cluster nothing.** Its closes were 8 or 9 ms sooner in each pair.
- **The two rigs for reads were too small.** Four of them filled the machine, and one build's p99 varied twofold. Batches gave quicker receipts in each round.
  The watermark's count should make closes sooner, and **they were later in all three rounds,** as were prices. It changes no code of the sweep, so noise is likely, but its gain is shown only by its unit test.

## Age

The manual has the table. Three clusters and a storm ran at once, on one disk. The cold run was stopped while it deleted its folder, after its last figure.

| Past sales of 100 lots | None | 3,000 | 30,000 | 100,000 | 100,000, cold |
|---|---|---|---|---|---|
| A ledger's CPU, 10 to 20 s after a restart, % of a core | 24 | 10 | 11 | 14 | 18 |
| Receipt p99 in a storm of 3,000 bids and 3,000 pages, ms | 27 | 25 | 36 | 18 | 20 |
| The first adjustment in a past sale, s | | 0.10 | 0.13 | 0.10 | 0.63 |
| The restore command, s | 9 | 10 | 11 | 16 | 14 |
| Until every replica has the past after it, s | 18 | 31 | 53 | 112 | 119 |

The first row is mostly the compiler's, and is no measure of an idle cluster.

## Features

[Timing every feature](timing-features.md#the-features-of-070) has the regression that the first sitting found, and its mend.
