# `stale` stuck for a sale with no lots

**Found by** a separately run test of the clients.

**How it showed.** After one reconnect, a stream that followed an empty sale's current lot stayed stale.

**Cause.** The client awaited a state or a 404, and the gateway sent neither.

**Fix.** A client that sent `explicit` gets `no_lot`.

**Cost.** None.

**Tests.** `StreamStandingTest` and stream.test.js.
