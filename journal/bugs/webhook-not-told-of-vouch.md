# A webhook was not told of a vouch that lost its house's first sale

**Found by** reading the fix for [the same fault in a restore](webhook-not-told-of-restore.md).

**How it showed.** A webhook heard of a new sale. A vouch for an older disk lost that sale, and no `history_lost` came.

**Cause.** A shard tells only the webhooks that it has copied, and the vouch had lost the copy too.

**Fix.** From format 5 a shard records when it was vouched for. It copies each house with an older webhook, and starts that webhook in the epoch before. It cannot ask the directory which houses it had, since the directory may have lost as much.

**Cost.** After a vouch, a house that had nothing in those shards gets a `history_lost` too.

**Test.** `RecoveryIT.aWebhookIsToldOfAVouchThatLostItsHousesOnlySale`.
