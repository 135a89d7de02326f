# A new ledger missed a jump of the clocks, and deleted a sale

**Found by** a separately run test, on real processes.

**How it showed.** A house kept sales for 400 days, and all clocks came back 1,000 days ahead. A ledger in its first hour deleted a sale that had just ended. So did the replacement of a ledger that had noticed the jump.

**Cause.** [The guard](../clock-jumps.md) saved the time that it had seen only after an hour, and each node knows only of its own jumps.

**This is open.** Saving the first time that a node sees cured the first hour, on real processes too, for one more flush at a first start. That was undone.

The extra flush shifts the simulator's random draws, and three tests then went wrong. `InvitationTest`'s set-up could not find a new sale after its 200 ms, and one close in `QueuedLaneTest` came after 56 ms, just over its bound. `HousesApartTest` no longer caught its planted bug.
So those hold only for their own draws. They must be traced and made to hold on any seed, with no wider limit, before the fix returns.

For the replacement, the wait would have to pass between peers, or lie in the directory. Neither has been tried.

**Test.** `ColdStoreTest.aJumpAcrossARestartInALedgersFirstHourStillDeletes` pins it.
