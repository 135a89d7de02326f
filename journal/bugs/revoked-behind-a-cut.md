# A confirmed revocation did not hold behind a cut

**Found by** reading, and shown on real processes by a separately run test.

**How it showed.** Two cells were cut apart, and an admin was revoked in the one with the directory. Thirty seconds after the 200, she withdrew a lot in the other cell.

**Cause.** The answer waited only for the directory's own log.

**Fix.** The directory's owner asks the nodes of each shard with the house's sales for their copies' revisions. The answer is 200 only once most nodes of every such shard have the revocation.
A shard that takes commands then has one of them, and its gateways read the list from its nodes. Otherwise the answer is 503 `outcome_unknown`, as for a bar, and the revocation stays recorded.

| Not built | Why |
|---|---|
| Log revocations in each shard, and check them there | Every bid would have to carry its token's dates and issuers |
| Refuse staff while the list is stale | A clerk could not sell while the directory has no quorum |
| Wait for every node that answers | One node with a hung disk would refuse every revocation |

**Cost.** A revocation takes a few tenths of a second longer, and gets 503 while a shard of the house has no majority.

**What is left.** A gateway that reaches the directory's nodes not at all, and of a shard only an owner that lacks the revocation, goes on without it.
A sale's nodes save their copies a moment after they answer, so a crash of all of them in that moment loses it until they reach the directory.

**Test.** `RevokingTest.aRevocationIsSpreadingUntilMostNodesOfEachOfTheHousesShardsHaveIt`.
