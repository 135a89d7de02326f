# The storm, change by change

Many features landed after 5f077ae4, whose storm took 157 to 166 ms. So did three changes to the sweep that were chosen on [separate machines](separate-machines.md).
We asked whether the storm on loopback is any slower, and what each of the three gives there by itself.

## Method

    CLUSTER=BUILD/gavel GAVEL_CORES=4 PIN=apart GATEWAYS=2 bench/storm hot-lot --watchers 25000 --bids 1667

The load tool of 8902f9ae drove every build. Each run is a new cluster's first storm. Two ran side by side on a 32-core VM, on 16 cores each, in three rounds.
No run had a violation or an unanswered bid. The host was busy: in each half of a round, the VM's CPUs waited for 8 to 24% as long as they ran.
The exception is the last pair, marked *, which did not wait. One lot closes in a run, so its lateness is also the p99.

## Runs

| ms | Bid-to-screen p50 | p99 | Receipt p99 | Close lateness |
|---|---|---|---|---|
| 8902f9ae | 77, 75, 102 | 175, 159, 218 | 26, 21, 35 | 9, 11, 12 |
| 5f077ae4, always beside it | 82, 76, 104 | 201, 183, 248 | 39, 18, 47 | 14, 8, 11 |
| 8902f9ae with `bench/houses reader` | 94, 73, 70 | 200, 162, 153 | 35, 28, 19 | 12, 10, 9 |
| With `bench/houses hung` | 81, 74, 76 | 180, 167, 161 | 33, 22, 24 | 9, 9, 11 |
| Without 17c0f567, the collector's threshold | 98, 72, 62 | 242, 154, 145 | 50, 19, 19 | 15, 7, 10 |
| Without f4b20816, the longer runs | 95, 74, 63* | 299, 176, 183* | 50, 21, 14* | 13, 7, 8* |
| Without d7bb4eca, which keeps compiled code | 114, 72, 74 | 269, 154, 190 | 48, 17, 22 | 14, 12, 13 |
| 0.4.0, with `--clients pages-0.4` | 589, 630, 249* | 1,688, 1,826, 835* | 380, 450, 65* | 11, 20, 8* |

`GAVEL_JAVA_OPTS="-XX:+G1UseAdaptiveIHOP -XX:InitiatingHeapOccupancyPercent=45"` undid the first change. The other two were reverted in the source.

- **The storm is no slower.** Its p99 was 12 to 13% below that of 5f077ae4 in every pair, and the medians were alike. Comparing with the earlier 157 to 166 ms would have shown a loss, which is the host's.
- **No single change shows above the noise.** One build's runs differ by more than the builds do, and the reverted builds did not run beside 8902f9ae, as they should have. The longer runs come nearest: without them the p99 was 2.4 to 3.1 times the median, against 2.1 to 2.3.
- **A reader and a hung webhook cost nothing that shows.**
- The load tool used 2.6 to 3.3 cores against the gateways' 3.5 to 3.8, except with 0.4.0, so some of the time may be its own. In the first run of 8902f9ae a worker stalled for 153 ms. No other stall passed 47 ms.

## The baseline

The same tool drove [the baseline](baseline.md) with `TLS=0 PIN=0` and `--clients silent`, and 8902f9ae beside it in the same way. Each gateway had four lanes. There was time for only **two rounds**.

| | Bid-to-screen p50, ms | p99 | Receipt p99 | Close lateness | Gateways' cores |
|---|---|---|---|---|---|
| 8902f9ae | 66, 53 | 172, 145 | 15, 14 | 24, 18 | 3.8, 4.3 |
| 74c995e | 60, 67 | 128, 155 | 21, 33 | 19, 16 | 5.3, 5.7 |

With silent watchers, no TLS and cores to spare, **we are no quicker to the screen than the baseline,** and were slower in one pair. Receipts are quicker, on a quarter less CPU.

## A shorter queue

f9489bf5 then cut the sweep's queue from 12 pings to 4, for receipts and closes on separate machines. These are **two pairs** on a quiet host, with the first command and the tool of 99ac862e.

| ms | Bid-to-screen p50 | p99 | Receipt p99 | Close lateness |
|---|---|---|---|---|
| 99ac862e, with 4 | 67, 67 | 145, 225 | 21, 22 | 8, 6 |
| The same with 12 | 67, 68 | 149, 147 | 20, 27 | 8, 6 |

The medians are equal. We do not know whether the shorter queue caused the 225 ms: neither the host nor the tool stalled in that run.
Four more pairs, on 69caa71b, showed no difference: 176, 156, 172 and 132 ms with 4 pings, and 163, 157, 146 and 158 with 12.

## The earlier runs

[The cost of a bid](cost-of-a-bid.md#the-storm-with-pages) discusses these, which the manual gave before. They used the first command, on a quieter host.

| | Gavel, `pages` | Gavel, `pages-0.4` | 0.4.0, `pages-0.4` |
|---|---|---|---|
| Bid-to-screen p50, ms | 71, 74, 71 | 87, 84, 86 | 328, 551, 418 |
| **Bid-to-screen p99, ms** | **165, 166, 157** | 222, 228, 195 | 1,073, 1,553, 1,278 |
| Receipt p99, ms | 17, 18, 16 | 34, 29, 21 | 69, 206, 93 |
| Outbid notice p99, ms | 14, 42, 17 | 32, 33, 26 | 68, 1,279, 600 |
| Close lateness, ms | 9, 8, 11 | 10, 13, 13 | 14, 11, 10 |
| Cores used by both gateways | 3.4, 3.7, 3.7 | 3.7, 3.7, 3.7 | 2.3, 2.0, 2.0 |
| By the load tool | 2.8, 3.1, 3.2 | 3.2, 3.3, 3.5 | 1.9, 1.8, 1.7 |
| The tool's longest stall, ms | 21, 21, 29 | 46, 24, 27 | 9, 10, 10 |

| ms | Command | Bid-to-screen p99 | Receipt p99 |
|---|---|---|---|
| No archive | `ARCHIVE=none bench/storm` | 158, 201, 167 | 21, 19, 17 |
| A reader follows the event feed | `bench/houses reader` | 176, 197, 145 | 25, 20, 18 |
| A webhook never answers | `bench/houses hung` | 162, 136, 132 | 16, 14, 15 |

A bid reached the feed's reader in 91, 99 and 94 ms at the median, and 173, 181 and 191 ms at p99.
