# A re-offer that waits for a long strike parts its closing group

**Found by** a separately run test of the fix for [withdrawals behind a strike](withdrawal-behind-a-strike.md).

**How it showed.** Two lots shared a group and an end. One was offered again 0.45 s before it, while 60,000 bids on a third were replayed. The re-offer got two more minutes, and the other lot was sold at the old end, four times in four.

**Cause,** by reading. That fix judges the corrected lot by when the command came, but `ClosingGroups` still judges its fellows by the present time. Before the fix the re-offer was refused and the wrong bid won, which was worse, so the fix stays.

**Open.** No fix has been tried. The lead is to judge the fellows by the same time.

**Test.** `LongStrikeTest.aReofferThatWaitsPastItsLotsEndStillLeavesItsGroupBehind` pins it.
