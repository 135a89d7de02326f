# Lots closed while the balancer was down

**Found by** a review, and [listed as a limit](lots-closed-before-a-balancer-returned.md).

**How it showed.** A gateway whose balancer had died went on telling owners that it was a way in, so lots closed while nobody could bid.

**Cause.** We looked only at clients' requests, and a quiet sale has none. But a live balancer also checks `/readyz`, whether or not anybody bids.

**Fix.** A gateway learns the interval of the checks on its `--checks` port, at first only once they had gone on for 10 s, [which was a bug](new-gateway-never-missed-its-balancer.md). After two intervals and a second without one it is no way in, and logs a warning.
When they return it joins as after failing `/readyz`, and the time is given back. A client's request by way of the balancer counts as a check, and 35 s of such show that the checks were turned off. At first [other requests counted too](request-round-a-dead-balancer.md).

**A first version** forgot the checks at the first request that came without them. A separately run test with HAProxy showed that a balancer passes clients before its first check, and after its last. A second failure within 10 s, or a soft stop, then went unnoticed for good.

**Not chosen.** Checks on the clients' port are not counted, since scripts and people make them too, and stop when they like.

**Cost.** If checks are turned off for good, lots can stay open until clients have kept coming for 35 s. A gateway that stalls for 3 s counts again only from its next request, or after its drain time.

**What remains.** In each of these a gateway receives exactly what it would in a quiet sale behind a sound balancer, where lots must close:

- The first 3 s of a failure, with the bundled HAProxy settings.
- A balancer that goes on checking and passes no clients, or one whose checks another makes, as Kubernetes does. That is now noticed [if it had bidders](../lost-bidders.md).
- One that takes over a minute to use a new gateway, or longer than the drain time to take one back.

Likewise, a request that bypasses a balancer cannot be told from one that came through it, unless `--balancer` names it.

**Tests.** `BalancerChecksTest`, and the gateway's `WayInTest`, which also pins what remains.
