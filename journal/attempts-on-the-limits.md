# Attempts on the limits of closing

Several [limits](limits-of-promise-7.md) had been left on an argument alone. For each, the direct fix was built as a patch of a few lines and run against the tests.
Most cured their case, and each broke something else that is promised, so none was kept. The figures are from single runs of the simulator or of unit tests. An evening lasts five minutes and has 507 lots.

## A first bid at a gateway with no lease

**Tried.** Every sale waits up to 1.3 s for such a lane, and not only those that its bidders use.

It saved the pinned bids, at a lagging gateway and at one that had just woken. But a sick gateway with no client at all then made every sale late, as in 0.4.0:

| Sickness, with no clients | Closes, p99 | Hammers, p99 | Lots hammered |
|---|---|---|---|
| Lags by 0.5 s, without the patch | On time | 30 ms | 539 |
| Lags by 0.5 s | 618 ms | 484 ms | 301 |
| Lags by 3 s | 1,293 ms | 1,314 ms | 161 |
| Frozen for 2 s in 3 | 1,293 ms | 1,328 ms | 297 |

No other design can do better, since the owner hears the same with the bid and without it. Checking that claim did turn up [two](bugs/watchers-sale-was-not-in-use.md) [cases](bugs/held-first-bid-was-not-awaited.md) in which the owner could have known, and both are fixed.

## A first bid at a gateway of another cell

**Tried.** A lane asks for the lease of every shard whose nodes it has links to.

It saved the pinned bid. But 12 of the 20 sicknesses, in a gateway with no bidder in that cell, then delayed the cell's close by up to 1.7 s or moved its end by 1.9 s. Cells exist to prevent that.
A gateway with no links there would still lose the bid.

## A sick guest delays every sale of its shard

**Tried.** A guest's lease holds back only the sales that its bidders use.

A close beside another sale's slow guest went from over 800 ms late to 2 ms. But a bid that the guest read 110 ms before that end, as its first in the sale, went from a receipt to `closed`.
This is the last case turned round: until the bid arrives, the two runs are the same to the owner. A bid is worth more than a delay that ends with the guest's lease, so the lease still covers the shard.
The manual promises both, so this stays a known issue. `GuestTest.aSlowGuestWithBiddersInAnotherSaleOfTheShardIsKnownToDelayThisOne` and `thatDelaySavesAFirstBidThere` are the two runs.

## A bid that more input follows in a short stall

**Tried.** A lane doubts its dates after a wait of 100 ms, in place of 500.

The pinned bid was no longer dated by what followed it. But late bids got the same doubt. A gateway that freezes for 0.3 s in each second moved 183 ends by up to 2.1 s, and a merely busy one moved 6, where neither had moved any.
With no clients, the first also missed the aims for closes and hammers. Doubting only the bids that input follows was not built: any late bidder could earn that doubt with a ping.

## A very short suspend

**Tried.** A lane keeps its bids' sales open whenever a heartbeat shows that their dates may have been over 100 ms early, and not only when it proves a suspend.

In a model of one link, with round trips of up to 100 ms, the worst error that went unseen fell from 223 ms to under 100. With 200 ms towards the gateway it stayed near 300.
But a busy gateway that was never suspended moved 148 ends, by up to 3.9 s. A suspend raises both bounds on the ledger's clock, and so does a link that gets quicker towards the gateway and slower the other way. No later message tells the two apart.
This limit lets a slightly late bid count. It loses no timely one.

## A gateway that keeps refusing moves ends by 19 s

Every bid that a leased lane refuses is owed its retry. So the end must move by as long as the lease lasts, and the rules add a grace of that length again.

| Tried | The end moved by | What it broke |
|---|---|---|
| Nothing | 19.2 s | |
| Revoking after 5 s, in place of 10 | 8.8 s | `CrowdAtTheDoorTest` and `LiveHammerTest`, which require that such a gateway's bidders are covered for 10 s. Bids refused after the lease has gone can lose |
| No grace while most gateways are sound | 13.4 s | The scripts of `LeasesTest`. Bidders who had been shut out for 10 s got 2 s, where the rules give them as long again |

Both take time from bidders who were refused, so as to close sooner for the rest. `LostLeaseTest.aLaneThatRefusesWithoutABreakIsKnownToMoveItsSaleFar` pins the move.

## Time that a sale was not owed, soon after an upgrade

**Tried.** Where an older release's records leave [a gap in doubt](bugs/outage-moved-lots-not-due.md), it reads on through the backlog until it knows.

The pinned sale then stayed put. But one gap behind 5,000 lots took 12,007 reads, and broke the bound in four cases of `BacklogCostTest`.
That bound is there because such reads [once changed a shard's owner 300 times in a minute](timer-index.md#bounding-the-fold), each change causing the next gap.
A scan in small steps after the upgrade was not built. It would help only once it had finished, and closing the overdue lots is such a scan already.
`BacklogCostTest.soonAfterAnUpgradeItStillMovesTheSale` pins the case, in which lots keep their order and no bid loses.
