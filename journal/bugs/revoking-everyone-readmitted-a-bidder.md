# Revoking everyone let a revoked bidder back in

**Found by** reading, when [revocations were capped](revocations-filled-a-disk.md).

**How it showed.** A bidder whose provider sends no `iat` was revoked. After the house revoked everyone, her token worked again.

**Cause.** That revocation spares undated tokens of bidders, and deleted the one that named her.

**Fix.** From format 7 the directory's owner marks it as keeping bidders' revocations. The mark is the date through which they were last forgotten, so a copy that missed that request deletes the same ones. Staff have a cap of their own, so a thief can still be revoked when the bidders' is full.

Only `forget_bidders` clears them. Clearing them at the cap would let a thief undo a revocation by filling it, and never clearing them would end a house's revocations of bidders for good.

**Cost.** A house may have twice as many revocations in each gateway's heap. A program that met the cap by revoking everyone must add the field.

**Tests.** `RevokingTest.revokingEveryoneKeepsBiddersRevokedInEveryCopy` and `aCopyThatMissedTheForgettingOfBiddersLearnsOfItFromTheNext`, and `RevocationFeedTest.revokingEveryoneLetsSuchABidderBackInOnlyIfItForgetsBidders`.
