# A pipelined bid's error came after 7 s

**Found by** a separately run test of the record.

**How it showed.** With no quorum, a bid behind three reads on its connection got its 503 after 7 s. The promise is 3 s.

**Cause.** The bid was placed at once, but answers go in order, and each read waited its own 2.3 s in turn.

**Fix.** After a 503, a read that stands ahead of a placed bid's answer gets 503 at once.

**Cost.** Such a read might have succeeded, if it was for another shard. Reads that succeed slowly, or go unread, still delay the answer behind them.

**Test.** `BidDatesTest.onceAReadHasFailedNoOtherWaitsAheadOfABidsAnswer`.

**Wrong turn.** At first any other answer ended that, so a 400 between two reads brought the 7 s back. It now lasts until the pipeline is empty.

**Rejected.** Starting all pipelined reads together would let one connection hold many answers in memory.
