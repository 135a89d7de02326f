# A corrected "plus one" was bound by the wrong bidder's limit

**Found by** a separately run test.

**How it showed.** Ada's 500 plus one was entered for Cy, whose limit was 500. Corrected to her, it still lost the tie.

**Cause.** A paddle's correction repeated who had stepped.

**Fix.** The tie is decided again if either side was corrected. A step is only ever added, since the price may not fall. Under the hammer it waits for a reopening.

**Cost.** None seen.

**Tests.** `StandingsTest.aCorrectedPlusOneTakesTheIncrementThatTheWrongLimitDenied`.
