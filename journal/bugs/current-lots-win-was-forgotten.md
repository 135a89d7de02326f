# A win of the current lot was told twice, or never taken back

**Found by** following the manual (the repeat), and by a separately run test of the clients (the missing `outbid`).

**How it showed.** A stream that watched current lots got `won` again after a renewed token, if another close had come between. If staff gave the lot to another buyer, it got no `outbid`.

**Cause.** Notices come from an unseen watch of the lot by name, which ended at the close and took with it what the bidder had been told. One remembered close for each stream hid the commonest repeat.

**Fix.** A watch of the current lot keeps that lot's own watch until another lot's takes its place. The remembered close is gone.
Keeping every won lot's watch would be simpler, but a stream would then never stop watching a sale, which decides its time, its leases and whether it is idle.

**Cost.** One more watch for each sale that a stream follows in this way. An adjustment's `won` may now come before the current lot's state.

**Tests.** `StreamNoticeTest.theCurrentLotsWinnerHearsThatItHasGoneToAnotherBuyer` and `aWinIsNotRepeatedAfterAnotherLotsClose`.
