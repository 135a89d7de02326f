# A viewer could rank a sealed book

**Found by** a separately run test.

**How it showed.** A re-offer logged its `bid_held` events from the highest down. With five known bids, a viewer read Ada's maximum exactly.

**Cause.** The book is filed by amount, and was moved in that order.

**Fix.** The rows are first filed again under one amount, which leaves them in the order of entry, and are then moved. One event for the whole book was rejected: the history would lose who has a bid on the new lot.

**Cost.** One more write and delete for each bid of a carried book.

**Tests.** `TwinTest`, which fails with this fix taken out, and `StandingsTest.aLongBookIsCarriedInTheOrderOfEntry`.
