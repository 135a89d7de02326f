# A re-offer that waited for a long strike parted its closing group

**Found by** a separately run test of the fix for [withdrawals behind a strike](withdrawal-behind-a-strike.md).

**How it showed.** Two lots shared a group and an end. One was offered again 0.45 s before it, while 60,000 bids on a third were replayed. The re-offer got two more minutes, and the other lot was sold at the old end, four times in four.

**Cause.** That fix judged the corrected lot by when the command came, but `ClosingGroups` still judged its fellows by the present time.

**Fix.** The fellows are judged by [the same time as a pause](pause-behind-a-strike.md).

**Cost.** None.

**Test.** `LongStrikeTest.aReofferThatWaitsPastItsLotsEndTakesItsGroupAlong`.
