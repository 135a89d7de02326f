# A bid's refusal showed a close that the books were about to overrule

**Found by** a separately run test of the recovery's fixes.

**How it showed.** Between a vouch and the reading of the books, a bid got `closed`, with the time and ask of a close from an uncommitted tail. No buyer was named.

**Cause.** Reads and watches are withheld then, but bids pass so that retries get their receipts, and `closed` is judged before `paused`.

**Fix.** A bid with a new key on a lot whose close is undelivered gets `paused`, like one on any other lot of the held sale. Hiding the answer at the owner would not do, since the key would keep it.
I first gave it 503 `recovering`. The simulator refused that at seed 212, rightly: it is not among a bid's answers.
A vouch is known only by its token, which stored logs have too. So the new owner logs `overrule_fully` first, and this and the other later rules of overruling apply from there.

Reads are now withheld in a restore's hold too. I had thought that a backup has only closes that stand. But one can be taken during a vouch's hold, or belong to another history than the books.

**Cost.** One test of a flag for each bid. A restored shard with unsettled lots shows none until its hold ends.

**Tests.** `OverruledTailTest.aNewBidIsNotToldOfACloseThatTheBooksMayOverrule`, and `RecoveryIT.aLateBookingHoldsAVouchAndThenOverrulesTheSurvivorsClose`.
