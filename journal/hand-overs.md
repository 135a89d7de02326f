# The books name every receiver

**Problem.** A recovery asked for the bookings of those houses whose receivers it knew, and it knew only what its own history had. A backup from before `PUT /v1/house`, an `--until` before it, or a vouch for
older disks therefore opened lots again that the house had booked. This was written down as a limit, and then played on real processes. A house used two systems in turn, and each booked one of three lots:

| The recovery knew | The cluster's receiver | The first system | The second |
|---|---|---|---|
| Neither system | **0, 1**, 2 | 0 | 1 |
| The first | | 0, **1**, 2 | 1 |
| Either, now | | 0 | 1, 2 |

The fact has to be kept outside the history that is lost, in something that every such recovery reads.

| Option | Verdict |
|---|---|
| Read the archive's later objects | It serves only `--until`, and not when that is used to stop short of a damaged object |
| The receiver that is left books the hand-over | A house leaves a receiver when it is dead or mistyped, and could then never leave. The operator would also learn of one export at a time |
| Send the cluster's receiver a copy of every charge | A house takes its own receiver so as not to depend on that one, or show it its buyers |
| Hold every house's charges after a restore, until each says that it has no receiver | It asks every house, and believes the answer |
| **The cluster's receiver books every hand-over** | Chosen. Every recovery that reads books reads those, and already proves them whole |

## The protocol

The invariant is that **a house's address is sent no settlement until the archive has the address, and both receivers have booked its hand-over.**

- The house's receiver books it first. So its export shows which system it is from, and a mistyped URL never reaches the cluster's books. Two addresses of one system need one export.
- It is made when a shard first has a settlement for the address, and not at the `PUT`. Otherwise a URL that was only tried out would be asked for its export for good.
- It is a mark, so a receiver needs nothing new. Each shard sends the same bytes, and logs that it has. A house therefore depends on the cluster's receiver at most once for each `PUT` and shard, and not after a failover.
- A resend or a restore makes them again, since the cluster's receiver may then have other books.

A recovery refuses unless each hand-over in the cluster's books is also in some house's export. For one that its directory lacks, it records an address with no URL. That sends the house's closes to no receiver, and
holds the sales like any house whose marks are missing. `--incomplete-house-bookings` lifts the hold, and the house's charges still wait for its admin.

The mark could have carried the URL and the secret, so that no admin is needed. But the cluster's receiver would then be able to sign charges to every house.

## A close during the switch

Each shard switches a moment after the directory, and a recovery may lose that moment. It used the directory's time instead. So a lot that closed between the `PUT` and its answer, which the cluster's receiver had booked,
was taken for the house's own, and a resend charged its buyer there too.

| Option | Verdict |
|---|---|
| Put each shard's moment in its mark | A shard sends none until it has a settlement for the house |
| Move the moment past the last close that the cluster's receiver has | After two recoveries, the two receivers' closes need not be in order |
| **Keep, in each recovered close, which export had it** | Chosen. The recovery already knew, and threw it away when it merged the exports |

A close that survives in the log still goes by its time, since that history has either the switch or nothing after it.

`testing/house-drills/run switch` has 16 clerks withdraw lots during the `PUT`, restores an earlier backup, and resends. In one run of each, **39 lots were in both receivers** before the change, and none after.
It also freezes and then kills the cluster's receiver, and the owner, during a hand-over. The house's settlement waited, said why, and was then booked once.

A separately run test found that the field was read only once the shard had copied the house's address. A vouch can put a lost sale's bookings in a shard that has not yet done so, and a resend in that moment
would have charged the house's buyers in the cluster's receiver. Such a booking now waits for the address. That was seen on the state machine alone: the drill `lost_sales` restores a backup
that lacks six sales and resends, and it passed before the fix too, because its shards had copied the house by then.

## One house's hold

The hold was a shard's. So one house's lost address, or its dead receiver, stopped every house's sales and charges until its admin acted.
But once the cluster's books are confirmed, they name every receiver that can have been sent a charge, and a house's receiver has only that house's lots. The other houses have nothing left to learn.

| Option | Verdict |
|---|---|
| End the hold, and keep only that house's settlements waiting | Its staff could sell a lot again that a lost owner had booked late, and its bidders would be told that they had won |
| A dispute on each of its sales | Likewise, and its staff could release the charges without the books |
| Keep the shard's hold, with a list of the houses that it concerns | Our first design. A held shard is not archived, and charges wait for the archive. If it is archived, a restore from there reads no books and ends the hold |
| **A hold of houses that is separate from the shard's** | Chosen. It alone was built |

The entry that ends a shard's hold names the houses that stay held. Their commands, bids, reads, streams, webhooks, settlements and new sales wait as before, and the shard goes on sending their marks.
Each is released by an export that has its mark. The hold is in the shard's state, so it is archived, and a recovery that reads no books keeps it. One that does read books replaces it.
A restore writes the houses' names into the log, since a node's copy of the directory may be partial when the cluster's receiver confirms.

### A separate test, and what it found

A script that was written apart restored three ledgers from a backup, with two houses held and a third free. One held house had a charge pending and its receiver down. The other had sold a lot, and another in a sale
that the backup lacked, after its first export. They were released one at a time, and their clerks then tried to sell those lots again. Each of these ran once, on real processes:

| The cluster's receiver | During the hold |
|---|---|
| The bundled one | Each ledger killed in turn; a vouch with bookings; a backup and its restore |
| Only a webhook | A vouch from the archive; a vouch with bookings; a restore from the archive |

In every run all 15 charges were booked once, to the right buyer and receiver. The held houses' reads, feeds and commands got 503, and their webhooks were silent and then caught up. The free house went on selling.

**The bug.** Both vouches with bookings replaced the hold with one that had forgotten the restore. The receiver that had been down was therefore never sent the mark from shard 0, and its house was released all the same.
A lost owner of a shard that the backup lacked could still have booked there, after the export. No run had such an owner. A vouch's hold now takes the restore over.
The owner adds it when it logs the hold, so old logs replay as before. It is sent only to the houses' receivers, since the cluster's has had it. The drill `vouch_in_a_hold` failed before the fix and passes after it.

## Limits

- A house's first charge at an address waits for the cluster's receiver. It must: if it went ahead and every ledger were then lost, the backup and the cluster's books would be those of a house that never had its own receiver, and its lot would be sold again.
  Other shards [mostly need not](bugs/each-shard-waited-for-the-hand-over.md). The wait delays a charge and loses none.
- Another house may take the id of a held house's lost sale, if the first export has no booking of it. The second export's bookings of that sale are then reported as not restored.

**Tests.** `HouseRecoveryIT` has the refusals and one whole restore, in which another house settles meanwhile and the hold outlasts a restore from the archive. `HeldHouseTest` has the rules. `testing/house-drills/run` plays both rows above by a backup, by `--until` and by a vouch. The simulator's `ONE_SETTLEMENT` checks the order of the calls.
