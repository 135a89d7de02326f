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

## Through several gateways

The turns were for each house and gateway, so a flood through many gateways, or by many houses, still filled the owners' room.
With three gateways, three ledgers and the flood all on three cores, one bid still got `outcome_unknown` in each of two runs, and none was decided for 4.4 and 3.7 s. Before, it was five bids, and 13.7 and 14.0 s.

**Fix.** Long commands take the same turns at each ledger (`ByteTurns`), before they join an owner's queue. None starts while 192 KiB are under way. In the simulator a bid then has at most four saves ahead of it, where it had 19 of 30.
A file of bids takes no turn, since closes wait for it. At the gateway, lists and files take [other turns](imports-outside-the-budget.md).

**On real processes it made no clear difference.** The same flood was run five times on each build, alternately, on three cores of a machine with a load average of 39 to 91.
The longest time with no decision was 1.2 to 1.8 s before. After, it was 1.1 to 1.4 s four times, and once 3.3 s with one `outcome_unknown`. 86 to 264 saves were confirmed before, and 78 to 132 after.
Three gateways let only six saves through anyway, while the flood sends 3 GB through the ledgers' own cores. So what is left looks like [starvation](times-missed-under-overload.md), though that run was not traced. The turns bound what more gateways or houses would add.

A room that shrinks with the ledger's pace was planned, but not built. It would refuse an innocent import because of a flood, where a turn only delays it.

**Cost.** A ledger works on one of the largest lots at a time, or three steps of imports. A short command can overtake a long one that has not been answered yet, as it always could through another lane.

**Tests.** `SaveTurnsTest` and `LongSavesTest`. The second counts the saves ahead of a bid, and so replaces a script whose verdict depended on the machine's speed.
`OpenStarvationTest` pins what remains: a bid can still wait for two saves or more. It assumes that each occupies starved ledgers for 1.5 s, which was not measured.
It first played one flood, and failed when saves came to be dated. That was chance: of twelve floods, a bid waited for only one save in two before that change and in five after it, and for up to five saves both times. It now takes the worst of twelve.

## A rest after a slow save

In that model a bid could wait for eight saves and more. A turn ended after 1 s, so each stall let another save start, and the next began the moment that one was answered.

| Twelve floods, with saves of 1.5 s | The bid's mean wait, s | Longest |
|---|---|---|
| Before | 4.5 | 12.9 |
| A turn's second counts only time in which the node ran | 5.3 | 21.2 |
| **And a save that took over 0.5 s is followed by a rest of 250 ms** | 2.1 | 3.1 |

I had expected the first change to be enough, and alone it did nothing. Of forty floods, the longest wait was 14.6 s without the rest and 3.2 s with it.
A bid still waits for the save that is being applied, and perhaps one more. These are figures of the simulator, and the gain was not measured on real processes.

**Cost.** On ledgers that take over 0.5 s for each, large saves and the steps of imports go up to a third slower.

**Test.** `OpenStarvationTest.aFloodOfLargeSavesStillStopsAnotherSalesBid` now also has an upper bound, of two saves.
