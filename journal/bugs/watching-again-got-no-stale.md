# A leader who watched again in an outage was told nothing

**Found by** a separately run test of the gateway's protocols.

**How it showed.** A page that was hidden and shown while its lot's owner was out of reach got neither a state nor `stale`, and claimed for 2 s to be current.

**Cause.** A leader's watch outlives `unwatch`, for the notices. It remembered that it had said `stale`, though the client had started afresh.

**Fix.** Showing a watch forgets that.

**Tests.** `StreamOrderTest.aLeaderWhoWatchesAgainInAnOutageIsToldAgainThatTheLotIsStale`.
