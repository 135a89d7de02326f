# One key was two, on the stream and over HTTP

**Found by** reading.

**How it showed.** The stream saved a bid under the key `"k"` or ` k`. The same text in `Idempotency-Key` is the key `k`, so a retry by that
route was judged as a new bid.

**Cause.** A header loses its outer spaces and quotes, and a JSON string does not.

**Fix.** The stream refuses such keys with 400.

**Cost.** A program that makes them must change. A bid that 0.3.0 saved under one can still be asked for over HTTP, by quoting its key.

**Test.** `StreamInputTest.aKeyThatAHeaderWouldChangeIsRefused`.

**Rejected.** Stripping them on the stream too would answer with a key that the client did not send, and make a retry across the upgrade a new bid.
