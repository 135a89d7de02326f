# One admin's large saves stopped other sales' bids

**Found by** a separately run test of the cluster under stress, after [two earlier fixes](large-saves-fill-queues.md).

**How it showed.** Lots of 210 KB were saved on 600 connections, with three ledgers on one core. In 15 s one save was confirmed, and five of six bids in another sale got `outcome_unknown`.

**Cause.** Each owner takes 8 MB of long commands, and every replica applies those of all three. That is over a hundred saves ahead of a bid. It is little for a warm ledger with a core of its own.
But a profile showed these mostly compiling, and otherwise hashing and decoding text in code that was not yet compiled. The queue was then many seconds long, so each save was applied after its sender had given up.

**Fix.** A house's saves of 4 KiB or more take turns at the gateway (`SaveTurns`). No more start while 384 KiB are under way, so the ledgers' answers set the pace. One that has waited 1.3 s gets `overloaded`, unparsed.
The earlier entry rejected a queue in the router, where short commands would overtake. Requests that have yet to be handled have no order to lose.

| Two runs each, on a busy machine | Bids with `outcome_unknown` | Slowest bid, s | Saves confirmed |
|---|---|---|---|
| Before | 5 of 6, 5 of 9 | 2.4, 2.4 | 1, 5 |
| After | 0 of 35, 0 of 43 | 1.5, 1.0 | 53, 64 |

**Cost.** A house saves two of the largest lots at a time through each gateway, or about 90 of 4 KiB.

**What is left.** The turns are for each house and gateway, so a flood through many gateways still fills the owners' room.
With three gateways, three ledgers and the flood all on three cores, one bid still got `outcome_unknown` in each of two runs, and none was decided for 4.4 and 3.7 s. Before, it was five bids, and 13.7 and 14.0 s.
A room at the ledgers that shrinks with their pace is the next thing to try. Lists and files take [other turns](imports-outside-the-budget.md).

**Test.** `SaveTurnsTest`.
