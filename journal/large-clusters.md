# Large clusters: what still grew, and where crowds go

[Cells](cells.md) bounded a node's links. This entry covers the costs that they left, and what happened when each was tried at size.

## The aims

Real processes ran once each on one quiet machine of 32 cores, unless a row says otherwise.

| Aim | Seen | Verdict |
|---|---|---|
| Beside a sick gateway, closes are within 300 ms at p99, and ends move by three gaps at most | In the simulator, with 500 nodes: 24 ms, and 5.0 s. [Leases](leases.md#every-sickness-on-many-seeds) has each sickness on many seeds | Met. Beside a freeze of 0.3 s in each second, hammers can take just over 300 ms |
| In other cells, no end moves | None did, but for sales in the shard of one that had sick guests | Met, with that exception |
| Idle links and CPU with 48 ledger nodes and 96 gateways in eight cells are within 1.25 times those with 6 and 12 | Ledger nodes: 19 links against 19.5, and 7.4% of a core against 6.3%. Gateways: 6 links in both, and 1.5 to 1.9% against 1.5% | Met, in the last window of 8 s. Earlier ones still showed the start |
| The same for links and messages in the simulator, 1,000 nodes against 50 | Idle, the median ledger node has 36 links against 35, and 668 messages a second against 676. A gateway has 22 links in both, and 330 against 332. The directory's owner has 467 and 1,435, and one other node had 371 links just after the cluster formed | Met |
| Receipt p99 with 48 ledger nodes is within 1.5 times that with 3 | 5,698, 3,318 and 1,047 ms in successive loads, against 294, 144 and 90 ms on two cores. Unsteered, 1,057 ms | Missed. The machine was full, and the load tool itself ran 477 ms late in the last steered load. CPU for each node was level there: 4.3 s against 4.7 for a ledger node, and 2.4 against 2.7 for a gateway, or 3.9 unsteered. It needs separate machines |
| A sale in the shard of an overloaded one closes within 1 s, and has a receipt p99 of 250 ms | `bench/busy-sales neighbour 300000`: in three runs, at most 1.2 to 1.9 s after the planned end, and 316 to 577 ms | Missed, by about half as much as [at first](beside-an-overloaded-sale.md) |
| Two busy sales are parted in 60 s, with no error | `bench/busy-sales parting 24000`: 16 s, and no 503 in 960,000 bids | Met |
| Tonight's sales are listed among 100,000 in 100 ms | [22 ms at worst](sale-lists.md#tonights-sales-among-100000), in an earlier run on a busy machine | Met |
| Ten evenings on up to 1,000 machines | [On 500 machines](ten-evenings.md), with 2% sick, they took 0.97 to 1.60 times as long as one, with no error. With a million on one lot, some crowds never got in | Missed |

## Where a crowd goes

A price reaches a gateway's watchers in a time that is proportional to their number. So the floor is every gateway equally full. Against that, each gateway that a cell borrows
becomes a guest in its shards. The first rule was to borrow past two thirds of capacity, and it failed at both ends.

- **In a full cluster, every cell borrowed from every other.** At 75% full, with even crowds, all ten lists named all 400 gateways.
- **In a half-empty one, nobody did.** On 97 machines, two crowds of 100,000 overwhelmed one cell's ten gateways while another's had 75 streams each. They claimed about 20,000 each, and never got past 10,700.

A model of 400 gateways in ten cells, with lists that are 3 to 5 s old, compared the first changes. One lot has a third of all clients, and they fill the cluster to 75% in 30 s.

| Each adds to the last | The fullest gateway | Gateways that the other cells borrow |
|---|---|---|
| The first rule | 142% | 70 |
| A list runs out on all ledger nodes and lanes at once, and does not age in each cache | 122% | 215 |
| Borrow only when fuller than the cluster, which also ends the first failure | 121% | 166 |
| Count the clients that each gateway can expect, from its last two offers | 117% | 199 |
| Borrow for those who are reaching lenders too | 98% | 0 |

The second failure needed borrowing from a quarter full, with new clients sent almost wholly to lenders. That rests on gateways' capacities relative to each other, so it tolerates a wrong scale.
`CrowdsTest` ran the real code, with the cluster filled to 70%.

| Option | The fullest gateway | Gateways that the other cells borrow |
|---|---|---|
| Borrow past two thirds | 100% | 0 |
| From a quarter | 97% | 318 |
| And judge lenders by their present clients alone. Dropped | 95% | 1,373 |
| Or require a borrower to be fuller already, and not only to grow faster | 97% | 20 |
| And raise all lenders together when they lack room. Chosen | 91% | 0 |

At 40% full, the fullest gateway went from 91% to 49%. The cost is that the lot is then watched through all 400 gateways, and not 193. Its owner writes to each, and any of them
that is sick can cost its shard a gap. The chosen rule has run only in these tests. Nobody who is already connected is moved.

I first took the floor of two thirds for granted, and my model believed the gateways' capacities. Only real machines showed otherwise.

## A large evening in the simulator

`simulate large 100 400 1 10` has 400 sales in 100 shards. Eight gateways each have a different sickness. Two ledger nodes, one of them the directory's owner, freeze for 2 s in 3.

| Sales | Closed | Late p50 / p99, ms | Ends moved | Furthest, ms |
|---|---|---|---|---|
| In a healthy cell | 1,908 of 1,908 | 6 / 24 | 34 | 4,784 |
| With a sick gateway | 1,920 of 1,920 | 4 / 24 | 598 | 4,973 |
| With a sick ledger node | 960 of 960 | 1 / 21 | 40 | 2,587 |
| One with bidders on a third of all gateways | 12 of 12 | 1 / 10 | 11 | 3,769 |

The 34 belong to three sales that had the last one's replicas, and a shard has four sales there. The directory's owner had 863 control messages a second.
A ledger node had 168 links, where its cell needs about 50. Staff had set the sales up through any gateway, and one request kept links to three nodes for six minutes. With no bidder, they now last 90 s.

## Costs that still grew

| Cost | Now |
|---|---|
| Every ledger node asked the directory's owner for every cell's list | Lists come down the tree of copies, so it hears from ten nodes at most |
| Every node rebuilt the whole roster five times a second | Only when a node or a shard changes |
| Every lane dialled a dead seed for ever | A lane with a cell lets it go |
| Any node's return stopped all balancing for a few seconds | Only its own cell's. One that returns twice in a minute stops nothing, and is given no shard |
| With over 48 retired nodes, one could return on an old disk and not be called in time | A round of calls always takes a second. Its cost grows instead, on the directory's owner alone |
| A shard that awaited its bookings stopped new sales everywhere | Only if the directory was recovered with it |
| A new epoch rewrote the whole directory in one entry | One write |

**New sales.** They waited because the directory might have lost a sale whose bookings were still to come. Only the directory's own recovery can lose one. Comparing its epoch with the held shard's is not enough,
since a second vouch raises the shard's alone. So the directory logs when it has seen every shard released in its epoch. New sales avoid held shards.

**A new epoch.** With 100,000 sales the entry made about 700,000 writes, and then every node deleted its whole copy in one turn.

| Option | Verdict |
|---|---|
| Rewrite in pages | A backup, or a second vouch, could meet a half-renewed directory with houses' changes out of order. Not built |
| Leave the rows, and add the epoch to revisions as they leave the state machine | Chosen. It is atomic, and copies see what they saw before |

A copy hides its old rows at once, and deletes 2,000 in each tick. `RenewalTest` counts the writes. Neither was timed.

A separately run test took clusters of three and four ledger nodes, with 3,250 sales and 325 revocations in the end, through three and four vouches and a restore. Old disks came back, and the survivor was killed during one vouch.
Every list, placement and revocation held. Reading found two faults that those runs did not reach, and `RenewalTest` now has both.

- Another house's claim of a sale's id rewrote the stored row, which brought back an earlier epoch's word that the sale had finished. A sale that the vouch had reopened then left the list of unfinished ones.
- A copy that had only begun a later epoch replaced the whole replica beside it, if a vouch came just then: 1,501 of 2,500 sales were lost. That fault is older than the single write.
  A copy now saves that it is partial, and the vouch goes on from the replica. Its pages say so too, or one that had caught up with it would take itself for whole.

## Moves under faults

Six ledger nodes in three zones took 6,000 checked bids a second for three minutes, while the preferred zone changed. Eleven times, just as a move or a hand-over began, one of its nodes was killed, frozen,
stopped or emptied. None of 1,080,000 bids got an error, and neither checker found a violation.

An earlier run overloaded its four cores so that its lots did not close in time to be judged. It did show a hand-over to a starved node being ordered again with every report, and a shard logs nothing while it is handed over.
An owner now rests for 10 s after one that failed.

## What remains

- `gavel status` asks every ledger node that was ever registered, even with `--cell`, and a frozen one costs it 3 s.
- Each owner may have 256 calls open at the accounts receiver, however many owners there are.
- A watched lot costs its owner a write for each lane.
- Each lane asks every 5 s where each sale in use is, and a new link is sent the whole roster once.
- A sale never moves, so two busy ones in one shard cannot be parted. Shards and retired nodes are recorded for ever.
- `gavel_gateway_capacity` counts only the time inside a sweep's slices, and overstated real machines about fourfold.
