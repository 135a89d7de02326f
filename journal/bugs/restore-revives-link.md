# A restore revived sign-in links that had been used

**Found by** reading, and then shown by a separately run test of access and deployment.

**How it showed.** A second device got a token from a used link, and read the bidder's maximum.

**Cause.** The record of its use came after the backup.

**Fix.** A link is signed with its shard's epoch. One from before the last restore or vouch is refused, unless the shard still has the record of this same device using it.
Reading showed a gap: a lost sale can be entered again in a shard that needed no vouch. So a link from before the epoch in which its sale was created is refused too.

**Cost.** After a recovery, bidders who had not yet opened their link need a new one. Tokens go on working.

**Tests.** `LostHistoryTest.aLinkFromBeforeARecoveryIsRefused` and `aLinkOfALostSaleIsRefusedInAShardThatNeededNoVouch`.
