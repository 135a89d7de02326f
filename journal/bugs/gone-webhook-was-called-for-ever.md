# A webhook that answered 410 was called for ever

**Found by** comparing the code with Standard Webhooks.

**How it showed.** An endpoint that said it was gone got a call every 10 s from each shard.

**Cause.** 410 was treated like any other failure.

**Fix.** The courier rests until the webhook is given again, and keeps its place. A shard's copy now has the change's revision, since a `PUT` that changed nothing did not end a rest.

The rest is not logged, so each new owner calls once.

**Test.** `HouseIT.aWebhookThatIsGoneIsNotCalledUntilItIsGivenAgain`.
