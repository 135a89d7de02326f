# After a restart of every node, the hammer fell before a bidder could retry

**Found by** a separately run test of the record.

**How it showed.** The ledgers were killed, a bid got 503, and the gateway was killed too. The clerk kept sending the hammer, and it fell 1.0 s after the gateway was back.
The bidder's retry was `hammered`, on 3 lots of 3. That breaks promise 7.

**Cause.** A hammer [waits 2 s after an outage](hammer-after-outage.md), but `Roll` saw one only after it had heard a lane that took clients. A ledger that has just started has heard none,
and a gateway that has just started has forgotten the bids that it turned away. Only the 1 s for lanes to gather was left.

**Fix.** The first such lane that a node hears also ends an outage, for each shard that had open lots when the node took it over.

**Cost.** In such a shard no hammer or pass falls within 2 s of its owner's first hearing a gateway, where it was 1 s.

**Test.** `LiveHammerTest.aHammerWaitsForRetriesWhenGatewaysComeBackToLedgersThatRestarted`.

**First try.** The wait applied to every shard, even a new cluster's, where no bidder can have been shut out. That sent ordinary simulated runs another way, and three of the first 900 or so lost a bid on a timed lot, which
the change does not touch. In each a gateway was cut off from some ledgers, as in [an open bug](gateway-that-looks-dead.md). They were not traced to the end.
