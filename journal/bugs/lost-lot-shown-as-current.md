# A lot that a recovery lost was shown as open

**Found by** a separately run test of the gateway's protocols.

**How it showed.** After a vouch for a lagging survivor, `GET` gave 404 for a lot. Its watchers had `stale` ended by the lost state, and new watches on that lane got it too, with `leading`.

**Cause.** A feed took "no such lot" seriously only while it held no view, since a lot is never deleted once it has been shown.

**Fix.** The router tells a feed when an owner finds nothing. The feed stays stale, confirms once more, and then drops its view, which ends its watches.
The first answer is not enough, because an update of a new lot can overtake the reply that found it missing. So a view is dropped only if it was held before the question was asked.

**Tests.** `StreamOrderTest.aLotThatARecoveryLostEndsItsWatchesAndIsNotShownAgain`.
