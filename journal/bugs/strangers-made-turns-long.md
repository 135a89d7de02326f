# A few strangers made a sound gateway look dead, and lots closed on its bidders

**Found by** a separately run test of the clients and guards.

**How it showed.** With no token and no fault, 1,000 streams repeated `watch`, or 20 bid under a forged token of the house's provider. Each kept within its rate.
Ordinary bids on that lane got `no_quorum` after up to 14 s, and all twelve lots closed on bids that had been sent 1 s early. Large forged bids also held the heap.

**Cause.** Each anonymous stream had an allowance, but the lane had none, and one turn reads every ready socket. A lane that is silent for 1.5 s is given up.
A bid that waited for keys also checked its token's signature again every 100 ms, and kept its parsed JSON.

**Fix.** Streams that are not signed in, or are over their rate, share 5,000 units in each turn (`Turnstile`). Past that, what they send is held undecoded (`Inlet`),
and fed 256 bytes at a time, round the streams. A new stream's first message goes ahead, since it may be a token. A token that no key fits is not checked again until
a fetch has brought keys, and waiting bids are kept as bytes, 4 MiB for a lane.

**Cost.** During a flood, an anonymous watcher's ping or watch waits for a round of the flood. So does a sign-in on a stream that is over 2 s old. With no flood there is one
more handler and a comparison for each read.

**What is left.** A flood of HTTP requests, or of very many signed-in bidders, can still lengthen turns. That is overload, and ends as [a gateway that looks dead](gateway-that-looks-dead.md).

| Rejected | Why |
|---|---|
| A rate for all strangers together | It would slow thousands of pages that return after a gateway's death, on a lane with nothing else to do. A budget for each turn leaves them the whole idle lane |
| Holding decoded messages | 16 KB of empty frames becomes thousands of objects |
| Not reading the sockets | Netty reads whatever was ready when the turn began |

**Tests.** `TurnstileTest`; `FullGatewayTest.aCrowdOfStrangersIsAnsweredInFullThoughItQueues` and `onlySoManyBytesOfBidsWaitForAProvidersKeys`. A separately run test's two floods
then had twelve receipts of twelve, each within 0.1 s.
