# A gateway that kept crashing made closes late

**Found by** the simulator's sick evenings, once their [check was strict again](../strict-closing-checks.md).

**How it showed.** A gateway died after each second of work, and was back 3 s later. For long stretches every close in its bidders' sales was 1.3 s late.

**Cause.** A sale [waits for a silent lane](../stragglers.md) for 10 s, in case it is only cut off. Each crash left lanes of that kind behind, so there always were some.

**Fix.** A lane is not waited for if its link has closed and the node knows a later run of the same gateway, or an earlier one for whose crash it was still on probation.

**Not chosen.** Taking any closed link for a death. A firewall or a proxy closes the links of a living gateway too, and its bids would be lost to save 1.3 s.

**A wrong turn.** The fix changed nothing at first. A simulated gateway took its id from its name, where a real one draws it at each start.

**Cost.** A gateway whose links close in that probation is [not waited for](restarted-gateway-taken-for-dead.md). After a first death, sales still wait until the gateway is back, or for 10 s.

**Test.** `SickGatewayTest.salesKeepTime` for `CRASH_LOOP`.
