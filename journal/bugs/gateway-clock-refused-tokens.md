# A gateway with a wrong clock refused good tokens and took expired ones

**Found by** a separately run test of the real programs, with one gateway's clock ten minutes out.

**How it showed.** A bid whose token had five minutes left got 401, and the lot sold to a lower bidder. Ten minutes slow, the gateway took an expired token. Nothing was logged.

**Cause.** Tokens were dated and checked by the gateway's own wall clock alone.

**Fix.** Ledger nodes put their wall clocks in their heartbeats. When the median of those and the gateway's own has been over 3 s from the gateway's for about half a second, tokens go by the median, and the gateway logs a warning.

**Not chosen.** The shards' time is already in each heartbeat, but it can stay ahead after clocks are mended, and every gateway would then refuse an identity provider's tokens. Failing `/readyz` would make wrong ledger clocks an outage.

**What remains.** With one ledger node there is no majority, and the gateway believes itself. `gavel status` does not show the warning.

**Tests.** `WallClockCheckTest`.
