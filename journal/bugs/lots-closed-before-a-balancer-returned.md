# Lots closed before a balancer had taken a gateway back

**Found by** reading, and listed as a limit with [the slow balancer](lots-closed-behind-a-slow-balancer.md).

**How it showed.** A gateway that had failed `/readyz` counted as a way in as soon as owners heard it again, though its balancer sent it nobody for some seconds more. And one request that bypassed the balancer made a new gateway count.

**Cause.** A gateway joined only once, and any request was taken for proof.

**Fix.** A gateway that has been unready for 1 s joins again: it counts from its next client request, or once it has been ready for its drain time, which is how long its operator says that the balancer takes to notice a change. If `--balancer` names the balancer, only requests from there count.

**Not chosen.** Waiting a minute, as for a new gateway, would hold up bidders who are all on streams for that long after every outage of the ledgers.

**Cost.** After such an outage, lots close up to 5 s later if no HTTP request comes.

**What remains.** A balancer that fails is not noticed, since no requests is also how a quiet sale looks. Probing the public address was not built: many networks do not let a gateway reach it, and no lot would close there.

**Tests.** `WayInTest`, of the gateway.
