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

## Behind a proxy

No choice of victim helps, but the flood need not be accepted so fast. At the limit, the port now stops accepting until the connection that would be closed is 0.5 s old. New ones wait in the kernel's queue, in order, and each that is let in has time to sign a request.
It does so only for an address from which a ledger has signed, or for any until one has. So a flood from elsewhere keeps no ledger waiting, and a ledger's monitor port never waits.

The alternatives were to read a PROXY header, or to give the ledgers a port of their own. Both need an option, and would have left the default as it was.

**Cost.** In a flood through the proxy, the receiver accepts about 2,000 connections a second, and a ledger's new one waits its turn. If the flood overflows the kernel's queue, the proxy must dial again.

**Tests.** `ConnectionsTest`, and `HttpPortTest.aFloodFromItsOwnAddressCannotCloseAConnectionThatIsStillInItsGrace`.
