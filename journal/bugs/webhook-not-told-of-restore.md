# A webhook was not told of a restore that lost its house's only sales

**Found by** a separately run test of the houses' connectors.

**How it showed.** A house's first sale was newer than the backup. Its webhook had heard a bid, and after the restore got no `history_lost`.

**Cause.** Each shard tells the webhooks that it has copied, and none had this one.

**Fix.** After a restore, shard 1 copies each house that has a webhook and no sale, and starts that webhook in the epoch before.
Telling every restored webhook from each new shard would have raised the alarm again years later.

A vouch had [the same fault](webhook-not-told-of-vouch.md).

**Test.** `HouseIT.aWebhookIsToldOfARestoreThatLostItsHousesOnlySale`.
