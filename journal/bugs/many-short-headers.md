# Requests with thousands of short headers ended a gateway or the receiver

**Found by** a separately run test of the clients and guards.

**How it showed.** With no token, 900 connections to the receiver, or 10,000 to a gateway, each sent about 5,300 lines of `a:b` and withheld the body.
The process ran out of heap.

**Cause.** A head was limited in bytes, but each line becomes several objects. The receiver had been safe until it moved from the JDK's server, which
counts lines, to Netty.

**Fix.** `HttpHeads` gives every port the same limits, and counts headers and trailers as they are decoded: 100 of each.

**Cost.** A request with more headers gets 400, or a closed connection from the receiver.

**Tests.** `FullGatewayTest.aConnectionHoldsOnlySoManyHeaders`, `ReceiverTest.hangsUpOnManyShortHeaders`.
