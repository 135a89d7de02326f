# A new owner chained its archive to a run that could not be read

**Found by** `ArchiveTest.anOwnerThatCannotReadItsShardsSnapshotTakesAnother`, when a change of timers moved a hand-over by a few milliseconds.

**How it showed.** After old objects had become unreadable, a shard's status said that it was restorable, and it was not. The test's script failed in 1 of 100 seeds before
that change, and in about half after it.

**Cause.** An owner found the damage, wrote a run with a new snapshot, and handed over before it had logged a note of that run. Its successor checked the archive's last run, which was sound.
But it chained its own to the run in the last note, which led back to the damage.

**Fix.** `Succession` checks both chains, and the owner takes a snapshot if either is unreadable.
