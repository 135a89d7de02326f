# In a live sale the hammer overtook a bid that had been read in time

**Found by.** A second separately run test of the record.

**How it showed.** One gateway's link to the owner blinked for 0.9 s during a fair warning. A bid of 500 that it had read got
`closed`, and the lot was sold for 100. With a quorum lost for 3 s, a retry after a 503 met the same.

**Cause.** Only timed lots waited for watermarks.

**Fix.** `Hammers` keeps a hammer or a pass out of the log until every lane's watermark has passed its arrival, and 2 s have
passed since a bid was turned away or a silent lane was given up. A bid that gets in makes the command stale, by the rule
that was already there, so no format changes. A retry [has a place of its own](retried-hammer-overtook-bids.md).
Lanes that hold it up for 10 s stand down.

**Cost.** A hammer takes one more round trip. After a gateway dies it waits up to 3.5 s, and while a shard turns bids away no
hammer falls in it.

**Test.** `LiveHammerTest`.
