# What the restructuring cost

**Problem.** The gateway was parted into packages with a seam between the fan-out and its clients, and the rules and the node were split into smaller classes.
Each adds calls on the paths of a bid and of a price, and none of it was meant to cost time.

**Method.** 0.6.0 (`2dcc6dfb`) and `2110c684`, alternated three times on a 32-vCPU machine that ran nothing else. Each drove itself with its own load tool. These two ran side by side:

    GAVEL_CORES=4 PIN=apart GATEWAYS=2 taskset -c 0-15 bench/storm hot-lot --watchers 25000 --bids 1667
    bench/bids --brief --first-core 18 gavel

| | 0.6.0 | Restructured |
|---|---|---|
| Bid-to-screen p50, ms | 72, 69, 58 | 71, 71, 60 |
| Bid-to-screen p99 | 156, 155, 138 | 166, 149, 126 |
| Receipt p99 | 24, 20, 16 | 16, 16, 20 |
| Close lateness | 9, 10, 17 | 9, 11, 7 |
| `bench/bids`: the first storm's p99, ms | 23, 21, 13 | **28, 30, 16** |
| The ledgers' µs for a bid in it | 499, 520, 519 | 531, 511, 487 |
| The gateway's | 143, 150, 149 | 156, 161, 148 |
| In a warm storm, the ledgers' | 192, 163, 147 | 169, 164, 179 |
| The gateway's | 87, 83, 80 | **88, 89, 87** |
| Warm and pipelined, the ledgers' | 51, 47, 46 | 46, 48, 37 |
| The gateway's | 12.0, 11.1, 10.8 | 11.1, 11.2, 9.1 |
| A ledger's CPU in the 3 s after, % of a core | 6.1, 6.4, 5.8 | **11.0, 9.0, 6.6** |

No run had a violation or a failed bid. The host grew faster from pair to pair, and the first pair waited 37 and 23 s for its processors in all.

**Verdict.** The storm is no slower, and nor is a pipelined bid, where the code's own cost shows most. The three rows in bold were worse in every pair, and were not traced.
The gateway's 5% for a single bid is not there in the second storm (95, 93, 92 against 95, 90, 86). The other two would fit a compiler that has more methods to get through, which is a guess.
The gateway's seam was not timed alone.

## Again, after sign-in and the index of gaps

These and other fixes touched the path of a bid, so 0.6.0 was timed against `92888328` by the same method. No run waited more than 1.5 s for its processors.

| | 0.6.0 | `92888328` |
|---|---|---|
| Bid-to-screen p50, ms | 64, 68, 65 | 63, 67, 63 |
| Bid-to-screen p99 | 146, 166, 146 | 144, 151, 136 |
| Receipt p99 | 15.0, 16.7, 17.6 | 18.3, 15.3, 18.4 |
| The same, of accepted bids alone | 19.6, 15.1, 17.2 | **24.9, 19.4, 26.4** |
| Close lateness | 13.0, 9.8, 8.5 | 13.3, 9.0, 6.5 |
| `bench/bids`: ready, s | 3.5, 2.9, 3.4 | 3.4, 3.7, 3.3 |
| The first storm's p99, ms | 29, 43, 30 | 24, 29, 28 |
| The ledgers' µs for a bid in it | 548, 491, 503 | 524, 483, 501 |
| The gateway's | 166, 150, 151 | 163, 151, 164 |
| In a warm storm, the ledgers' | 170, 164, 158 | 152, 155, 155 |
| The gateway's | 85.5, 82.5, 81.5 | 78.0, 85.0, 78.5 |
| Warm and pipelined, the ledgers' | 46.5, 44.5, 47.5 | 47.6, 46.3, 42.3 |
| The gateway's | 11.0, 11.0, 11.1 | 11.2, 10.7, 9.8 |
| A ledger's CPU in the 3 s after, % of a core | 5.0, 8.2, 6.1 | 10.7, 6.9, 5.2 |
| Its memory then, MB | 295, 290, 293 | 294, 295, 289 |

No run had a violation or a failed bid.

**Verdict.** None of the three rows that were worse before is worse in every pair again. The first storm's p99 was better in all three, and the other two in two.
A ledger's CPU afterwards still has the higher median, 6.9% against 6.1%, and the worst run. The receipt p99's median is 18.3 ms against 16.7, just above 0.6.0's range.
For accepted bids alone it was 4 to 9 ms worse in every pair. That was not traced, and three pairs cannot tell it from chance.

## Were accepted bids really slower?

A storm has 67 to 97 accepted bids, so their p99 is the slowest one. 0.6.0 and `bc16ae8e` ran the same storm nine times more, side by side on 16 cores each, and changed sides.
The host was busy: the machine's processors waited 29 to 272 s in each call of about 90 s.

| ms | 0.6.0 | `bc16ae8e` |
|---|---|---|
| Receipt p99 of accepted bids | 31, 41, 16, 21, 27, 24, 14, 21, 26 | 18, 50, 14, 29, 34, 16, 18, 30, 33 |
| Of all bids | 25, 45, 16, 29, 25, 21, 25, 25, 23 | 16, 50, 19, 25, 33, 19, 28, 41, 20 |
| Their p50 | 5.8, 18.0, 5.9, 9.0, 9.9, 6.4, 6.2, 6.7, 7.4 | 5.7, 19.6, 6.3, 8.8, 9.6, 6.2, 6.3, 7.3, 6.9 |

**Verdict.** It did not show again. The newer build was worse in six pairs of nine, by a mean of 2.5 ms with a standard error of 2.6, and the medians agree. That does not rule out a few milliseconds either. Nothing was changed.
