# The Java client sent a command again with no key, and undid a later correction

**Found by** a separately run test of the clients.

**How it showed.** With one gateway paused, adjustments to 500 and then 700 were booked as 500, 700, 500.

**Cause.** `GavelClient.call` retried through the next gateway with no `Idempotency-Key`, so each gateway made its own.

**Fix.** Each call makes one key, and sends it with every attempt.

**Cost.** None.

**Tests.** `GavelClientTest.everyAttemptAtACallHasOneKeyAndTheNextCallAnother`.
