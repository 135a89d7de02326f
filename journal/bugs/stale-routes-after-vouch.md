# After a vouch, gateways answered 404 for ever for a sale that had been entered again

**Found by.** A separately run test of the operator's tools.

**How it showed.** A lost sale was entered again through one gateway, and landed in another shard. The other gateway went on
asking the old one.

**Cause.** A lane never forgot where a sale was.

**Fix.** It forgets every route when a shard's token shows a later epoch. Since a node with an old copy of the directory
could still mislead it, a sale in use is also located again every 5 s, with no request waiting.

**Cost.** One question every 5 s for each lane and busy sale.

**Test.** `CommandRoutingTest.aNewEpochHasEverySaleLocatedAgain` and `aSaleThatIsInUseIsLocatedAgainNowAndThen`.

**Still open** for gateways of 0.3.0, whose code has no way to forget a route, so the runbook has them restarted. `known-issues/old_gateway_keeps_lost_routes.py` shows it, given a build of that release.
