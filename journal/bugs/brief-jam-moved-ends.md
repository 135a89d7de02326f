# A brief jam at a door moved ends, though it kept no bid out

**Found by** the full-size storm with two gateways and no fault.

**How it showed.** Ends moved by a few seconds in three of four runs, and no log said why.

**Cause.** Any wait of 0.5 s for a handshake earned a gap for every sale that was due in the next 4 s.

**Fix.** [The close waits, and the end moves only for a bid that was kept out](../waiting-for-a-door.md). A lane logs each jam.

**Cost.** Such a close is up to 1.7 s late.

**Tests.** `JammedDoorsTest.aBriefJamThatKeepsNoBidOutOnlyDelaysTheClose`, `oneThatGotInBeforeTheEndMovesNothing` and `oneThatDidNotWaitIsStillLate` failed before.
