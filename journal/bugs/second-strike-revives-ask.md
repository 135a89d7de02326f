# A second correction brought back the ask that the first strike had left out

**Found by** a separately run attempt to break the fixes to strikes.

**How it showed.** The clerk asked 1,000 over a bid of 100, and took it from the wrong bidder. After the strike a maximum led at 110. A paddle was then corrected, and the price was 1,000 again.

**Cause.** The replay wrote the ask into the new lot's history, and dropped it in silence once it met the struck bid that had used it up. The struck bid is not among the new lot's moves, so the next replay obeyed the ask.

**Fix.** Dropping the ask is an event too: an ask of the usual amount. Leaving the first event out would have needed a look ahead, across the steps of a long strike.

**Tests.** `RoomReplayTest.anAskThatAStruckBidTookDoesNotReturnAtTheNextStrike`.
