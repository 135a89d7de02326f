# Unfinished requests with long headers ended a ledger or the receiver

**Found by** a separately run test of access and deployment.

**How it showed.** With no credential, about 180 connections ended the receiver, and under 900 to a `--monitor` port ended a ledger.

**Cause.** The JDK's HTTP server keeps up to 380 KB of headers for each connection, and the monitor had no limit on connections or time.

**Fix.** Both take 16 KB of headers. A TLS connection with the longest headers and body then measured 121 KB. The monitor takes 256 connections and
gives a request 5 s; the receiver takes [what its heap holds](receiver-dies-of-backlog.md), and gives a request 15 s.

**Cost.** Whoever can reach these ports can still occupy their connections for as long as they keep at it.

**Tests.** `ExposedNodesIT` sends a long header to each port.
