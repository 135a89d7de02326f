# A strike dropped a sound ask

**Found by** a separately run test of the rules.

**How it showed.** The auctioneer started a lot of 100 at 500. The clerk typed 5,000 for Ben's 500, and Cy took the next ask. When the 5,000 was struck, Cy led at 100.

**Cause.** [A struck bid used its ask up](../striking-a-bid.md), since the slip may have been in the ask. That was also done for a bid that had jumped over it.

**Fix.** From format 5, an exact bid above the ask leaves it standing.
A struck bid at the ask still takes it along. A mistyped ask that was taken, and a sound one with a bid that nobody made, leave the same history. The lower price overcharges nobody, and the lot is open for a new ask.

**One lead of the same test is the rules as written.** A strike can raise a price, because an online bid that answered the slip comes back as a maximum.
Another was [a bug of its own](corrected-maximum-idle-after-reopening.md).

**Cost.** None.

**Tests.** `RoomReplayTest.anAskGoesWithAStruckBidThatTookItButNotWithOneThatJumpedIt` and the next.
