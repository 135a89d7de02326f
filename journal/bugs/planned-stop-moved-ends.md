# Stopping a ledger and a gateway together moved ends

**Found by** a separately run test of closing, on the real programs.

**How it showed.** Both got SIGTERM a second before an end, as when their machine reboots. The gateway's leases expired in the shards that were handed over, and 4 of 12 sales' ends moved by up to 2.6 s.

**Cause.** A watermark reported only on the shards that its node owned at the time. So a new owner rightly ignored an older one, even the gateway's last, and saw only silence.

**Fix.** A stopping lane reports on every shard, to every node, and says so. Once its link has closed, any later owner accepts that as the release.

**Not chosen.** The gateway could wait until its releases were logged. That would hang on a shard with no owner, and needs a new answer from owners.

**Tests.** `FinalEndTest.aGatewayThatStopsInGoodOrderDuringAHandOverMovesNoEnd`.
