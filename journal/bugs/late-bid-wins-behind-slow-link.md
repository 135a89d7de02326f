# Behind a slow link, a bid sent after the end won

**Found by.** A separately run test that checked its record of clients' requests against the promises.

**How it showed.** With 0.5 s of delay from the ledgers to one gateway, a bid sent 0.3 s after the end got a receipt stamped
1 ms before it, and bought the lot.

**Cause.** A lane took the node's clock from the quickest beat of the last 2 to 4 s, so its dates were early by the whole
one-way delay.

**Fix.** The node echoes when each watermark came, which gives an upper bound as well. `NodeClock` keeps the tightest of both
bounds, loosening them by 100 parts in a million, so a link that turns slow in either direction changes no date. If the
bounds are over 100 ms apart, as on a link that was never quick, the bid carries both. If its lot's end lies between them
nobody can know, and the owner logs a short gap.

**Cost.** One small message with each beat. A gateway more than 100 ms from an owner can extend lots by a bid at the very
end. Dates were still early [in a link's first second](late-bid-won-on-a-new-link.md).

**Test.** `FinalEndTest.aLinkThatBecomesSlowMakesNoBidEarlierOrLater`, which bids on both sides of the end, and
`aBidThatALinkWhichWasNeverQuickCannotDateMovesTheEnd`.

**Wrong turns.** Dating by the midpoint, or by the upper bound, only trades this bug for refusing bids in time when the other
direction is slow.
