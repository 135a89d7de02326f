# A cancelled buyer's bid set the next buyer's price

**Found by** a separately run test of the auction rules, on real processes.

**How it showed.** A hand bid 1,000, was named at the hammer, and never paid. The second offer opened at 1,000 with nobody leading, and the next buyer paid 1,100 where 320 was due. Conversely, an underbidder whom an adjustment had named by mistake lost his bids.

**Cause.** The replay dropped the bids of everyone who had ever been the buyer, by the bidder in each event. A hand's event has none.

**Fix.** From format 5, the leading bid counts as that of the buyer whom the hammer named. The bids that are dropped are the winner's, and those of whoever had the lot when a sale was cancelled.

**Cost.** The same hand's earlier bids have no name, so they stay.

**Tests.** `RoomReplayTest`.
