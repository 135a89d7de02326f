# A lease that expires where no word can reach its lane

## The problem

A lane sent its bidders away only when an owner said "lost". But the commonest way to lose a lease is to be out of that owner's reach.

- **A guest that was cut off from the sale's cell** kept its bidders and passed `/readyz`. With two cells cut apart for 3 s, [a separate check](cells.md#a-separate-check) saw 84 of their bids refused as `closed`.
- **A lane on a new link hears "pending"** until the owner has heard who it is, and took that for "as before". In seed 2725 its lease had expired and its messages took 3 s, so it kept a bid for 1.9 s while the lot closed.

The time to act is fixed. The owner lets a lease expire after 1.5 s of silence, and the gap keeps lots open for 2 s more. The lane sees the same silence, so it can know after 1.5 s too, and its bidders then have 2 s to move.

## The choice

The lane now judges for itself once it has not heard "held" for 1.5 s. No end becomes final by that judgment, so a wrong one costs only a reconnect.

| The lane hears | It concludes | It does |
|---|---|---|
| The owner, which has not echoed a watermark within 250 ms | The shard is up, and the fault is here | As for any lost lease |
| No owner and no majority of the replicas, as a guest | The fault may be on either side, but its bidders do no worse at the sale's own gateways | The same |
| The same, at home | The shard may be down for everyone | It says `Reconnect: true`, but ends no stream or connection |

| Considered | Why not |
|---|---|
| Send streams away at home too | Any loss of a quorum for 1.5 s would make every bidder reconnect, and a crowd of 12,500 [takes 13 s](arriving.md) to get back in. The bundled clients instead move when another gateway shows them the lot |
| Fail `/readyz` at a guest that is cut off | One dead cell would take every gateway that had one of its bidders out of the balancer, and stop the other cells' sales |
| Take every "pending" for lost | Each new link begins with one, as does the end of a shard's own outage |
| Give the time back for as long as a guest is silent | It looks just like a dead one, so lots would never close after a guest's death |

More things were needed before a bidder could really move in time.

- **Reads fail as promptly as bids.** A poll that began just before the lane knew was answered 2.3 s later, after the gap. Whether an answer says `Reconnect` is now decided when it is sent.
- **The list led to the wrong side.** With the directory on the guests' side of a cut, the sale's own gateways fell silent and were replaced on its list by the very guests that could not reach it. They now stay listed while none of their cell's ledger nodes is heard.
- **A dead cell must not keep streams circling.** The clients reconnect within 0.2 s. So a guest sends away streams that merely watch only during a cut's first 5 s. Later ones get no lot's state, and scout as they do at home. A bid always gets `reconnect`.
- **The bundled clients ignored `Reconnect: true`.** One with no stream now sends its next request to the next gateway.
- **Scouts left too late.** A lot goes stale 1 s into a cut, and the first scout left 2 to 4 s after that, while the gap ends at 3.5 s. A bidder whose lot is live or ends within 6 s now waits half as long. Halving every client's wait would have whole crowds dial in any outage of 2 s.

A guest's first contact stays outside promise 7. The owner sees the same whether or not a gateway that it has never heard from has read a bid, which is the argument of [the bidder who stays](leases.md#the-bidder-who-stays).

## On real processes

Two cells had two gateways each, and the sale's three ledger nodes were frozen for 7.6 s, which looks to every gateway like a cut. In the one run, both guests sent `reconnect` after 1.4 to 1.5 s, and all four gateways
had by then answered a poll with `Reconnect: true`. A bid was refused in 4 ms at a guest and 0.3 s at home. The guests had their leases back 0.3 s after the nodes woke. The check that lost 84 bids was not repeated.

**Tests.** `GuestTest` cuts the cells apart at seven distances from an end. `WatermarksTest` has the lane that is not heard.
