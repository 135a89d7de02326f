# With every sync over a second, owners were replaced again and again

**Found by** a separately run test that made each sync of every ledger 1.1 s longer.

**How it showed.** The token rose from 4 to 9 in 10 s and four bids of five got 503, though an owner is promised to stay if a quorum
would be as slow without it.

**Cause.** The rule for [slow disks](../slow-disks.md) compares a node with its peers. The older rule, that one sync of 1 s is a stall,
did not. The simulator's slow disks took at most 0.95 s.

**Fix.** A stalled leader stays while the pulses of a quorum without it report syncs at least half as long as its own. Half allows for
syncs that began later and for the age of a pulse. Its own figure grows while it is stuck, so it resigns once the others recover.
With the same fault on real processes, the token did not change, and five bids of five were decided, in at most 2.2 s each.

**Cost.** An owner that freezes beside disks that take 0.9 s is replaced after 1.8 s, not 1 s.

**Tests.** `SlowDiskTest.nobodyIsReplacedWhenEverySyncTakesOverASecond` and `anOwnerThatStaysStalledIsReplacedOnceTheOthersRecover`.

**What remained.** With a node down the owner still resigned, and a stalled follower did not stand. [Both were fixed later](no-election-on-slow-disks.md).
