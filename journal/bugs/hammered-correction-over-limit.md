# A paddle could not be corrected for an amount that nobody would bid

**Found by** a separately run test of [the fix for a second correction](second-correction-keeps-a-cut.md), as a lead. A unit test confirmed it.

**How it showed.** A maximum of 900 was cut to the wrong bidder's limit of 200, and won at 160. The right bidder had the same limit, and the correction was refused as `over_limit`.

**Cause.** That fix checks the right bidder against the uncut amount. But under a hammer the bid keeps its cut.

**Fix.** Under a hammer, the check is of the amount that is carried.
It sees only the cuts among the lot's last 500 moves. A bid from before those is checked as it was placed, so staff may have to raise the limit first.

**Cost.** None.

**Tests.** `RoomReplayTest.underTheHammerTheRightBidderNeedsRoomOnlyForWhatIsLeftOfACutBid`, and `CorrectionsPropertyTest`, whose model had the same mistake.
