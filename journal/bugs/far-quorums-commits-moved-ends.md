# A far quorum's ordinary commits moved ends

**Found by** the simulator, and by a separately run test of regions.

**How it showed.** With replicas in three regions and 1% of packets lost, [an end moved in some sales with no fault](../distance.md#ends-that-lost-packets-moved). With one region down, contested lots hardly closed for 30 s.

**Cause.** A late bid that takes 0.5 s to commit [earns a gap](lot-ends-before-price-is-seen.md). That limit was the same at any distance, though one lost packet costs a far quorum most of it.

**Fix.** It allows for the round trip to the quorum and one lost packet, as every other limit on a long link does. That makes 0.86 s with a quorum 80 ms away, and 1.1 s at 200 ms.
We had refused this, since it takes time from rivals. But rivals get no time after a quick bid in a hard close's last moments either, and choosing far replicas should not turn every hard close into a soft one.

**Numbers.** Of seeds 0 to 47, one moved an end before and none does now. Nor does any of seeds 0 to 199. Three or more lost packets in a row can still do it.

**Cost.** In such a shard, a soft close of under a second may end before rivals see the price that extended it.

**Tests.** `DistanceTest.withARegionDownLateBidsMoveNoEndThoughCommitsTakeHalfASecond`, and seed 20 of `distanceCostsNoErrorLeaseOwnerOrEnd`. Both failed before.
