# One ledger whose clock was being corrected closed lots up to 1.9 s early

**Found by** a separately run test of the core, with a preloaded library that slewed one process's clocks.

**How it showed.** The owner's clock was 10 s slow, and was corrected at 8.3%, which is chrony's default limit. Lots closed 0.3 to 1.9 s before their ends, and the status was healthy.

**Cause.** A shard's time runs on the monotonic clock, which Linux slews along with the wall clock. The quorum pulled it back by only 5%.

**Fix.** It is pulled back by 12.5%, which outruns the 10% that Linux allows.

**Cost.** A shard whose time is ahead runs slower meanwhile, and is right sooner.

**Tests.** `ShardClockTest.aMonotonicClockThatRunsATenthFastDoesNotTakeItAhead`. The test of running slow has new figures, for the new rate.
