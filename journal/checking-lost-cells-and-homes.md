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

**Fixed.** Run again after the fence, the command said "give --bookings". The shards had owners, so it skipped the wait for their own comparison with the books. The drill freezes the receiver to hold that moment, and failed without the fix.

One waking run proved nothing of the old cell: its frozen ledgers died of SIGHUP, probably as the shell that had started the drill ended. Its gateway took no more bids, and 15 lots were still unsettled after 200 s, perhaps because the cell had no gateway.

## Homes

By hand, on `gavel up --regions`, with every ledger's disk searched for a sale's title and a profile's name.

- A London house's data, entered through Hong Kong, lay only in London. It stayed there when a dead node was drained while its cell's only spare was in Hong Kong, and was rebuilt once a London node joined. Changes of home that did not fit were refused.
- All 16 bids sent through Hong Kong 29 to 500 ms before the end counted, and no end moved, once the bidder had read the lot. Without that read two were `closed`, which is [the known limit of a guest's first bid](../docs/cells.md#guests).
- With London frozen for 14 s, a sale that spans regions took New York's bids after 1.0 s. London's own waited. No receipt changed.

Two faults remain, and [the manual](../docs/regions.md#what-a-home-does-not-bind) names them.

- **A sale can be placed on a shard that does not yet survive a region.** `Residence.holds` counts the wanted members, and not the voters. In a cluster a minute old, such a sale stopped for the whole freeze, and the directory also had two replicas in London.
  Counting voters would refuse sales during every repair, so the remedy is probably to rank such shards last and otherwise wait.
- **A node of the wrong region copies before it is refused.** Started empty in Hong Kong under a London node's name and address, it had the sale and the profile on its disk when it stopped. Replicas would have to wait for the directory's answer.

Not tried: a cell that is cut off from the store too, a lost cell that has a region, and five replicas.
