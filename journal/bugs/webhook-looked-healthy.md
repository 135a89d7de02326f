# A failing webhook looked healthy while its shard was down

**Found by** a separately run test of the houses' connectors.

**How it showed.** With 50 events stuck and their shard without a quorum, the webhook was `behind: 0` with no `failure`.

**Cause.** Shards that did not answer were left out of the sum.

**Fix.** Such a shard is now a `failure` of each webhook and of the house's receiver. A 503 would have hidden the URLs too, which staff need during a recovery.

**Test.** `HouseApiTest.aShardThatDoesNotAnswerIsAFailureOfEachWebhook`.
