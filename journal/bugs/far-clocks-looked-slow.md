# One wrong clock made a spanning shard's time 140 ms slow

**Found by** a separately run test of regions.

**How it showed.** With replicas in three regions and one clock a minute slow, closes in the simulator were seen 438 to 448 ms after their ends.

**Cause.** The shard then goes by its furthest replica's clock, and that reading was as old as its journey.

**Fix.** A far peer's reading is moved on by half its usual round trip. The same closes now take under 350 ms.

**Cost.** Such a reading used to err only late. It can now err early, by half the difference between the two directions of a link. That takes a quorum of readings to matter, and pages count down by the shard's time anyway.

**Tests.** `DistanceTest.oneSlowClockMakesNoCloseLate`, which failed before, and `WallClocksTest`.
