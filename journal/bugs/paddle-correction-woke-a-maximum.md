# Correcting a paddle let a barred bidder's maximum bid on

**Found by** a separately run test of the saleroom.

**How it showed.** Ben's commission bid of 500 was entered under Ada's paddle. Ada left 800 and led at 100, and the house barred her. The clerk corrected the paddle, and she bought the lot for 550.

**Cause.** [An earlier fix](paddle-correction-lifts-hammer.md) stopped checking other bids when only a name changes. But a bid that is taken from the leader becomes a rival, so her maximum acted further than it ever had, unchecked.

**Fix.** In that case, before the hammer, the leader's maximum is first cut on the old lot, as any rival's bid would have had it cut. It is then replayed at what is left.

A separately run attempt to break this found a second way in: the corrected bid had been cut for the wrong paddle, and came back whole against a third bidder's maximum. So any corrected bid that could raise the price now has the leader checked.

**Cost.** None.

**Test.** `RoomReplayTest.aMaximumThatACorrectedBidMeetsIsCheckedFirst`, and the one after it.
