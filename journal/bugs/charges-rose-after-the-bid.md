# A buyer paid more than the total that they had confirmed

**Found by** reading, and then shown by a separately run test of the bidder's page.

**How it showed.** A bidder confirmed at most 257.60, the premium was raised, and they were invoiced 284.00.

**Cause.** Terms were frozen at the close, not at the bid.

**Fix.** In format 3 a sale keeps the charges that it replaces once it has a bid, and a lot notes which were in force at its leading bid.
The close uses those if they come to less, and so do its adjustments.

**Cost.** Nothing while the charges never change, since the lot's number is then 0; otherwise two or three bytes a lot and one read a close.
A bid from before the upgrade counts as made under the terms at the upgrade.

**Tests.** `ChargesAtTheBidTest`.

**Rejected.** Refusing a rise while lots have bids. A house could then not correct a mistyped premium until its last lot had closed.
