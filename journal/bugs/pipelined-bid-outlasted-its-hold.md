# A pipelined bid was dated late, and then could be kept back by its sender

**Found by** three separately run tests of the record, each of the fix before.

**How it showed.** First, a bid that was read in time behind other requests on its connection was `closed`. Once such a bid kept its date, a bidder could use the wait,
by leaving answers unread or putting slow searches ahead:

- He parked three bids before a hard close, read the final price 1 s after it, let one go and closed the other sockets. He won, and nobody could answer.
- A parked bid that was 1.5 s old counted as slow news, so he moved a whole shard's ends by 87 s, until he chose to stop.
- Hammers in other sales took 11 s.

A stopping gateway also dropped a bid that it read after it had been told to stop.

**Cause.** A bid had a date from when it was read, but became irrevocable only when its turn came, and its sender controlled that turn.

**Fix.** A pipelined bid is placed as soon as it is read, and only its answer waits (`EarlyRequests`). Nothing is held or excused, so that code is gone.

**Cost.** A read that was sent ahead of the bid may already show it, and later bids too, so the receipt that follows can bear an older version. A separately run test counted 600 of 1,455.
States still never go back, and a receipt has always been the record of one moment. Both requests were sent before either was answered, so either order is a true one. To force the other, the bid would have to wait for the read, which is the fault above: that was built twice, under **Wrong turns**.
Starting the read sooner does not help, since it is evaluated only after a round of confirmation and its turn, and the owner keeps no older states. Nor can a client rely on the order, since a retry's receipt is as old as its first attempt.
A bid behind a write that no bidder can make, such as a new lot, may depend on it,
so it waits and is dated at its turn.

**A regression.** At first a bid also waited behind a registration, or if its body was chunked, and a separately run test had six of six refused as `closed` on a slow
link. A registration is now placed at once too, and so stays ahead of the bid. During an import it can be put off while the bid is not.
The same test found that a bid could overtake one that waited for a provider's key, and that tokenless bids filled the heap with their 401s. Only a command whose token
is already known to be good goes ahead now, or is overtaken.

**Wrong turns.** The first fix held the watermark for 2.3 s. Slow links outlasted that, so the second stopped the hold's time during "a fault", meaning a request that took
over 0.25 s. Anyone can make a search take that long. Both times I asked how long a sender could delay a close, and not what else they could do with the wait.

One chunked bid in 18 was still `closed` in that test's script, at a load average of 127. It did not repeat in 60 at a load of 30.

**A fourth test** wrote the bid, or its body, 5 ms after the request ahead. The socket was not read once anything waited, so the bid was dated when the answers ahead had gone.
It is now read on until 32 parts or 16 KiB wait, which adds that much to what a connection can hold.

That change dropped the last answers of a client that half closed after many bids, as a test of it found: Netty fails a channel that is told to read on after its input has ended.
`ProtocolDetailsTest.aClientThatHalfClosesAfterManyBidsGetsEveryAnswer` shows it.

**Still open.** A bid behind a write that no bidder can make is dated at its turn, and `BidDatesTest` pins that. Placing it at once would reorder two writes, which HTTP forbids.
Keeping its date is the first wrong turn again: anyone can send such a write, and choose when its 401 is read. The same goes for a bid behind a deeper backlog than the socket is read for.

**Tests.** `BidDatesTest`, and `GatewayTest.aPipelinedBidIsDatedWhenItWasRead`.
