# Limits for accounts that cost nothing

**Problem.** With [sign-up](signing-up.md#limits-that-trust-a-token) on, one network can make 200 accounts at once, and each brought a whole allowance. A true storm looks much the same: 300,000 bidders who have never had a receipt, many behind one address.

**Decision.** An account keeps for itself only what a human needs. Whatever it takes beyond that comes out of a share for its house.

## Rates

| Option | Verdict |
|---|---|
| One allowance for each network's accounts that have had no receipt | A saleroom, a mobile carrier and the load tool are each one network, and their first bids are the storm. In an open sale a receipt is also free |
| One allowance for each house | It must carry the storm, so it would limit nothing |
| **A human's pace for each account, and one allowance for each house beyond that** | Chosen. A crowd differs from a flood in how much each member sends |

None but the last was built. The pace is 30 bids at once and then one a second, and the house's allowance is ten bidders'. It applies to emailed accounts, and to all bidders of a house that signs people in at its provider.
A broadcaster is not told which houses do, so there it applies to any house with a provider. Other tokens pay one more comparison for each bid.

| 200 accounts, at one gateway | At once | A second |
|---|---|---|
| Before | 200,200 | 40,000 |
| After | 16,201 | 2,200 |

`BidRatesTest` has those figures, and a storm of 300,000 such accounts in which nobody is refused or slowed.

**Cost.** While a flood uses up the house's allowance, an honest dealer's program in that house has only the human's pace. A token that staff issue for another id avoids that, unless the house signs people in at its provider.

## Memory

The last quarter of a gateway's budget was for any token. What is charged while the budget is in that quarter now counts against a share, which may hold twice what it leaves free. A house has two, as it has for a lane's time: one for staff and bidders with receipts, and one for the rest.
Below that quarter nothing is counted, so a watch pays one more read of the total.

A lot's state is shared by its watchers, so who pays for it took three tries on paper. A flat price for each watch would have cut an honest house's room tenfold while strangers flood. Repaying the state to whoever leaves last let two accounts pass states on for nothing.
So the lot's feed carries the debt of whoever began it, for as long as it lasts.

**Cost.** While strangers hold three quarters, one house's new bidders get two thirds of the rest, where they had all of it.

## What remains

These were weighed, and not built.

- **Nothing caps a sale's bidders.** A cap would let a stranger fill it, and so close the sale to everybody else. The house's share of the disks keeps this from other houses, and the rate above slows the keys.
- **A visit makes a gateway a guest.** In an open sale the account may bid, and its first bid is in time only because the visit took a lease. In other sales the gateway would have to ask the owner first, which is the round trip that the visit is meant to save.
- **The last 20 MiB of a ledger's room for watches** are for any token. A lane has one watch of a lot for all its clients, so the ledger cannot tell whose it is. It matters only once the other 140 MiB are full.
- **A stream's watches** keep the share that it had when it signed in, so a first receipt helps them only from the next sign-in.
- **Reads** are still limited for each account. A lane's time and an owner's are shared by house, so they crowd only their own.
