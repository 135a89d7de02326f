# Nothing settled if the first address of the receiver's name was dead

**Found by** a separately run test of the clients and the webhook.

**How it showed.** The receiver answered on its second address, and got no call.

**Cause.** Netty's default resolver gives only the first.

**Fix.** After a failed connection the next address is used, and kept while it works.

**Cost.** One failed attempt for each dead address.

**Tests.** `WebhookSinkTest.goesOnToTheHostsNextAddress`.
