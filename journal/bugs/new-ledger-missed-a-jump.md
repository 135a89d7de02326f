# A new ledger missed a jump of the clocks, and deleted a sale

**Found by** a separately run test, on real processes.

**How it showed.** A house kept sales for 400 days, and all clocks came back 1,000 days ahead. A ledger in its first hour deleted a sale that had just ended. So did the replacement of a ledger that had noticed the jump.

**Cause.** [The guard](../clock-jumps.md) saved the time that it had seen only after an hour, and each node knows only of its own jumps.

**Fix.** It saves the first time that it sees. The drill of retention periods had relied on the gap, and now skips its days in steps of 46 hours.

**Left.** The replacement. The wait would have to pass between peers, or lie in the directory, and neither has been tried.

**Cost.** One more flush at a ledger's first start.

**Test.** `ColdStoreTest.norDoTheyInTheLedgersFirstHour`.
