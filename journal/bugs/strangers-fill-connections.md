# Strangers can take all of a gateway's connections, or of a monitor port's

**Found by** reading. **Still open.**

**How it shows.** One address opens streams up to `--max-connections`. New streams and staff's requests then get 503 `overloaded`. A bid
over HTTP is still taken, once on each new connection. On a ledger's `--monitor` port, 256 idle connections keep health checks out.

**Cause.** Connections are counted for the whole process, first come, first served.

**Options, none built.**

| Option | Why not |
|---|---|
| A cap for each address | A saleroom, or a mobile carrier, puts thousands of real bidders behind one address, and a TCP balancer puts all of them there |
| A share kept for those with a token | A browser cannot send one with its handshake. A newcomer would need admitting on probation, and a flood then fills the probation places |
| Drop an anonymous stream for each newcomer who signs in | The same probation, and the room's display is anonymous |

A balancer that sees addresses and history is better placed. The monitor port belongs on a private network, and the JDK's server has no hook
between accepting a connection and reading its request.

**Tests.** `known-issues/strangers_fill_connections.py` and `known-issues/monitor_port_filled.py`.
