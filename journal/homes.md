# A house's home

**Problem.** With cells in London and Hong Kong, a separately run test found 7 of a London house's 16 sales in Hong Kong. A receipt took 214 ms there and 5 ms at home, and the bidders' data went too.

## What a home is

| Option | Verdict |
|---|---|
| A list of cells | Cells are the operator's, and come and go. A house knows only where it may be |
| Regions, and a separate choice of what to survive | Half the pairs make no sense, such as surviving a region within one |
| **A list of regions, whose length is that choice** | Chosen. One survives a zone, and three or more a region. Two cannot, and are refused |
| Shards made for each home, on any nodes | A node's links would no longer be bounded by its cell |
| **Choose among the shards that the cells give** | Chosen. A house that no cell fits is refused |

The home is a fact of its own in the directory. As one of a house's changes it would have been copied into every shard's log, where nothing reads it. The price is that it is not in the house's history.
Profiles are placed as a sale is, so they needed no code.

The owner plans from reports, and a home or a move can be logged meanwhile. So the log's `admit` checks again as it is applied, and records the home on the shard. From then on a move outside it does nothing, and a repair waits rather than leave it.
A node cannot change its region, which would move data with no entry at all. An id that one house has placed and another creates is checked too.

A shard has one owner, and houses in London and New York may share a cell that spans both. If a home took the idlest shards, the first house would claim them all for London.
So it takes those that are owned there already, which are about a third, and claims another only if there are none.

A home is refused if any of the house's sales is outside it. Accepting it for new sales only would have made "no sale lies outside its home" false without saying so.

## Steering

A client's region is taken to be that of the gateway that it asked, which DNS has chosen. Looking its address up would need a database of addresses.
The directory makes each list from one region's offers, and keeps a pool of broadcasters for each. A far gateway of the sale's own cell would save a guest's lease, but would date the bid half a round trip later.
A full region borrows from no other.

## Three replicas or five

In the simulator, with round trips of 80 (London to New York), 200 and 280 ms (London to Hong Kong), up to 10 ms of jitter, 30 bids a second and the owner in London. Faults were run on three seeds, and the worst is shown.

| | Three in London | One, one and one | Two, two and one |
|---|---|---|---|
| London's receipts, median and p99 | 4 and 8 ms | 92 and 127 ms | 91 and 125 ms |
| Hong Kong's | 289 and 294 ms | 376 and 410 ms | 376 and 408 ms |
| Closes in London, median and worst | 219 and 222 ms | 508 and 554 ms | 460 and 534 ms |
| The owner's node is lost: New York's next bid is decided in | 0.49 s | 1.40 s | 0.91 s |
| London's median receipt after that | 5 ms | 335 ms | 95 ms |
| London is lost: New York's next bid is decided in | never | 1.42 s | 1.43 s |
| New York's median receipt after that | | 245 ms | 245 ms |

I expected the second replica at home to make commits quicker. It cannot, since a majority of five still needs another region. Five gain only when one node is lost, and cost two thirds more disks and twice the traffic between regions.
The number is the whole cluster's, so every cell in one region would pay too. **The default stays three,** and a house that names one region survives a zone, at a twentieth of the latency.

These closes and failovers have [since been shortened](real-links.md).

## Plans that are not built

Relaying updates within a region [would gain little](real-links.md#an-update-crosses-an-ocean-once).

**A shard changes cell.** It needs no wanted cell. Let a move clear the shard's cell, as the directory's does. `Cells.of` then draws it to a cell that can hold its home, `Placement.gather` brings the rest, and the cell is recorded when the last has come.
It should leave only if all its members are draining, or its cell cannot hold its home, and never because nodes are lost. `gavel drain --cell` drains all the cell's nodes, unless some shard would have nowhere to go. Reading the code showed five traps:

- A lane keeps links only to its own cell and to shards in use. One that holds a lease must also link to the shard's new replicas, or the new owner takes it for silent and moves every end.
- The owner's replica must go last, or a far move costs several hand-overs across an ocean.
- `ShardRecord.home` is the meet of all its sales' homes, and cannot be taken apart. A changed home can replace it only if the record says that one house's home is all that binds it.
- A shard that is on its way to a new home must admit no sale by where its replicas still are, or the meet of the two homes is empty, which reads as no home.
- With no archive, old disks of the former cell wait only for that cell. The directory's owner calls them if they were drained, but not after a change of home.
