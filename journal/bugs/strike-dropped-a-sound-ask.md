# A strike dropped a sound ask

**Found by** a separately run test of the rules.

**How it showed.** The auctioneer started a lot of 100 at 500. The clerk typed 5,000 for Ben's 500, and Cy took the next ask. When the 5,000 was struck, Cy led at 100.

**Cause.** [A struck bid used its ask up](../striking-a-bid.md), since the slip may have been in the ask. That was also done for a bid that had jumped over it.

**Fix.** From format 5, an exact bid above the ask leaves it standing.
A struck bid at the ask still takes it along. A mistyped ask that was taken, and a sound one with a bid that nobody made, leave the same history. The lower price overcharges nobody, and the lot is open for a new ask.

**Two leads of the same test are the rules as written.** A strike can raise a price, because an online bid that answered the slip comes back as a maximum.
And a maximum that is corrected under the hammer does not act at a reopening, which replays nothing. Correcting it again does that, as the manual now says.

**Cost.** None.

**Tests.** `RoomReplayTest.anAskGoesWithAStruckBidThatTookItButNotWithOneThatJumpedIt` and the next.

**Still open.** `RoomReplayTest.aMaximumThatWasCorrectedUnderTheHammerStillDoesNotActAtAReopening` pins the second lead. Two fixes were weighed, and neither was built.
A replay at the reopening would change the lot's id under a program that goes on with the old one. Placing the maximum again would put it in the history twice, so that a strike of one copy left the other.
