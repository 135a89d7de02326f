# A platform's buyer paid a rise that came after the bid

**Found by** a separately run test.

**How it showed.** Results named the buyer of a lot that a paddle had won. Taking 10 off the hammer price then added 66.50 to the total.

**Cause.** An adjustment looked for a bid under the present buyer's id, and a platform's buyer has none.

**Fix.** `Standings.paddleBehind` finds the paddle from the lot's list of buyers, so it also works for results that 0.7.0 applied.

**Cost.** None seen.

**Tests.** `StandingsTest.aPlatformsBuyerKeepsTheTermsOfItsPaddlesBid`. `TwinTest` finds it too, but only in about one seed of a few hundred.
