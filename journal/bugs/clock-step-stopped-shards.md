# With one ledger down, correcting another's clock stopped every shard

**Found by** a separately run test of 0.6.0, before its release.

**Cause.** A forward step of 10 s in the wall clock was taken for a machine that had been put back. The node became unproven, and then needed every member.

**Fix.** A running node [measures its absences](../absences.md) on the monotonic clock alone.

**Cost.** A machine whose monotonic clock stands still while it is suspended no longer notices that. Its peers notice their own absence.

**Test.** `AbsenceTest.aStepOfAWallClockStopsNoBareQuorum`.
