# Strangers could take all of a gateway's connections, or of a monitor port's

**Found by** reading. **Fixed but for one case.**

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

**What is left.** A browser cannot send a token with a stream's handshake, nor when it loads a page. So a new bidder's stream is still refused if the strangers
seem to have the bidder's own address, as behind a TCP balancer, or have one address each. Staff's and bidders' HTTP requests get in even then, and so does the Java client's stream, whose handshake bears its token (`LotStreamTest.aHandshakeBearsTheToken`).

| Rejected | Why |
|---|---|
| A cap for each address | A saleroom or a mobile carrier puts thousands of real bidders behind one. This was first taken to rule out using addresses at all, but they do no harm if they count only when the gateway is full |
| Admitting a stream on probation | A client takes an open stream for a working gateway, and stops looking for one with room |

**Tests.** `PlacesTest`, `FullGatewayTest` and `ExposedNodesIT.idleConnectionsKeepNoCheckFromTheMonitor`. `testing/known-issues/strangers_fill_connections.py` shows the rest.
