# Deleting after the clocks jump

**Problem.** Three things are deleted for their age: sales by their house's period, the archive's history, and cold packs that are no longer used. If most clocks jumped years ahead, all three went within hours, including the history from which an operator could have gone back. A cluster cannot tell such a jump from having been switched off.

| Option | Verdict |
|---|---|
| Delete nothing until an operator confirms the time | It needs a command, and a forgotten word keeps erased names for good |
| Each shard notes a long step between two entries | It was designed first. But a shard with no open timed lot logs nothing, so every entry after a quiet week would be a jump. Daily entries would need a format, and would not cover the directory |
| The archive counts only time in which it has runs | It keeps no state, but does nothing for a cluster with no archive, and each round of the cold store would read every run |
| **Each node remembers the last time that it saw, and waits after a jump** | Chosen. It needs no format, and one test guards all three |

`ClockJumps` sees the agreed time of its node's shards, and saves it hourly. After a step of over two days it allows no deletion for as long as the step, and logs that.

**Why the wait ends at 30 days.** With no limit, clocks that began in 1970 and were then set right would keep erased names for over fifty years. Clocks that stay years out for a month, with every end and token showing it, still delete early.

**Cost.** A node that was really off for a week deletes nothing for a further week while it is an owner, and `in_force_from` does not show that. Each node makes one more small write an hour.

**What remains.** A jump of under two days deletes that much early. A node knows nothing of a jump from before it joined, nor of one during a restart in its first hour, so [those delete at once](bugs/new-ledger-missed-a-jump.md).

**Tests.** `ColdStoreTest.clocksThatJumpYearsAheadDeleteNothingForAMonth`, running and across a restart, and `ArchiveExpiryTest.clocksThatJumpYearsAheadLeaveTheTimeBeforeThatToRestore`. Both failed without it.
