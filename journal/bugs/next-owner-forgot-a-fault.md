# The next owner forgot a fault whose crowd had yet to arrive

**Found by** a second reading of `DoorsTest`. The fix for [a jam's renewed time](hand-over-renewed-a-jams-time.md) had changed one case, so that its jam began before the hand-over and not after it.

**How it showed.** Only in that scripted test. No gateway took clients for 6 s, the shard changed owner by plan a second after they were back, and then one door of three jammed. The new owner kept no outage open, so lots could close while the crowd was still queueing.

**Cause.** An owner logged a fault's time only once a jam had followed it. An expired lease changes the table of leases anyway, and a failover shows in the log, but the gateways' return does neither.

**Fix.** The owner logs the time with the fault's own gap.

**Cost.** One more table in the log for each fault while lots are open, and at most one in 2 s.

**Test.** `DoorsTest.soItDoesIfTheJamBeginsOnlyUnderIt`. Its first form passed without the fix, since the outage's own gap was the last line and had the expected words. It now requires a gap during the jam.
