# A dead member held its shards on the old rules for ever

**Found by** reading the design of formats.

**How it showed.** A shard stepped only once every member's pulse named the new format. With three nodes and one dead there was
nobody to replace it, so declined bidders' maximums went on bidding, and no close waited for a gateway.

**Cause.** Waiting was the only thing that kept a newer log from an old node.

**Fix.** `FormatGate` does that now, so a node that the directory counts as lost is not waited for. If it returns on an old release,
it is sent nothing until it is upgraded. A review had proposed removing the member and readmitting it, which costs a snapshot and two
changes of membership for the same result.

**Cost.** Such a node does not count towards a quorum until it is upgraded.

**Test.** `UpgradeTest.aLostNodeHoldsNothingUpAndIsSentNothingUntilItIsUpgraded`.
