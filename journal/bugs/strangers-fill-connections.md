# Strangers could take all of a gateway's connections, or of a monitor port's

**Found by** reading.

**How it showed.** One address opened streams up to `--max-connections`. New streams and staff's requests then got 503 `overloaded`.
On a ledger's `--monitor` port, 256 idle connections kept health checks out.

**Cause.** Connections were counted for the whole process, first come, first served.

**Fix.** `Places` counts each connection against a person once it has shown a token, and otherwise against an address. Nothing changes while there is room.
When there is none, the client that holds most gives its oldest up to one that holds fewer. A person's first 16 count for nothing, so they outrank every
stranger and are never taken. The loser keeps at least as many as the winner, so two crowds do not chase each other. The monitor port now runs on the receiver's
server, which already closed the oldest connection of the busiest address.

**Cost.** A full gateway closes one anonymous stream for each newcomer of higher rank, and that may be a room's display, which then reconnects. A lock and a few map
operations for each connection, and none for a bid on one that is known. The monitor's `/metrics` is now always plain Prometheus text, uncompressed.

**Two regressions,** from a separately run test. At first the newest connection gave way, to spare a room's display, but that was often a bidder's which had yet to send
anything. An HTTP connection that loses its place now also keeps its one bid. And the monitor port stopped answering checks that half close or have an absolute target.

**Pages' streams.** A browser can give a handshake no `Authorization` header. So a bidder's new stream was still refused if strangers filled the guests' places too, and seemed to have her own address,
as behind a TCP balancer, or had one address each. A page that is refused now offers its token as a subprotocol, and is ranked by it as the Java client is.
A gateway of 0.5.0 selects no subprotocol, for which a browser fails the handshake. So only every other try bears the token, and never the first.
In Chromium, against a gateway of 20 places and 70 strangers who kept dialling from the same address, the stream had not got in after 10 s in three tries of three. Now it took 0.2 to 0.6 s.

**The page itself.** A browser that asks for it has no token to send, so no rule can prefer it to a stranger. We first took that for a proof that nothing could be done.
But it need not be preferred. A page is one request, which a full gateway had already accepted and read in order to refuse it. Now it sends the page instead, to anyone, and then closes.
The address's rate and the room for large answers still bound that, and the cost is the page's bytes in place of a refusal's.

| Rejected | Why |
|---|---|
| A cap for each address | A saleroom or a mobile carrier puts thousands of real bidders behind one. This was first taken to rule out using addresses at all, but they do no harm if they count only when the gateway is full |
| Admitting a stream on probation | A client takes an open stream for a working gateway, and stops looking for one with room |

**Tests.** `PlacesTest`, `FullGatewayTest` and `ExposedNodesIT.idleConnectionsKeepNoCheckFromTheMonitor`. For the pages, "every other handshake with a gateway that refuses them bears the token".
