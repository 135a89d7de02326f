# A second correction brought back the ask that the first strike had left out

**Found by** a separately run attempt to break the fixes to strikes.

**How it showed.** The clerk asked 1,000 over a bid of 100, and took it from the wrong bidder. After the strike a maximum led at 110. A paddle was then corrected, and the price was 1,000 again.

**Cause.** The replay wrote the ask into the new lot's history, and dropped it in silence once it met the struck bid that had used it up. The struck bid is not among the new lot's moves, so the next replay obeyed the ask.

**Fix.** Dropping the ask is an event too: an ask of the usual amount. Leaving the first event out would have needed a look ahead, across the steps of a long strike.

A second separately run test brought the ask back once more. A lowered reserve had lifted the price past that usual amount, so the next replay skipped the event, and kept the ask before it.
An ask that the price has passed now still ends the one that it replaced.

**Tests.** `RoomReplayTest.norDoesItOnceALoweredReserveHasLiftedThePrice`, and `RoomReplayTest.anAskThatAStruckBidTookDoesNotReturnAtTheNextStrike`.
