# A zone that failed during a drain left shards with two replicas in one zone

**Found by** a separately run test.

**How it showed.** Six ledgers stood in three zones. One was being drained when its zone went down for a few seconds. The drain went on into the other zones, and the status was healthy as soon as the zone was back. Two shards stopped when another zone failed.

**Cause.** A drain took the best node that was up. The status did not look at zones.

**Fix.** A drain waits while a silent node would spread the shard better, until that node counts as lost or is drained too. A cluster is not healthy while most of a shard's voters share a zone, and a node of their cell and region is in a zone that has none.

**Cost.** Such a drain waits up to `--replace-after-ms`. A cluster that gains a zone is healthy only once its shards have spread.

**Tests.** `PlacementTest.aDrainWaitsForItsZoneUntilThatIsLost` and `SurveyTest.aShardIsNotHealthyWhileItCouldSurviveAZoneAndDoesNot`.
