# A gateway whose clock was stepped called good tokens expired

**Found by** a separately run test of the core, which stepped a gateway's clock from 25 h slow to the right time.

**How it showed.** For 0.6 s good tokens got 401 `token_expired`, though every clock was right.

**Cause.** The [correction from the ledgers' clocks](gateway-clock-refused-tokens.md) was still added after the step, until it had been measured again. A step to a wrong time did the same, and a step back let expired tokens in.

**Fix.** A jump of over 3 s against the monotonic clock puts the time in doubt, until ledger nodes have been heard for 1.5 s. Meanwhile no token is issued, and one that would get 401, or that expires within the jump, gets 503 `keys_unavailable`.
Bids already wait that code out with their dates, and clients already retry it. A stream stays signed in.

**Cost.** Those bids wait 1.5 s, and their shard's closes with them. A stream whose token expired in a suspend gets its own notices for that long.

**Tests.** `TokenClockTest`.

**Rejected on paper.** Carrying the time forward on the monotonic clock. That stops in a suspend, so expired tokens would work after one.
