# A lot re-offered during a pause ended late by up to the length of the pause

**Found by** a separately run test of the rules.

**How it showed.** After a pause of 25 s it ended 20 s after its neighbour.

**Cause.** Its two minutes ran from the present, and the resume then added the whole pause.

**Fix.** In format 3 they run from the moment at which the sale's clocks stopped.

**Cost.** None seen.

**Tests.** `TimetableTest.aLotReofferedInALongPauseEndsWithItsNeighbour`.
