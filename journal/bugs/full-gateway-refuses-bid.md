# A full gateway's 503 gave no time back

**Found by.** A separately run test that checked its record of clients' requests against the promises.

**How it showed.** A bid on a new connection, 0.5 s before the end, got `overloaded`. Its retry through another gateway got
`closed`.

**Cause.** Only the router tells owners of bids that were turned away, and `HttpConnection` refused before the router saw the
bid.

**Fix.** A connection over the limit may place one bid of up to 16 KiB, and is then closed. Reporting the refusal instead
would have needed the token checked first, and would move every end in the shard where taking the bid moves none.

**Cost.** Such a connection lives until its bid is answered.

**Test.** `GatewayLimitsTest.aFullGatewayTakesOneBidOnEachNewConnection`.
