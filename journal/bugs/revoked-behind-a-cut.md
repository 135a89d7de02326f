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

**A second cut,** found by reading. A gateway reached neither the directory nor any of a shard's nodes but its owner, and that owner reached only a fellow of the shard. It pulled from nodes at random,
so in a large cluster it long lacked the revocation. A node that has not heard the directory's owner for two reports now also asks its shards' other nodes, in turn. An owner reaches a majority, and so one that has it.

At first the nodes [answered before they had saved it](revocation-confirmed-before-it-was-saved.md).

**Tests.** `RevokingTest.aRevocationIsSpreadingUntilMostNodesOfEachOfTheHousesShardsHaveIt`, and the next.
