# Ledgers that started with fast clocks held every close for the whole error

**Found by** the design of [disputed time](../disputed-time.md), which left it out. **Fixed if the gateways are running.**

**How it showed.** In the simulator, three ledgers rebooted, two of them an hour fast, and were corrected 8 s later. A lot that was about to end stayed open, with its end an hour on.

**Cause.** A replica set its shard's time as soon as it heard a quorum of ledgers. The gateways, whose clocks would have vetoed that, had not dialled it again yet. They were heard well before the first stamp, but the time never went back.

**Fix.** For 6 s the first setting is provisional, unless the replica becomes the owner. A veto in that time undoes it, with the same result as if the gateways had been heard first.

| Instead | Why not |
|---|---|
| Wait some seconds for gateways before owning | Every restart of a cluster would pay, and it does nothing for gateways that start later still |
| Go on from the last stamp until a gateway is heard | After a real outage, settlements and the first bids would be dated before it. And the first gateway is seldom enough for a majority |

**Cost.** None was found.

**What remains.** Ledgers that begin to own before enough gateways are heard see just what they would after an outage as long as the error. They must then move the ends, and stamps cannot go back.

**Tests.** `WrongClocksTest.ledgersThatRebootWithFastClocksHoldClosesUpOnlyUntilTheyAreCorrected` failed before. `fastLedgersThatBeginWithNoGatewayTakeTheStep` pins the rest. Neither was run on real processes.
