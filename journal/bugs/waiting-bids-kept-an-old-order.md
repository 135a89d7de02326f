# Waiting bids kept the order of bids that were cancelled

**Found by** a separately run test.

**How it showed.** The clerk entered lot 3, cancelled it, and entered 2 and then 3. Lot 3 was placed first, and the bid on lot 2 lapsed.

**Cause.** A lot kept the place at which it first joined its group.

**Fix.** It moves to the end when a bid is entered for it and none is waiting.

**Cost.** None seen.

**Tests.** `TwinTest`, which fails with this fix taken out.
