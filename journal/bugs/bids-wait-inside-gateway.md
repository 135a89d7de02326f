# Bids that waited inside a gateway were dated late, or dropped

**Found by.** Separately run tests of the record and of a design review's leads. The stall was a known limit.

**How it showed.** A pipelined bid that was read 170 ms early got `closed`. A draining stream dropped a bid that it had read.
A bid written 0.6 s early to a gateway that was stalled for 1.15 s got `closed`.

**Cause.** A bid existed only from when it reached the router.

**Fix.** A pipelined bid [is placed when it is read](pipelined-bid-outlasted-its-hold.md). A
draining stream takes bids until it closes. After a stall of 0.5 s a lane holds its watermark while it catches up, and dates
what it reads with a span from the stall's start. A lot whose end lies in that span gets a short gap. Backdating those bids
instead would let one that was sent after the end win unanswered.

**Cost.** A close comes about 0.1 s later after a stall. Shorter stalls still count against the bidder, since a busy lane's
turns would otherwise extend lots in a storm. So does time in a socket that is not being read because of the client's own
backlog.

**Test.** `GatewayTest.aPipelinedBidIsDatedWhenItWasRead` and `GatewayDrainTest.aDrainingStreamAnswersEveryBidThatItReads`;
`FinalEndTest.aBidThatLayUnreadInAStalledGatewayMovesTheEnd`.

**Wrong turns.** My first version wrote `ticks -= isCatchingUp() ? 1 : 0`, where the call sets `ticks`. Java reads the left
side first, so the stall was forgotten at once.
