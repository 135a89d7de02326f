# Lots sold behind a dead balancer that made no checks

**Found by** a review, and long listed as a limit.

**How it showed.** Every bidder lost their connection 7 s before an end, and the lot closed on time.

**Cause.** A gateway watched only the balancer's checks of its own port, and many balancers under Kubernetes check the machine instead.

**Fix.** [The sudden loss of all its clients](../lost-bidders.md) now shows it too.

**Cost.** Bidders who feign that at otherwise idle gateways can hold lots for two minutes in each ten, which are then given back.

**Tests.** `LostBiddersTest`, and the gateway's `WayInTest.oneWhoseBiddersAreAllCutOffCountsAgainOnlyWhenAClientReturns` and the two after it.
