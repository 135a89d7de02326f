# A withdrawn signing key worked for ever on an open stream

**Found by** a separately run test of the clients.

**How it showed.** Twelve minutes after a provider withdrew a key, HTTP refused its token and a stream's bid got a receipt.

**Cause.** A stream verified its token once, and afterwards checked only the expiry, which the key's holder chooses.

**Fix.** `Pass` keeps the token, and verifies it again before a bid, notice, standing or pong if a second has gone by.

**Cost.** A cached lookup at most once a second for each active stream, and the token's bytes in memory.

**Tests.** `StreamKeyTest`.
