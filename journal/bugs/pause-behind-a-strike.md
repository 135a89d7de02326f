# A pause that waited for a long strike let a lot be sold

**Found by** a separately run test of the fix for [withdrawals behind a strike](withdrawal-behind-a-strike.md).

**How it showed.** A pause was sent 0.45 s before a lot's end, while 60,000 bids on another lot were replayed. It got 200 about 1.8 s after the end, and the lot was sold, three times in three. With no strike the lot stays open.

**Cause.** `Sales.pause` stopped the clocks when the pause was logged again, and not when it first came. The close that had waited for it then went ahead.

**Fix.** From format 5, a pause stops the clocks at its arrival, also if it waited for an earlier end to become final. Bids that were accepted meanwhile stand.
It must not revive a lot whose end someone has been told of. So each sale keeps the latest end that a close or a refused bid has shown to have passed, and `Shard.movableAfter` gives the later of that and the arrival.
[A re-offer's group](reoffer-behind-a-strike-parts-a-group.md) and [a save that moves an end](withdrawal-behind-a-strike.md) are judged by the same time.
At first [a gap during the wait](gap-during-a-waiting-pause.md) changed the spacing of lots.

**Not built:** letting a pause go ahead of the strike, as it does of an import. Bids that wait for the strike keep earlier ends from becoming final, so a pause in a busy sale would still wait.

**Cost.** One time in each sale's record, and a comparison for each event. `paused_at` can be earlier than a bid that was accepted while the pause waited.

**Tests.** `LongStrikeTest.aPauseThatWaitsPastALotsEndStopsTheClocksWhenItCame` and `aPauseGoesBackNoFurtherThanAClose`.
