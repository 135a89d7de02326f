# Checking lost cells and homes

A separately run test tried to make `gavel vouch --lost-cell` and [homes](homes.md) lose a receipt in silence, charge twice or answer wrongly. It used real processes on four shared cores, so the times are only a guide.

## A lost cell

`testing/recovery-drills/lost_cell_mishaps.py` has these. In the runs that finished, no receipt from before a printed time was lost, and no lot was booked twice.

| Event | Seen |
|---|---|
| The cell has three packed sales, and the command is killed in its watch and after its fence | 120 pages and 60 old keys were unchanged, and a resend booked nothing. At most one receipt a sale was lost, 0.2 s after the printed time |
| The frozen cell wakes during the watch | Its gateway gave receipts for 5 s, until its ledgers stopped. The watch began again, and none was lost |
| It wakes just after the fence | It gave no receipt, and its ledgers stopped |
| It wakes at the fence, in three runs | Once the command finished. Once it held the sales until it had `--bookings`, and then all 20 lots settled once. Once the old cell gave 8 receipts in 2 s, **a replacement stopped too**, with status 70, and the sales stayed held for `--bookings`. That run ended there, with its receipts and books unchecked |

**The replacement that stopped.** That run's logs were gone. A ledger exits with 70 when the directory has refused its name for 4 s, and a name went to whoever reported while its holder had been silent for 2 s. So the guess was that a starved replacement lost its name to the old machine.
`lost_cell_mishaps.py stall` holds one replacement still for 4 s as the cell wakes, and showed the same at its first run: 9 receipts in 2.6 s from the old cell, and "l1 is already running at" the old address. No receipt was lost, and the books had each of the 20 lots once.

| Remedy | Verdict |
|---|---|
| A process that has lost its name never takes it again | A node that paused while a mistaken twin came and went would stop, where it now goes on |
| Wait longer before giving a name away | Any wait has such a stall |
| **Of two running processes that have both had the name, the later to get it keeps it** | Chosen. Each report gives the directory's revision from when its process first saw the name as its own. The old machine may still hold the name during the stall, and then stops |

In one run with that rule, all three replacements lived, the old machines stopped, and the books were right. There the old cell readmitted its replacements before the vouch took hold, so nothing was lost or paused, though the command said that it might be.

**Fixed.** Run again after the fence, the command said "give --bookings". The shards had owners, so it skipped the wait for their own comparison with the books. The drill freezes the receiver to hold that moment, and failed without the fix.

One waking run proved nothing of the old cell: its frozen ledgers died of SIGHUP, probably as the shell that had started the drill ended. Its gateway took no more bids, and 15 lots were still unsettled after 200 s, perhaps because the cell had no gateway.

## Homes

By hand, on `gavel up --regions`, with every ledger's disk searched for a sale's title and a profile's name.

- A London house's data, entered through Hong Kong, lay only in London. It stayed there when a dead node was drained while its cell's only spare was in Hong Kong, and was rebuilt once a London node joined. Changes of home that did not fit were refused.
- All 16 bids sent through Hong Kong 29 to 500 ms before the end counted, and no end moved, once the bidder had read the lot. Without that read two were `closed`, which is [the known limit of a guest's first bid](../docs/cells.md#guests).
- With London frozen for 14 s, a sale that spans regions took New York's bids after 1.0 s. London's own waited. No receipt changed.

It found two faults, and a restore from a backup was known to be a third. All are mended.

- **A sale could be placed on a shard that did not yet survive a region.** In a cluster a minute old, such a sale stopped for the whole freeze. A new sale or home now needs the voters to be spread too, and otherwise gets 503.
  The fear was that this would refuse sales during every repair. But a dead voter counts until it is removed, so only the moment with four voters is refused, and only on that shard.
- **A node of the wrong region copied before it was refused.** Started empty in Hong Kong under a London node's name and address, it had the sale and the profile on its disk when it stopped.
  Making replicas wait for the directory would stop recoveries while that is down. Instead a link's first heartbeat names the region, and a peer whose copy of the directory disagrees sends that link nothing of any shard.
- **A restored shard was dealt to any cell,** since one outside its home could be repaired anywhere. Now it gains members only in its home, is drawn to a cell that can hold it there, and takes no cell until it has arrived.
  If that region has no nodes it waits, and the status says for which. Using other nodes meanwhile would send the data wherever nodes happened to start first.

A second separately run test tried those mends once each, on `gavel up --regions`, and searched the disks in the same way.

- While the cluster formed, a sale that must survive a region got 503, and then a shard with a voter in each region. That cell has only three nodes, so no shard was in mid-move.
- London's ledgers were killed, and replaced by empty ones that named Hong Kong. `gavel vouch --lost-cell` gave nothing up, all three stopped and said why, and no disk had the sale.
- A backup was restored onto one London node. The London sale was copied only to London, and the spanning shards were in their own cell within two minutes. The status showed each home.
- Before London's cell had any shard, its home got 409 `no_place_at_home`. It now gets 503 within 30 s of any node's arrival, or if a whole cell lies within the home, since that cell's shards will fit.
  Asking only whether some cell has enough nodes there would give 503 for ever, because a cell that spans regions spreads every shard over them. The 3.5 s that placement waits for arrivals was too short for nodes that start in turn.

Not tried: a cell that is cut off from the store too, a wrong region while the directory is down, and five replicas.
