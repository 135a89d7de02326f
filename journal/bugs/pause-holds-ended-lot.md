# A pause just after an end kept that lot from closing

**Found by** a separately run test of the auction rules, on real processes.

**How it showed.** The lot refused bids as `closed`, but stayed `open` with no settlement for the whole pause. With the pause aimed at the end, that befell 13 and 18 of 40 lots.

**Cause.** A close follows its end by an entry or two, and a paused sale had no timer at all.

**Fix.** From format 5, a sale that staff have paused still closes the lots that ended by the pause. One that a recovery has paused does not, since it may have lost the bids that extended them.

**Tests.** `ClosingTest`, and the twin in `TwinTest`.
