# A replica that the quorum needed got 512 KiB a round trip

**Found by** a separately run test.

**How it showed.** New York missed 32 MB and returned, and London died. Hong Kong, 280 ms away, owned the shard only after 16 s.

**Cause.** A replica that is behind gets two appends a round trip, so that new entries go first. That grew only if it was not gaining, and with no quorum it always gains.

**Fix.** While the replicas that are current make no quorum, `CatchUpWindow` doubles the window each round trip until appends begin to queue. The first receipt now came after 3.2 s.

**Cost.** Other shards' heartbeats can wait behind that for about half an election timeout.

**Tests.** `ServingQuorumTest.aReplicaThatTheQuorumNeedsCatchesUpAsFastAsItsLinkAllows` took 18 s before. `thatDoesNotFloodANarrowLink` guards the other side.
