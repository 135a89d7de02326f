# Very many sales at once

**Problem.** With 100,000 sales of two lots open together, each ledger's thread of 0.6.0 ran for up to 17 s at a time. Of 797 stack samples, 674 were in `Clocks.fold`.
A gap for one sale goes into [the shard's one list](timer-index.md), and every other sale that was near its end read it, only to skip it. Asking whether a sale exists folded too.

## Options

Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| An index in memory | Needs no format, but the first fold after a restart or a snapshot reads every sale's gaps in one turn |
| Fold a sale's gap as it is recorded | An entry of gaps would load and rewrite all their sales |
| A list for each sale, with its own numbers | Each sale needs a second cursor, and an order between two lists |
| **Keep the list, and index it by sale, end and number** | Chosen. Every other row keeps its bytes. It costs one more write for each gap, and needs format 6 |

The end is in the key, so a seek replaces the bisection, whose cost grew with the list. A sale that is eight gaps behind or fewer reads them as before, so a busy sale's bids start no scan.

## The other changes

- `hasSale`, and five more questions whose answers no gap changes, fold nothing.
- From format 6 a batch of closes takes no more sales once it has folded 2,000 gaps. It counts the gaps that concerned each sale since that was saved, which is the same whether or not a read folded them first.
- An owner ends an entry by the same count, in any format.
- A gap for every sale marks the watches of 32 sales a turn. Its first turn only copies their ids.
- The directory remembers each house's first sale. I expected a new sale to read a whole page, but it read two rows from each of three shelves. The count grew only with rows that a restore had hidden.
  Whether those scans explain all of the 264 s that making 100,000 sales took is not known.

## Records read

Each sale has one gap of its own and ends within a minute. Nothing is cached, and the store is in memory. `ManySalesCostTest` pins the two smaller sizes.

| | Before: 200 sales | 2,000 | 100,000 | After, at all three |
|---|---|---|---|---|
| Whether a sale exists | 403 | 4,003 | 200,003 | 2 |
| A view | 404 | 4,004 | 200,004 | 12 |
| A bid | 408 | 4,008 | 200,008 | 16 |
| A batch of 100 closes | 20,103 | 196,503 | 9,800,503 | 895 |

A batch of closes behind 200 gaps for every sale read 60,902, and now stops at 12,032.
Placing 200 sales before a restore and 200 after read 41,000 rows, and 2,000 of each 4,010,000. Now only a house's first look-up reads any (`CellOfHouseTest`).

## How it is checked

`GapIndexPropertyTest` gives one random log to a shard in format 5, two in format 6 and one that is upgraded on the way, and compares their lots.
A throwaway program ran 300 of those logs on the classes from before and after. Digests of the stored rows were equal, leaving the index aside. The simulator passed 300 seeds.

## On real processes

In a separately run test, 0.6.0 made 2,000 sales of two lots on three ledgers. One ledger was killed before a roll by `gavel restart`, one during it and one after.
Then all three were frozen ten times and killed together, and the cluster was backed up and restored. Last, slow commits gave ending sales gaps of their own.
The 12 shards ended with 425 gaps. The index had 343 shared ones and 65 for one sale.

Each of the 4,000 lots closed once and was booked once, and 3,910 ends moved later. No end was seen to move back: a quarter were read after each stage, and all from the restore on.
Afterwards the lots read the same with each ledger killed in turn. Nothing showed whether a batch met the bound of 2,000 gaps, and the replicas' bytes were not compared.

## What remains

- **Nothing was timed, and real processes have had only 2,000 sales.** The 100,000 above are counts in one shard.
- Gaps from before format 6 are not indexed. A sale still reads them one by one if its first end was at most two minutes after them.
- One sale's fold cannot stop halfway. An owner folds for a whole batch in one turn, even if that becomes several entries.
- By reading, two things still grow with sales. While only guests are a way in, each review lists all sales that are due within a second.
  And a review passes over each sale that a lane reports, or that is owed a gap.
  One gap for all in place of many would bound both, but it would also keep moving the ends of sales that guests do serve.
