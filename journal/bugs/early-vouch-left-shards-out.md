# A vouch just after empty nodes had started left shards out

**Found by** `VouchTest.afterTwoLostDisksTokensVersionsAndSequencesGoOnRising`, once other changes had shifted its timing.

**How it showed.** Two of three ledgers were emptied and vouched for at once. Two shards got owners, and the other two waited for good.

**Cause.** The vouch covers shards that have no owner and an unproven replica. The survivor's were proven, and an empty node makes a replica only when it is called about that shard. The plan was made between those calls.

**Fix.** A voter that answers, but has no replica of the shard, counts as unproven.

**Cost.** None.

**Test.** The same one, unchanged.
