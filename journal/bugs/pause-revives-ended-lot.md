# A pause revived a lot whose end had passed

**Found by.** A separately run test that followed up a design review.

**How it showed.** A gateway stalled for 0.9 s across an end, and a clerk paused 0.3 s after it. On resuming, the lot ran
again and went to another bidder.

**Cause.** A pause stops the clock at the last final time, which was before the end.

**Fix.** In format 3 a pause waits while the sale has an end that is not final and came before the pause did. Later ends do
not count, or a run of closing lots could put a pause off for ever.

**Cost.** A pause can wait as long as a close does.

**Test.** `DelayedBidsTest.aPauseThatCameAfterAnEndWaitsUntilThatIsFinal`,
`FinalEndTest.aPauseAfterTheEndDoesNotReviveTheLot`.

**Wrong turns.** Dating the pause at its stamp would refuse delayed bids as `paused`, and a paused sale takes no gaps, so a
bid that had been turned away would lose its time.

The finder's script waits for the pause's answer before it wakes the gateway, so with the fix the stall grows into a gap, which rightly gives time back. With the pause sent from a thread, the script fails on 0.3.0 and holds on 0.4.0.
