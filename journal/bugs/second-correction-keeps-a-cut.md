# A second correction keeps the wrong bidder's cut

**Open. Found by** a separately run test of paddle corrections.

**How it shows.** A maximum of 900 is entered under the wrong paddle, and cut to that bidder's limit of 200. A rival bids 300. If staff first strike or correct another bid, and then this one, the right bidder gets only 200 and the rival buys. In the other order, or in one correction, the right bidder has the whole maximum.

**Cause.** `Replay.gather` writes the cut amount into the carried bid, so the next replay has no original to go back to.

**Not yet tried.** The carried bid could keep its uncut amount in a field that only admins and clerks can read.

**Test.** `RoomReplayTest.aSecondCorrectionKeepsTheWrongBiddersCut` pins it.
