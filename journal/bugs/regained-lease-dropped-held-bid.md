# A gateway that regained its lease lost the bids that it held

**Found by** a separately run test of [the wait for a held bid](held-first-bid-was-not-awaited.md).

**How it showed.** A gateway woke from a long freeze, read bids 0.4 to 1 s before their lots' ends, and held them while it fetched a provider's keys. Its lease came back during the 1.3 s wait. The lots closed at that moment, and the bids got `closed`.

**Cause.** That wait was only for lanes with no lease. A new lease does not cover an earlier bid, since the shard's watermark has passed it and never falls.

**Fix.** A sale also waits, for the same 1.3 s at most, for a leased lane's bid that the watermark has passed.

**Test.** `RegainedLeaseTest` failed before in four of its six cases. The script that found the bug passed on real processes, in one run in which the lease came back during the wait.
