# A token in the handshake got a bidder past the limit on streams

**Found by** a separately run test of the stream.

**How it showed.** One bidder opened 3,100 streams at a broadcaster, with 2,000 watches each. Another bidder's page was then refused 32 of
its 48 lots, and a visitor's page all of them. At a gateway it took a handshake with a body of one byte.

**Cause.** A sign-in skipped the count if the place was already that bidder's, and trusted the handshake to have checked. A broadcaster's
handshake never did. A gateway's did only if `Entrance` took the request for a handshake, which was a narrower test than the upgrade's own.

**Fix.** A sign-in counts the bidder's other places, however this one was got. Both programs also check at the upgrade itself, through
`Place.requireRoomForStream`. A stream that renews its own bidder's token is never refused, or a burst of HTTP connections could sign it out.

**Cost.** One reference for each connection.

**Tests.** `aTokenInTheHandshakeGetsABidderNoFurtherStream` in `BroadcasterTest` and `StreamSignInTest`, and
`PlacesTest.aStreamSignsInOnlyWithinItsBiddersLimitButMayAlwaysRenew`.
