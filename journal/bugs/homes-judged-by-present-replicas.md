# A home was judged by where a shard's replicas happened to be

**Found by** a separately run test of 0.7.0, twice over.

- After a restore onto Hong Kong's nodes, a Hong Kong house's new sale went into a shard that was waiting for London. Its home became the intersection of the two, which is empty and means anywhere. London's sales then stayed abroad for good.
- A region was down, and a repair put two of a shard's three replicas in another. The house whose home spans all three then got a final 409 `no_place_at_home` for every new sale.

**Cause.** `Residence.holds` asked only where the replicas were, though a bound shard returns to its home.

**Fix.** From format 7, a bound shard takes a sale of the same home while its replicas lie within it, spread or not, though spread shards are chosen first. It takes one of another home only if it holds both as it stands.

**Cost.** If every shard is away from its home, a house gets 503 for any other home until they have left and its cell has shards of its own. The test that found this expected that home to be taken, and so can no longer judge.

**What remains.** The status does not show a lost spread, and a drain can cause one.

**Tests.** `HomesTest.aShardThatARestoreLeftAbroadTakesNoSaleOfThatRegion` and `aHouseMakesSalesThoughARepairHasEndedItsSpread`.
