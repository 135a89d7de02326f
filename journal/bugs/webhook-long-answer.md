# A 2xx with a long body or long headers never settled

**Found by** a separately run test of the clients and the webhook.

**How it showed.** The receiver booked it and answered 200, and the ledger posted it again for ever.

**Cause.** The whole answer was gathered first, with limits of 64 KiB and 8 KiB.

**Fix.** The status counts as soon as it is read. The body is thrown away, and a connection with overlong headers is closed.

**Cost.** None.

**Tests.** `WebhookSinkTest.aLongAnswerCountsByItsStatus`.
