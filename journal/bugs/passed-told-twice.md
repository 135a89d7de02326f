# A leader was told twice that a lot had passed

**Found by** a separately run test of the clients.

**How it showed.** The second `passed` came when the lot was offered again without its bids.

**Cause.** That gives the closed lot a new version. The gateway knew this to be no new close only if the bids were carried.

**Fix.** It holds for any re-offer of a lot that was closed already. **Cost:** none.

**Test.** `StreamNoticeTest.norIsOneThatIsOfferedAgainWithoutItsBids`.
