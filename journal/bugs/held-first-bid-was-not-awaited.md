# An end passed a bid that the owner had been told of

**Found by** checking the argument that an owner [has heard nothing](../stragglers.md#what-remains-and-why) of a sale's first bid at a gateway with no lease.

**How it showed.** In the simulator, such a gateway read a bid 1 s before the end, and held it for 1.2 s, as it does while it fetches a provider's keys. Its watermarks named the bid's sale, yet the lot closed without it.

**Cause.** Only sales in use waited for a lane with no lease. A sale is in use once its shard is known and a bidder's token has been checked, and a held bid may lack either.

**Fix.** A sale also waits, for the same 1.3 s at most, for any bid that such a lane says it holds. That includes a gateway of another cell, if it has a link to the owner.

**Cost.** A forged token can delay its sale's close at such a gateway too, though by less than at a healthy one.

**Tests.** `LostLeaseTest.itAlsoWaitsForAFirstBidThatSuchALaneSaysItHolds` and `GuestTest.soDoesOneThatItSaysItHolds`.
