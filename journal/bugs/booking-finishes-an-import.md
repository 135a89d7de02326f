# A recovery's booking finished a whole import or strike in one entry

**Found by** a separate review of the code.

**How it showed.** A booking for a sale whose import had been committed moved all of the remaining rows at once. With a strike of 30,000 bids, the one entry took 337 ms where a step should take 2.
What an entry changes stays in memory until it ends, so a large enough import would stop every replica, and again at each start.

**Cause.** A booking may close a lot that has yet to be moved into place, or either lot of a strike. It cannot wait as staff's commands do, because the entry that ends the recovery follows it.

**Fix.** Whoever gives the bookings first logs one `carry_on` for each remaining step: the shard's owner after a vouch, and `gavel restore` on its own disk.

**Rejected.** Waiting for the sale's timer, which takes the same steps. A restore has no timers running, and their command also closes lots, which must not happen before the books are read.

**What is left.** A shard that is still in format 4 has no such command, so there the booking does the work itself, as its replicas of 0.5.0 do.

**Test.** `BookingDuringImportTest`, for both paths. It replaces a test that gave the booking straight to the rules.
