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
