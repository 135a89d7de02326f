# A client that half closed had its bid placed, and never got the receipt

**Found by** a separately run test of the clients.

**How it showed.** None of 20 copies sent as `nc -N` sends them was answered.

**Cause.** The end of input closed the channel.

**Fix.** While a small command is being answered, a half close leaves the channel open until the answer is written.

**Cost.** A cancelled copy of a bid keeps its connection until it is answered. Reads and large uploads still take a half close for
the client's leaving, since the two look alike and their work should stop.

**Tests.** `ProtocolDetailsTest.aClientThatHalfClosesAfterABidGetsItsReceipt`.
