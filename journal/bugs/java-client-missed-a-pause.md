# The Java client could not see a pause

**Found by** a separately run test of the clients.

**How it showed.** A paused lot came as `open` with its old end, so a program counted down to zero on a clock that had stopped.

**Cause.** `LotState` lacked `paused_at`, the fair warning's end and the links of a re-offer, and unknown fields are skipped.

**Fix.** It has all four.

**Cost.** A program that constructs or deconstructs a `LotState` must name them.

**Tests.** `LotStreamTest.showsThatALotsClockHasStopped`.
