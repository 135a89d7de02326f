# A waiting either/or bid lapsed although its client was free in time

**Found by** reading, when either/or bids were built.

**How it showed.** Ada was outbid on lot 1, and lot 2 closed without her waiting bid. It took a strike or an import across that end, or only two lots that ended together and a rival's bid in the last moment.

**Cause.** The bid counted from when it was placed, and its queue waited for a strike, an import and any end that was not yet final.

**Fix.** [It counts from when its client was freed](../dating-waiting-bids.md).

**Cost.** While a freed client waits for a strike, so do the sale's closes.

**Tests.** `StandingsTest.aWaitingBidCountsThoughItsLotEndsDuringALongStrike`, and in `DelayedBidsTest`: `aClientWhoIsOutbidAtTheLastMomentIsInTimeForALotThatEndsWithIt`, `oneWhoIsOutbidAfterItsEndIsNot` and `aWaitingBidIsPlacedDuringAnImport`.
