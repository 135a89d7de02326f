# A guest let lots close in a cell that had no gateway

**Found by** a separately run test of closing, on the real programs.

**How it showed.** One bidder read a lot of another sale, once, through another cell's gateway. The cell's own gateway then died. Twenty seconds later a lot was sold at its opening bid, though none of its bidders could reach Gavel.

**Cause.** Whether bidders had a way in was decided for the whole shard, and a guest counted like a gateway at home, for the five minutes of its visit.

**Fix.** A guest lists the sales that its bidders are using: for 10 s after a request, or while one watches. With no way in at home, the owner moves the next end of every other sale a second before it is due, and lets no hammer fall there. All sales get the usual grace when a gateway at home returns.
A guest also no longer makes a cell's only, sick gateway dispensable. Revoking that one would now have stopped the other sales' closes.

**Not chosen.** Counting only gateways at home is simpler, but a cell that has lost them would close nothing even after steering had moved all its bidders.

**Cost.** Guests' watermarks carry those sales' ids, and each bid at a gateway with a cell updates a map. A guest on 0.5.0 lists none, so it is no way in.

**Tests.** `GuestTest.aGuestWithBiddersInAnotherSaleIsNoWayInToThisOne`.
