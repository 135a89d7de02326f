# One request from inside hid a dead balancer

**Found by** a separately run test of [the new check for lost bidders](../lost-bidders.md).

**How it showed.** Both gateways had noticed the dead balancer. An operator then read `GET /v1/cluster` straight from one of them. The lot sold for 5, and a bid of 500 that was retried throughout got `closed`.

**Cause.** Any request or stream counted as a sign that clients could get in. The older check, for a balancer's stopped checks, already ignored those that went round it.

**Fix.** Both checks share one rule. If `--balancer` gives addresses, only what comes from them counts. If not, only bidders' requests count, and streams that are not staff's.

**Cost.** With no address, lots can now wait for two minutes when the last bidders leave abruptly and only staff remain. A request that is not a bidder's also has its token looked at once more.

**Tests.** The gateway's `WayInTest.butNotForStaffsRequestsThatGoRoundTheBalancer` and `norDoesTheirStreamHideTheLoss`.
