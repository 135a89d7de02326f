# Settlements spent 10 s on each of 200 dead connections

**Found by** a separately run test of the clients and the webhook.

**How it showed.** After a burst, a firewall forgot the idle connections. The next settlement was still pending 75 s later.

**Cause.** The pool kept connections for ever.

**Fix.** One that is idle for 4 s is closed, which is sooner than firewalls or common servers forget it.

**Cost.** A new handshake after each quiet spell.

**Tests.** `WebhookSinkTest.closesAConnectionThatStaysIdle`.
