# A later sealed bid won a tie once a limit had cut it

**Found by** reading, when the sealed book was designed.

**How it showed.** Ben left 240, and Ada then 500 under a limit that fell to 250. She led at 240.

**Cause.** Bids were played by their uncut amounts.

**Fix.** A bid that its limit cuts is filed again under that amount and its old sequence.

**Cost.** One more write for each such bid.

**Tests.** `TwinTest`, which fails with this fix taken out, and `StandingsTest.aSealedBidThatALimitCutsToAnEarlierOneLosesTheTie`.
