# A revoked token bid through another cell's gateway

**Found by** a separately run test.

**How it showed.** One cell was cut off, and a house with no sale there revoked a bidder. As the cut healed 10 s later, her bid through that cell's gateway was accepted, in 8 of 8 rounds. With only the ledgers parted, it was accepted during the cut.

**Cause.** The gateway heard all of its own cell, so their old copies kept its list current.

**Fix.** Copies say when they are out of touch, and the gateway then [reads the list from the sale's owner](../revocations-from-the-owner.md), which has the cost.

**Tests.** `RechecksTest.otherNodesCopiesLetNoBidThroughThatTheOwnersWouldStop`, `RevocationFeedTest.copiesThatAreOutOfTouchKeepTheListReadButNotCurrent` and `RevokingTest.aCopySaysWhenItIsOutOfTouchWithTheOwner`.
