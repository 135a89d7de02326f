# The Java client never reported a lead lost during a reconnect

**Found by** a separately run test of the clients.

**How it showed.** The listener heard `leading`, `stale`, a new price, and nothing more.

**Cause.** A new connection knows nothing of the old one's lead, and `LotStream` kept only versions.

**Fix.** `LotStream` asks for standings. If a new connection says that the same bidder no longer leads, it gives the listener
`outbid`.

**Cost.** Against a gateway before 0.4.0, the listener gets one `error` for each sign-in, and no such notice.

**Tests.** `LotStreamLeadTest.reportsALeadThatWasLostBetweenConnections`.
