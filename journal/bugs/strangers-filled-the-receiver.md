# Anyone who reached the receiver could stop settlement

**Found by** reading the fix that limited its connections.

**How it showed.** A thousand idle connections, with no credentials, left none for the ledgers.

**Cause.** The JDK's server closes every new connection at its limit, and has no way to tell connections apart or to close a chosen one.

**Fix.** The receiver serves with Netty. At the limit it closes the oldest connection that has brought no signed request, from the address with most such. A limit for each
address would not do: behind a proxy all share one, and a ledger rightly opens 256.

**What is left.** Behind a proxy, a flood that turns over every connection faster than one handshake can still close a ledger's new connections.
No choice of victim can prevent that. Until its signed request has come, a ledger's connection has the proxy's address and a handshake that anyone can copy, so strangers can make every candidate look like it. Sparing the young ones
refuses the ledger at the door instead, and a random choice harms it at rates that do not today. A connection that has brought one signed request is safe.

**Cost.** A body over 16 KB gets a 413 with no problem document.

**Tests.** `ConnectionsTest`, and `ReceiverTest.strangersAtTheLimitOfConnectionsGiveWayToALedger`.
