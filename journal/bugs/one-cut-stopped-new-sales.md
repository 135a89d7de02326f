# One broken link could stop all new sales

**Found by** the simulator.

**How it showed.** A owned the directory and B every other shard, and only C reached both. Bids went on, but no sale could be made.

**Cause.** Nodes reported only straight to the directory's owner, which places a sale only in a shard whose owner it hears.

**Fix.** After 2 s of failed reports, `Reporter` has another node pass them on, and tries the direct way again every 2 s. Any node already passed on questions for the directory.

**Cost.** While the directory has no owner, every other report costs a second node a few attempts.

**Tests.** `AbsenceTest.otherwiseTheOwnersReportThroughTheNodeThatReachesBoth` replaces the test that pinned it.
