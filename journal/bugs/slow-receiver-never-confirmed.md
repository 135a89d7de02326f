# A receiver that took 12 s never confirmed a charge

**Found by** a review, and shown by a separately run test.

**How it showed.** The charge was sent six times in a minute, and stayed pending.

**Cause.** A call was given 10 s, where Standard Webhooks advises 15 to 30.

**Fix.** The default is 30 s, so a receiver that hangs shows as failing that much later.
In the same place, a 503 with no `Retry-After` no longer cancels the wait that an earlier answer asked for.

**Test.** `WebhookSinkTest.aCallIsGivenAsLongAsStandardWebhooksAdvises`.
