# Watches of lots that do not exist made a sale's reads fail with a false `no_quorum`

**Found by** a separately run test of access and limits.

**How it showed.** 60 streams with no token, each within its limits, watched made-up lots. Every read of a real lot of that sale
on their lane got 503 `no_quorum`, while bids got receipts.

**Cause.** A read of a lot and the start of a watch are both a confirmation, and `Rounds` had one queue of them for each sale. A
stream can queue 2,000 where a connection can queue one read. A waiter that never left the queue was failed as if the owner were silent.

**Fix.** Reads have a queue of their own, which takes every other turn, and their own limit of waiters. A waiter that is still
queued when its time is up gets `overloaded` if the owner has answered another round in the last second.

**Cost.** A crowd of reads can halve the rate at which a new owner is given a sale's watches. Such streams still delay the start of
other people's watches of that sale.

**Tests.** `WatchRoutingTest.aReadDoesNotWaitBehindACrowdOfWatches` and `aReadThatIsCrowdedOutIsNotToldThatThereIsNoQuorum`.
