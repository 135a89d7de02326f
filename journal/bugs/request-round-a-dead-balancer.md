# One request round a dead balancer let lots close

**Found by** a separately run test of [the fix for dead balancers](lots-closed-behind-a-dead-balancer.md).

**How it showed.** The balancer had been dead for a minute. A member of staff read a sale straight from a gateway, and lots then closed with no bidder able to reach them.

**Cause.** The gateway guessed that the operator had sent bidders another way, and forgot the checks. It also forgot them for any two requests that were 35 s apart.

**Fix.** A request from another address than `--balancer` never counts. If no address is named, staff's requests do not. Checks count as turned off only after 35 s of clients with no pause that long.

**Cost.** An operator who replaces a balancer must restart the gateways with its address. Until then lots stay open, and the log says why.

**Tests.** `WayInTest.requestsRoundADeadBalancerDoNotCount` and `BalancerChecksTest.twoClientsFarApartDoNot`.
