# Striking an unrelated bid took back the leader's bid of the reserve

**Found by** a separately run attempt to break the fixes to strikes. Those fixes brought it.

**How it showed.** The leader stood at 480, and bid the ask of 500 by telephone to meet the reserve. An early bid of 120 was struck. The new lot stood at 480 and could not be sold, and nobody was told of a drop.

**Cause.** Once anything has been dropped, a leader's own bid is lowered, so that nobody bids against themselves. It kept the reserve only if it had been over the ask.

**Fix.** It also keeps the reserve if no slip had raised the ask that it met.

The model of `CorrectionsPropertyTest` had the same mistake, since one author wrote both. It has the same correction.

**Tests.** `RoomReplayTest.aLeadersBidOfTheReserveOutlastsTheStrikeOfAnUnrelatedBid`.

## Again, after a jump

A second separately run test had a bidder jump to just under the reserve, and then bid the reserve, which was the ask. A strike lowers her jump, so the replay took that ask for the slip's doing, and lowered her second bid too.

The replay now keeps who led the old lot under its reserve. That bidder can only have been bidding to meet the reserve, whatever the ask was. The manual and the property test's model have the same rule.

The first attempt asked only whether she had led. The property test then found a bidder who followed her own bid because a paddle had been corrected, above a reserve that was met already. That is no bid of the reserve.

**Test.** `RoomReplayTest.aLeadersBidOfTheReserveAtHerOwnAskStands`.
