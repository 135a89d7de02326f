# Four waiting bids that the new holds missed

**Found by** a separately run test of [those holds](waiting-bids-lost-their-turn.md) and of [the wait for a gateway with no lease](../stragglers.md). Each bid was read in time, and lost.

| The bid | Cause | Fix |
|---|---|---|
| A file, just after the gateway's clock jumped | Tokens now wait for the clock to be checked, but only single bids waited with them | A file waits too |
| A second pipelined bid, at that time | It can go ahead only with a token that is known to be good | It keeps its date. No sender can make a clock jump, so none can park bids that way |
| One that joined a pipeline after a clerk's write had been answered, behind the bids that it had held up | The connection had forgotten the write | It remembers it until nothing waits |
| One from a stream that had only joined its sale, at a gateway that was then cut off | A join counted as use only with cells | It always counts |

**Cost.** A forged token of a provider can hold closes with a small file, as it could with a bid.

**Left at first.** A file too long to be read before its token is checked got 503 while the clock was in doubt. That was [fixed later](long-file-after-a-clock-jump.md).
A bid behind another house's write is dated at its turn, since that house must not keep the sale open. And a clerk's held bid delays its whole shard for up to 2.3 s; moving only its own sale's ends from the start was not tried.

**Tests.** `TokenClockTest.aFileAndAPipelinedBidHoldTheirSalesEndsMeanwhile`, and in `BidDatesTest`, `aBidBehindThoseThatAClerksWriteHeldUpIsHeldToo` and `aBiddersJoinIsAUseOfItsSale`.
