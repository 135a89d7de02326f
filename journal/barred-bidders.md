# Maximums of bidders who may no longer bid

**Problem.** Approval and limits were checked only when a bid arrived. On a real 0.2.0 cluster, A left a maximum of 500 and
was then declined, set back to pending, or given a limit of 150. In all three, B's 300 was answered `outbid` at 320. A
lot's consignor was free text that no rule read, and its seller got a receipt.

## When to cut a maximum

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Visit the bidder's lots in the entry that declines them | Unbounded: a dealer leads thousands of lots, a list declines 200,000 bidders, and a lower `default_limit` touches everyone |
| Queue those visits, a part in each entry | A bid that comes before the visit needs the check below anyway. It adds a timer and a second path |
| Count each bidder's revocations, and void maximums from an earlier count | `committed` must then drop at once to the sum of the prices led. Nothing keeps that sum, keeping it writes the leader's record whenever their maximum answers, and stored bidders lack it. It says nothing of limits |
| **Check a maximum each time that it is about to act** | Chosen |

A maximum acts in two places only: against an accepted bid, and when a reserve comes down. The check there is the one that
a new bid gets, so it also covered two cases with no code of their own: a lower default limit, and an adjustment that uses
a limit up. Declining the leader of 1,000 lots and outbidding them on one takes under 25 reads and writes (`CostTest`).

The price is that a maximum which nobody challenged is whole again once its bidder is approved again. That suits a
mistaken click or a card check. A cut, once made, is final: otherwise a maximum could sit above a reserve that it had been
barred from meeting, with no entry to move the price.

A cut for a limit goes down to a rung. The bare remainder would have put prices such as 333 on the ladder, and told rivals
the limit.

One path needed more. A long list counts from its commit, while its rows are still being moved, and a bid moved only its own
bidder's row. It now moves the leader's too.

## The bid at the price

It stands. Its bidder has a receipt, a price never falls, and the underbidder's limit has been released and may be spent.
The exception is a seller who is named after they lead: a sale to oneself would make an invoice and a price that mean
nothing, so the lot is passed. Refusing the staff's edit instead would have left the seller bidding.

## Who the seller is

| Option | Why not |
|---|---|
| A new `seller` field on each lot | Houses' files have only the consignor column, so nobody would be barred by default |
| Match the bidder's name too | Bidders type their own names, and have namesakes |
| Match the id or a code, whichever fits | Vendor 1001 and client 1001 may be different people, and staff could not say so |
| **The bidder's code, or their id if they have none** | Chosen |

The consignor is copied into the lot's record, since the catalogue entry is a further read of up to 40,000 characters. A lot
from the first format gets its copy at its next bid.

## Measured

A bid in a storm still costs one write and no read. A challenge to a maximum looks its bidder up, which is a read if they
are not in memory. With `experiments/rules-speed` (`rules-alone`, on an upgraded shard), on a shared and busy machine,
the medians of 15 runs were:

| CPU for each bid | Before | After | Range of both |
|---|---|---|---|
| Exact | 5.09 µs | 5.09 µs | 4.2 to 6.5 |
| Maximum | 4.96 µs | 5.32 µs | 4.6 to 5.8 |

Before the upgrade nothing differs: 189,979 random commands gave the same answers and stored bytes on the old code and the
new. Of seven faults planted in the new rules, the examples caught all, and the twin six; it has no lists in steps.
