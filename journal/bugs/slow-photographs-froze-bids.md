# A slow store of photographs froze a whole gateway

**Found by** a separately run test of the connectors. The second part was found by a review of the design.

**How it showed.** The store took 3 to 7 s for a read, while visitors browsed more photographs than the cache holds. Another house's bids
waited 6 to 16 s.

**Cause.** The store was read inside the cache's loader, which holds a lock on part of its map. A lane that looked in the cache also evicted
from it, and waited for that lock.

Separately, one stranger's requests for ids that do not exist could take all 16 readers and their whole queue.

**Fix.** The store is read outside the cache, and a crowd shares one read through a map that no lane touches. `ArchitectureTest` forbids
loaders in the gateway's caches, but for three that only make a counter. Senders [take turns](../call-reservations.md) at 24 readers, of
which one gets at most 16.

**Cost.** Up to 16 more threads, which end when idle.

**Tests.** `PhotographStoreTest.aReadThatHangsHoldsNoLockOfTheCache`, and
`EveryRouteUnderStallsTest.oneStrangersReadsKeepNoOtherFromTheStoreAndAreSkippedOnceAbandoned`.
